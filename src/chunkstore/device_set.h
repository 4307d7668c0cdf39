#pragma once

#include <list>

#include "chunkstore/chunk_table.h"
#include "chunkstore/write_fault_history.h"
#include "io/runtime.h"
#include "topology/cluster_view.h"

namespace paldera {

// The configured devices of a server. It formats, recovers, checks, detaches and re-attaches them.
class DeviceSet {
 public:
  static constexpr Duration kCheckInterval = 2s;

  DeviceSet(Runtime runtime, ServerId server_id, ClusterView& view, DeviceProvider& provider,
            const ChunkStoreOptions& options, ChunkTable& table);

  // See ChunkStore::open().
  Task<Status> open_devices();
  // See ChunkStore::reconfigure_devices().
  Task<Status> reconfigure_devices(ChunkStoreOptions options);

  std::uint64_t get_site_id() const { return site_id_; }
  // See ChunkStore::adopt_site_id().
  Status adopt_site_id(std::uint64_t site_id);

  // The attached volumes, including any that has failed in the current iteration of the event loop.
  const std::vector<VolumePointer>& get_volumes(pb::Tier tier) const { return volumes_[tier]; }
  std::size_t get_configured_count(pb::Tier tier) const;
  // Null unless the device is attached and works.
  VolumePointer find_volume(DeviceId device_id) const;
  std::uint64_t get_version() const { return version_; }
  std::vector<pb::DeviceInfo> describe_devices() const;
  std::vector<DeviceStatistics> get_statistics() const;

 private:
  struct Slot {
    pb::DeviceInfo info;  // Keeps the id and the tier of a device that has failed.
    pb::Tier configured_tier = pb::TIER_FLASH;
    bool may_format_block_device = false;   // Until the next formatting.
    std::uint64_t formatted_device_id = 0;  // Of the last formatting at this path.
    std::shared_ptr<MonitoredDevice> device;
    std::optional<pb::DeviceSuperblock> superblock;  // Of `device`; absent if it is blank.
    VolumePointer volume;
    std::string failure_message;
    Condition wakeup;
    bool is_removed = false;  // Its task then closes the device and ends.
  };

  static std::list<Slot> create_slots(const ChunkStoreOptions& options);
  Status check_removal(const Slot& slot) const;
  void update_evacuation_flags();
  Task<void> watch_map();

  // Opens the device and reads its superblock, without writing. kChecksumMismatch if it holds unknown data.
  Task<Status> inspect_device(Slot& slot);
  Task<Status> inspect_at_startup(Slot& slot);
  Task<Result<bool>> is_device_blank(Device& device, const Buffer& first_blocks);
  Status check_identity(const Slot& slot, const pb::DeviceSuperblock& superblock) const;
  // The site that most of the inspected devices name; 0 if none names one.
  std::uint64_t choose_site_id() const;
  Status check_site_id(const Slot& slot) const;
  bool has_own_device() const;
  bool has_started_before() const;
  Status check_startup_errors(const std::vector<Status>& statuses) const;
  Task<Status> format_device(Slot& slot);
  Task<Status> attach_device(Slot& slot);
  Task<void> detach_device(Slot& slot, Error error);
  void index_volumes();
  Task<Status> watch_volume(Slot& slot);
  Task<void> watch_slot(Slot& slot);
  Task<void> run_check_timer();
  Task<void> run_presence_checks();

  Runtime runtime_;
  ServerId server_id_;
  ClusterView& view_;
  DeviceProvider& provider_;
  DeviceWrapper wrap_disk_;
  Duration scrub_period_;
  std::uint64_t presumed_site_id_;
  std::uint64_t site_id_ = 0;
  bool is_site_id_confirmed_ = false;  // Only then is it written to devices.
  ChunkTable& table_;
  WriteFaultHistory write_faults_;
  std::list<Slot> slots_;
  // The volume of a removed slot can outlive its task, and refers to the slot's condition.
  std::list<Slot> removed_slots_;
  Semaphore reconfiguration_mutex_{1};
  std::array<std::vector<VolumePointer>, pb::Tier_ARRAYSIZE> volumes_;
  std::uint64_t version_ = 0;
  TaskGroup tasks_;
};

}  // namespace paldera
