#include "chunkstore/device_set.h"

#include <algorithm>

#include "base/first_error.h"
#include "base/log.h"
#include "chunkstore/device_format.h"
#include "chunkstore/disk_copy.h"
#include "chunkstore/flash_copy.h"
#include "chunkstore/salvaged_blocks.h"
#include "chunkstore/scrubber.h"

namespace paldera {
namespace {

// File systems, partition tables, RAID and volume managers keep their signatures this close to an end of a device.
constexpr std::uint64_t kBlankCheckSize = 128 * kKiB;
constexpr Duration kPresenceCheckInterval = 250ms;
constexpr Duration kSlowFlashLatency = 25ms;
constexpr Duration kSlowDiskLatency = 200ms;
// An operation times out after this many times the site's failure timeout.
constexpr int kOperationTimeoutFactor = 20;
constexpr std::uint64_t kMinTimeoutSampleCount = 2;
constexpr int kMaxInUseAttemptCount = 4;
constexpr std::size_t kRecoveryConcurrency = 32;
// For all devices of the server together.
constexpr double kMinScrubBytesPerCheck = 4 * kMiB;

bool has_only_zeros(const Buffer& bytes) {
  return bytes.data()[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

// The path names something that is in use, has another owner or is no device.
bool is_foreign_device_error(const Status& status) {
  return status.has_error(ErrorCode::kConflict) || status.has_error(ErrorCode::kInvalidArgument);
}

Task<Status> recover_flash_copy(FlashCopy& copy, Semaphore& concurrency_limit) {
  const Semaphore::Permit permit = co_await concurrency_limit.acquire_permit();
  if ((co_await copy.recover_length()).is_ok()) co_return Status{};
  // An unreadable sector damages one copy and does not keep the device from being attached.
  CO_RETURN_IF_ERROR(co_await copy.get_volume().check_health());
  copy.mark_damaged();
  co_return Status{};
}

Task<Result<std::vector<CopyPointer>>> recover_copies(VolumePointer volume) {
  CO_ASSIGN_OR_RETURN(std::vector<CopyMetadata> inventory, co_await volume->load_inventory());
  std::vector<CopyPointer> copies;
  Semaphore concurrency_limit(kRecoveryConcurrency);
  std::vector<Task<Status>> recoveries;
  for (CopyMetadata& metadata : inventory) {
    if (volume->is_flash()) {
      const auto copy = std::make_shared<FlashCopy>(volume, std::move(metadata));
      if (!copy->get_metadata().is_sealed) recoveries.push_back(recover_flash_copy(*copy, concurrency_limit));
      copies.push_back(copy);
    } else {
      copies.push_back(std::make_shared<DiskCopy>(volume, std::move(metadata)));
    }
    volume->register_copy(copies.back()->get_metadata());
  }
  CO_RETURN_IF_ERROR(co_await volume->start_journal());
  CO_RETURN_IF_ERROR(co_await collect_first_error(std::move(recoveries)));
  CO_RETURN_IF_ERROR(volume->get_status());
  co_return copies;
}

}  // namespace

DeviceSet::DeviceSet(Runtime runtime, ServerId server_id, ClusterView& view, DeviceProvider& provider,
                     const ChunkStoreOptions& options, ChunkTable& table)
    : runtime_(runtime),
      server_id_(server_id),
      view_(view),
      provider_(provider),
      wrap_disk_(options.wrap_disk),
      scrub_period_(options.scrub_period),
      presumed_site_id_(options.presumed_site_id),
      table_(table),
      write_faults_(runtime.clock),
      slots_(create_slots(options)) {}

std::list<DeviceSet::Slot> DeviceSet::create_slots(const ChunkStoreOptions& options) {
  std::list<Slot> slots;
  for (const pb::Tier tier : {pb::TIER_FLASH, pb::TIER_CAPACITY}) {
    for (const std::string& path : tier == pb::TIER_FLASH ? options.flash_paths : options.capacity_paths) {
      Slot& slot = slots.emplace_back();
      slot.info.set_path(path);
      slot.info.set_tier(tier);
      slot.configured_tier = tier;
    }
  }
  return slots;
}

Task<Status> DeviceSet::open_devices() {
  tasks_.spawn_task(run_check_timer());
  tasks_.spawn_task(run_presence_checks());
  tasks_.spawn_task(watch_map());
  std::vector<Task<Status>> inspections;
  for (Slot& slot : slots_) inspections.push_back(inspect_at_startup(slot));
  const std::vector<Status> statuses = co_await wait_for_all(std::move(inspections));
  CO_RETURN_IF_ERROR(check_startup_errors(statuses));
  site_id_ = choose_site_id();
  // A host that has been replaced has only blank devices.
  const bool is_new_host =
      !has_started_before() || (!has_own_device() && std::ranges::all_of(statuses, &Status::is_ok));

  TaskGroup attachments;
  for (std::size_t index = 0; Slot & slot : slots_) {
    slot.may_format_block_device = is_new_host && statuses[index].is_ok();
    attachments.spawn_task([this, &slot, status = statuses[index++]]() mutable -> Task<void> {
      if (status.is_ok()) status = co_await attach_device(slot);
      if (!status.is_ok()) co_await detach_device(slot, status.get_error());
      tasks_.spawn_task(watch_slot(slot));
    });
  }
  co_await attachments.join_tasks();
  co_return Status{};
}

// After a swap, the server that had the device holds it until its next check.
Task<Status> DeviceSet::inspect_at_startup(Slot& slot) {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = co_await inspect_device(slot);
    if (!status.has_error(ErrorCode::kConflict) || attempt_count == kMaxInUseAttemptCount) co_return status;
    co_await runtime_.clock.sleep_for(kCheckInterval);
  }
}

bool DeviceSet::has_own_device() const {
  return std::ranges::any_of(slots_, [](const Slot& slot) { return slot.superblock.has_value(); });
}

bool DeviceSet::has_started_before() const {
  const pb::ServerInfo* server = view_.find_server(server_id_);
  return has_own_device() || (server != nullptr && std::ranges::any_of(server->devices(), &pb::DeviceInfo::device_id));
}

Status DeviceSet::check_startup_errors(const std::vector<Status>& statuses) const {
  for (const Status& status : statuses) {
    if (status.has_error(ErrorCode::kUnsupportedVersion)) return status;
    // Beside devices of this server, a foreign one has taken over a name. Without any, the configuration is wrong or
    // the server is already running.
    if (is_foreign_device_error(status) && !has_own_device()) return status;
  }
  // Unknown data beside blank devices, with no sign of an earlier start, is more likely a wrong path than a failure.
  if (has_started_before() || std::ranges::none_of(statuses, &Status::is_ok)) return {};
  for (const Status& status : statuses) {
    if (status.has_error(ErrorCode::kChecksumMismatch)) {
      return Error{ErrorCode::kInvalidArgument, status.get_error().message};
    }
  }
  return {};
}

Task<Result<bool>> DeviceSet::is_device_blank(Device& device, const Buffer& first_blocks) {
  if (!has_only_zeros(first_blocks)) co_return false;
  for (const std::uint64_t offset : {first_blocks.size(), device.get_size_bytes() - kBlankCheckSize}) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await device.read_blocks(offset, kBlankCheckSize));
    if (!has_only_zeros(bytes)) co_return false;
  }
  co_return true;
}

Task<Status> DeviceSet::inspect_device(Slot& slot) {
  const std::string& path = slot.info.path();
  slot.superblock.reset();
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Device> device, co_await provider_.open_device(path));
  const std::uint64_t size_bytes = device->get_size_bytes();
  if (size_bytes < kMinDeviceBytes) {
    co_return make_error(ErrorCode::kIoError, "device {} has {} bytes; the minimum is {}", path, size_bytes,
                         kMinDeviceBytes);
  }
  slot.device = std::make_shared<MonitoredDevice>(runtime_.clock, std::move(device), slot.wakeup);
  CO_ASSIGN_OR_RETURN(const SalvagedBlocks blocks,
                      co_await salvage_blocks(*slot.device, 0, kSuperblockCopyCount * kBlockSize));
  Result<pb::DeviceSuperblock> superblock = decode_superblock(blocks.bytes);
  if (superblock.has_error(ErrorCode::kChecksumMismatch)) {
    if (!blocks.unreadable_offsets.empty()) {
      co_return make_error(ErrorCode::kIoError, "device {} has no readable superblock", path);
    }
    CO_ASSIGN_OR_RETURN(const bool is_blank, co_await is_device_blank(*slot.device, blocks.bytes));
    if (is_blank) co_return Status{};
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "device {} holds unknown data; only a blank (zeroed) device is formatted", path);
  }
  if (!superblock.is_ok()) {
    co_return make_error(superblock.get_error().code, "device {} {}", path, superblock.get_error().message);
  }
  CO_RETURN_IF_ERROR(check_identity(slot, *superblock));
  slot.superblock = *std::move(superblock);
  if (size_bytes < slot.superblock->size_bytes()) {
    co_return make_error(ErrorCode::kIoError, "device {} was truncated from {} to {} bytes", path,
                         slot.superblock->size_bytes(), size_bytes);
  }
  co_return Status{};
}

Status DeviceSet::check_identity(const Slot& slot, const pb::DeviceSuperblock& superblock) const {
  const auto compare_field = [&](std::string_view name, const auto& actual, const auto& expected) -> Status {
    if (actual == expected) return {};
    return make_error(ErrorCode::kInvalidArgument, "device {} belongs to {} {}, not to {} {}", slot.info.path(), name,
                      actual, name, expected);
  };
  const pb::SiteSettings& settings = view_.get_settings();
  RETURN_IF_ERROR(compare_field("cluster", superblock.cluster_id(), settings.cluster_id()));
  RETURN_IF_ERROR(compare_field("site", superblock.site_name(), settings.site_name()));
  RETURN_IF_ERROR(compare_field("server", superblock.server_id(), to_integer(server_id_)));
  for (const Slot& other : slots_) {
    if (other.device && other.superblock && other.superblock->device_id() == superblock.device_id()) {
      return make_error(ErrorCode::kIoError, "device {} is a copy of device {}", slot.info.path(), other.info.path());
    }
  }
  return {};
}

std::uint64_t DeviceSet::choose_site_id() const {
  std::map<std::uint64_t, int> scores;
  for (const Slot& slot : slots_) {
    if (slot.superblock && slot.superblock->site_id() != 0) scores[slot.superblock->site_id()] += 2;
  }
  if (scores.empty()) return 0;
  // More than one device, and less than two.
  if (presumed_site_id_ != 0) scores[presumed_site_id_] += 3;
  return std::ranges::max_element(scores, {}, [](const auto& entry) { return entry.second; })->first;
}

Status DeviceSet::check_site_id(const Slot& slot) const {
  const std::uint64_t site_id = slot.superblock ? slot.superblock->site_id() : 0;
  if (site_id == 0 || site_id_ == 0 || site_id == site_id_) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "device {} belongs to another installation of this site: it has site_id={:016x}, expected {:016x}",
                    slot.info.path(), site_id, site_id_);
}

Status DeviceSet::adopt_site_id(std::uint64_t site_id) {
  if (site_id_ != 0 && site_id_ != site_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the devices belong to another installation of this site: they have site_id={:016x}, but etcd "
                      "has {:016x}",
                      site_id_, site_id);
  }
  site_id_ = site_id;
  if (std::exchange(is_site_id_confirmed_, true)) return {};
  for (Slot& slot : slots_) slot.wakeup.notify_all();
  return {};
}

Task<Status> DeviceSet::format_device(Slot& slot) {
  if (slot.device->is_block_device() && !slot.may_format_block_device) {
    co_return make_error(ErrorCode::kConflict,
                         "block device {} is blank, but its name may have passed to another drive; to format it, run "
                         "`paldera admin device replace`",
                         slot.info.path());
  }
  const pb::SiteSettings& settings = view_.get_settings();
  pb::DeviceSuperblock& superblock = slot.superblock.emplace();
  superblock.set_cluster_id(settings.cluster_id());
  superblock.set_site_name(settings.site_name());
  superblock.set_server_id(to_integer(server_id_));
  superblock.set_device_id(std::max<std::uint64_t>(1, runtime_.random.generate_uint64()));
  slot.formatted_device_id = superblock.device_id();
  if (is_site_id_confirmed_) superblock.set_site_id(site_id_);
  superblock.set_tier(slot.configured_tier);
  choose_geometry(superblock, slot.device->get_size_bytes(), settings.chunk_size_bytes());
  CO_ASSIGN_OR_RETURN(const Buffer block, encode_superblock(superblock));
  CO_RETURN_IF_ERROR(co_await slot.device->write_blocks(0, BufferList(kSuperblockCopyCount, block)));
  slot.may_format_block_device = false;
  co_return co_await slot.device->sync_writes();
}

Task<Status> DeviceSet::attach_device(Slot& slot) {
  CO_RETURN_IF_ERROR(check_site_id(slot));
  if (!slot.superblock) CO_RETURN_IF_ERROR(co_await format_device(slot));
  if (site_id_ == 0) site_id_ = slot.superblock->site_id();
  CO_RETURN_IF_ERROR(co_await write_faults_.check_device(DeviceId{slot.superblock->device_id()}, *slot.device));
  const auto volume = std::make_shared<Volume>(runtime_, slot.device, *slot.superblock, wrap_disk_);
  CO_ASSIGN_OR_RETURN(const std::vector<CopyPointer> copies, co_await recover_copies(volume));
  co_await table_.add_copies(copies);
  slot.volume = volume;
  slot.info.set_device_id(slot.superblock->device_id());
  slot.info.set_tier(slot.superblock->tier());
  slot.info.set_size_bytes(slot.superblock->size_bytes());
  slot.info.set_was_used_before_attachment(!copies.empty() || slot.info.device_id() != slot.formatted_device_id);
  if (!std::exchange(slot.failure_message, {}).empty()) {
    log_info("attached device {} ({}) with {} chunks", slot.info.path(), volume->get_device_id(), copies.size());
  }
  // A device that has moved to this path is no longer the failed device of its previous path.
  for (Slot& other : slots_) {
    if (other.volume || other.info.device_id() != slot.info.device_id()) continue;
    other.info.clear_device_id();
    other.formatted_device_id = 0;
  }
  index_volumes();
  co_return Status{};
}

Task<void> DeviceSet::detach_device(Slot& slot, Error error) {
  if (std::exchange(slot.failure_message, error.message) != error.message) {
    log_error("device {} is failed: {}", slot.info.path(), error.message);
  }
  // A write that failed before the attachment is repeated by the next attempt.
  if (slot.volume && slot.device->get_failed_write()) {
    write_faults_.record_fault(slot.volume->get_device_id(), *slot.device->get_failed_write());
  }
  if (slot.device) std::exchange(slot.device, nullptr)->mark_failed(error);
  if (!slot.volume) co_return;
  co_await table_.detach_volume(*slot.volume);
  slot.volume.reset();
  index_volumes();
}

void DeviceSet::index_volumes() {
  volumes_ = {};
  for (const Slot& slot : slots_) {
    if (slot.volume) volumes_[slot.info.tier()].push_back(slot.volume);
  }
  update_evacuation_flags();
  ++version_;
}

// Returns when the volume has failed or the slot is removed.
Task<Status> DeviceSet::watch_volume(Slot& slot) {
  Volume& volume = *slot.volume;
  Scrubber scrubber(table_, slot.volume, runtime_.random);
  while (volume.get_status().is_ok() && !slot.is_removed) {
    co_await slot.wakeup.wait();
    if (is_site_id_confirmed_) volume.set_site_id(site_id_);
    CO_RETURN_IF_ERROR(co_await volume.check_health());
    co_await volume.check_backing_space();
    // The backing space of an evicted chunk returns to a full file system, where the shard logs need it.
    if (volume.is_backing_reserve_low()) table_.evict_chunk(volume);
    scrubber.grant_budget(to_seconds(kCheckInterval) / to_seconds(std::max<Duration>(scrub_period_, 1ms)),
                          kMinScrubBytesPerCheck / static_cast<double>(slots_.size()));
  }
  co_return volume.get_status();
}

Task<void> DeviceSet::watch_slot(Slot& slot) {
  while (!slot.is_removed) {
    if (slot.volume) {
      const Status status = co_await watch_volume(slot);
      if (slot.is_removed) break;
      co_await detach_device(slot, status.get_error());
      // The failed state lasts at least one whole interval, so that the server's reports show it.
      co_await runtime_.clock.sleep_for(kCheckInterval);
    } else {
      co_await slot.wakeup.wait();
    }
    if (slot.is_removed) break;
    Status status = co_await inspect_device(slot);
    if (status.is_ok()) status = co_await attach_device(slot);
    if (!status.is_ok()) co_await detach_device(slot, status.get_error());
  }
  slot.failure_message = "it was removed from the configuration";
  co_await detach_device(slot, {ErrorCode::kIoError, slot.failure_message});
}

Task<void> DeviceSet::run_check_timer() {
  while (true) {
    co_await runtime_.clock.sleep_for(kCheckInterval);
    const std::uint64_t timeout_sample_count = std::max<std::uint64_t>(
        kMinTimeoutSampleCount, kOperationTimeoutFactor * view_.get_failure_timeout() / kCheckInterval);
    for (Slot& slot : slots_) {
      if (slot.device) {
        slot.device->sample_latency(slot.info.tier() == pb::TIER_FLASH ? kSlowFlashLatency : kSlowDiskLatency,
                                    timeout_sample_count);
      }
      slot.wakeup.notify_all();
    }
    // Resumes a drain that waits for space or for a disk.
    if (!table_.get_drain_queue().empty()) table_.get_drain_condition().notify_all();
  }
}

// Finds a removed or truncated device that has no I/O sooner than the full check, which costs a disk its seeks.
Task<void> DeviceSet::run_presence_checks() {
  while (true) {
    co_await runtime_.clock.sleep_for(kPresenceCheckInterval);
    // The copies outlive a detachment or a removal during the checks. A failure wakes watch_slot().
    std::vector<std::shared_ptr<MonitoredDevice>> devices;
    for (const Slot& slot : slots_) {
      if (slot.device && slot.volume) devices.push_back(slot.device);
    }
    for (const auto& device : devices) std::ignore = co_await device->check_presence();
  }
}

std::size_t DeviceSet::get_configured_count(pb::Tier tier) const {
  return std::ranges::count_if(slots_, [tier](const Slot& slot) { return slot.configured_tier == tier; });
}

VolumePointer DeviceSet::find_volume(DeviceId device_id) const {
  for (const Slot& slot : slots_) {
    if (slot.volume && slot.volume->get_device_id() == device_id && slot.volume->get_status().is_ok()) {
      return slot.volume;
    }
  }
  return nullptr;
}

std::vector<pb::DeviceInfo> DeviceSet::describe_devices() const {
  std::vector<pb::DeviceInfo> devices;
  for (const Slot& slot : slots_) {
    pb::DeviceInfo& info = devices.emplace_back(slot.info);
    info.set_is_failed(!slot.volume);
    info.set_is_slow(slot.volume && slot.volume->is_slow());
  }
  return devices;
}

std::vector<DeviceStatistics> DeviceSet::get_statistics() const {
  std::vector<DeviceStatistics> statistics;
  for (const Slot& slot : slots_) {
    statistics.push_back(slot.volume ? slot.volume->get_statistics()
                                     : DeviceStatistics{DeviceId{slot.info.device_id()}});
  }
  return statistics;
}

}  // namespace paldera
