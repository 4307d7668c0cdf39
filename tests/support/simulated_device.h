#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/device.h"
#include "io/random.h"
#include "support/virtual_time.h"

namespace paldera {

// A storage medium that tests change directly to inject faults.
struct SimulatedMedium {
  // Blocks by index; an absent block holds zeros. Copying it takes a snapshot, assigning it rolls the medium back.
  using Contents = std::map<std::uint64_t, Buffer>;

  struct UnsyncedBlock {
    std::uint64_t block_index;
    Buffer previous_bytes;  // Empty for zeros.
  };

  std::uint64_t size_bytes = 0;
  Contents contents;
  std::map<std::uint64_t, UnsyncedBlock> unsynced_blocks;  // By write order.
  std::uint64_t next_write_serial = 0;
  Duration latency = 100us;             // Each operation takes from one to two times this.
  bool is_dead = false;                 // Every operation fails.
  bool is_full = false;                 // Writes to unallocated blocks fail, as on a full file system.
  std::uint64_t spare_block_count = 0;  // What discards have returned to the full file system.
  std::set<std::uint64_t> reserved_blocks;
  std::set<std::uint64_t> unreadable_blocks;  // Reads fail until the block is written, as with a pending sector.
  Duration read_error_latency{};
  std::set<std::uint64_t> unwritable_blocks;
  bool is_block_device = false;
  bool ignores_sync = false;
  bool is_open = false;
  // Blocks of zeros take no memory, and survive a power loss without a sync.
  bool omits_zero_blocks = false;
  Contents flipped_blocks;
  // If the period is not 0, only this many operations start in each one. Later ones wait in order.
  Duration throttle_period{};
  std::int64_t operations_per_period = 1;
  std::int64_t next_throttle_index = 0;

  // Flips one random bit of a written block, if there is one.
  void flip_random_bit(Random& random);
  // Whether the block has a flipped bit and has not been written since.
  bool is_block_flipped(std::uint64_t block_index) const;
};

// The devices of one host, by path.
class SimulatedDevices final : public DeviceProvider {
 public:
  SimulatedDevices(HostClock& clock, Random& random) : clock_(clock), random_(random) {}

  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override;

  // Puts a blank medium at `path`. A device that is open on the previous one keeps using that.
  SimulatedMedium& create_medium(const std::string& path, std::uint64_t size_bytes);
  SimulatedMedium& get_medium(const std::string& path) { return *media_.at(path); }
  void remove_medium(const std::string& path) { media_.erase(path); }
  // Keeps or drops each unsynced block at random.
  void lose_power();

 private:
  class OpenDevice;

  HostClock& clock_;
  Random& random_;
  std::map<std::string, std::shared_ptr<SimulatedMedium>> media_;
};

}  // namespace paldera
