// The faults of FaultInjector that affect single sectors, the identity of a device, or the file system under the
// devices.
#include "chunkstore/device_format.h"
#include "simulation/fault_injector.h"

namespace paldera {
namespace {

// The superblock and the two journal headers are pairs of neighbouring blocks.
const std::uint64_t kPairedBlockCount = get_journal_header_offset(2) / kBlockSize;

bool is_block_damaged(const SimulatedMedium& medium, std::uint64_t index) {
  return medium.unreadable_blocks.contains(index) || medium.is_block_flipped(index);
}

// Spares the last intact copy of a pair.
void make_block_unreadable(SimulatedMedium& medium, std::uint64_t index) {
  if (index >= kPairedBlockCount || !is_block_damaged(medium, index ^ 1)) medium.unreadable_blocks.insert(index);
}

std::uint64_t choose_written_block(const SimulatedMedium& medium, Random& random) {
  if (medium.contents.empty()) return 0;
  return std::next(medium.contents.begin(), static_cast<long>(random.generate_below(medium.contents.size())))->first;
}

}  // namespace

SimulatedMedium& FaultInjector::choose_medium(SimulatedServer& server) {
  return server.get_host().get_devices().get_medium(choose_device_path(server));
}

// Without either superblock copy a device cannot be identified and is never formatted, so an operator replaces it.
// That includes a blank device with an unreadable block, which could hide the signature of another owner.
void FaultInjector::replace_unidentifiable_devices() {
  for_each_device([](SimulatedDevices& devices, const std::string& path) {
    const SimulatedMedium& medium = devices.get_medium(path);
    const auto lacks_copy = [&](std::uint64_t index) {
      return is_block_damaged(medium, index) || !medium.contents.contains(index);
    };
    const bool is_damaged =
        !medium.unreadable_blocks.empty() || medium.is_block_flipped(0) || medium.is_block_flipped(1);
    if (lacks_copy(0) && lacks_copy(1) && is_damaged) devices.create_medium(path, medium.size_bytes);
  });
}

void FaultInjector::for_each_device(const DeviceVisitor& visit_device, const SimulatedSite* only_site) {
  for (const auto& site : cluster_.get_sites()) {
    if (only_site != nullptr && site.get() != only_site) continue;
    for (std::size_t index = 0; index < site->get_server_count(); ++index) {
      SimulatedServer& server = site->get_server(index);
      const ChunkStoreOptions& options = server.get_options().chunk_store;
      for (const auto* paths : {&options.flash_paths, &options.capacity_paths}) {
        for (const std::string& path : *paths) visit_device(server.get_host().get_devices(), path);
      }
    }
  }
}

// One copy of the superblock or of a journal header, or the block after the end of a journal region. Nothing is lost.
Task<void> FaultInjector::break_redundant_sector(Target target) {
  SimulatedMedium& medium = choose_medium(target.server);
  std::uint64_t index = random_.generate_below(kPairedBlockCount + 2);
  while (index >= kPairedBlockCount && medium.contents.contains(index)) ++index;
  make_block_unreadable(medium, index);
  if (random_.generate_below(2) == 0) co_await kill_server(target);
}

Task<void> FaultInjector::break_written_sectors(Target target) {
  SimulatedMedium& medium = choose_medium(target.server);
  for (std::uint64_t count = 1 + random_.generate_below(20); count > 0; --count) {
    make_block_unreadable(medium, choose_written_block(medium, random_));
  }
  if (random_.generate_below(2) == 0) co_await kill_server(target);
}

// The sector lies shortly after a written block, where a later write is likely. An operator then replaces the device.
Task<void> FaultInjector::make_sector_unwritable(Target target) {
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  SimulatedMedium& medium = devices.get_medium(path);
  std::uint64_t index = choose_written_block(medium, random_);
  while (medium.contents.contains(index)) ++index;
  medium.unwritable_blocks.insert(index);
  co_await wait_for_fault_end();
  co_await wait_for_fault_end();
  devices.create_medium(path, devices.get_medium(path).size_bytes);
}

// The server starts with a copy of a device of the other site's server of its id, or else of another server. An
// operator then replaces the device.
Task<void> FaultInjector::attach_foreign_device(Target target) {
  const auto& sites = cluster_.get_sites();
  SimulatedSite& other_site = *(sites.front().get() == &target.site ? sites.back() : sites.front());
  SimulatedServer& owner =
      &other_site != &target.site
          ? other_site.get_server(target.server.get_id())
          : other_site.get_server(to_integer(target.server.get_id()) % other_site.get_server_count());
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  co_await stop_and_restart(
      target, [&] { devices.get_medium(path).contents = owner.get_host().get_devices().get_medium(path).contents; });
  co_await wait_for_fault_end();
  co_await stop_and_restart(target, [&] { devices.create_medium(path, devices.get_medium(path).size_bytes); });
}

Task<void> FaultInjector::fill_file_system(Target target) {
  for (const bool is_full : {true, false}) {
    const auto set_full = [is_full](SimulatedDevices& devices, const std::string& path) {
      devices.get_medium(path).is_full = is_full;
      devices.get_medium(path).spare_block_count = 0;
    };
    for_each_device(set_full, &target.site);
    if (is_full) co_await wait_for_fault_end();
  }
}

}  // namespace paldera
