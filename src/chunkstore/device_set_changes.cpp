// The part of DeviceSet that follows an operator's changes while the server runs.
#include <algorithm>

#include "base/log.h"
#include "chunkstore/device_set.h"
#include "topology/map_entries.h"

namespace paldera {

Task<void> DeviceSet::watch_map() {
  while (true) {
    co_await view_.get_map_change_condition().wait();
    update_evacuation_flags();
  }
}

// The disks of an evacuating server are not flagged, because its flash must still drain.
void DeviceSet::update_evacuation_flags() {
  const pb::ServerInfo* server = view_.find_server(server_id_);
  if (server == nullptr) return;
  for (const Slot& slot : slots_) {
    if (!slot.volume) continue;
    slot.volume->set_evacuating(is_device_marked_for_evacuation(*server, slot.info.device_id()));
  }
}

Status DeviceSet::check_removal(const Slot& slot) const {
  if (!slot.volume || (slot.volume->is_evacuating() && slot.volume->get_chunk_count() == 0)) return {};
  return make_error(ErrorCode::kConflict, "device {} is missing from the configuration, but {}", slot.info.path(),
                    slot.volume->is_evacuating() ? fmt::format("still holds {} chunks", slot.volume->get_chunk_count())
                                                 : "has not been evacuated");
}

Task<Status> DeviceSet::reconfigure_devices(ChunkStoreOptions options) {
  const Semaphore::Permit permit = co_await reconfiguration_mutex_.acquire_permit();
  const auto contains_slot = [](const std::list<Slot>& slots, const Slot& slot) {
    return std::ranges::any_of(slots, [&](const Slot& other) {
      return other.info.path() == slot.info.path() && other.configured_tier == slot.configured_tier;
    });
  };
  std::list<Slot> new_slots = create_slots(options);
  // Only this function changes `slots_`, so the iterators stay valid while it holds the mutex.
  std::vector<std::list<Slot>::iterator> obsolete_slots;
  for (auto slot = slots_.begin(); slot != slots_.end(); ++slot) {
    if (!contains_slot(new_slots, *slot)) obsolete_slots.push_back(slot);
  }
  new_slots.remove_if([&](const Slot& slot) { return contains_slot(slots_, slot); });
  for (Slot& slot : new_slots) {
    Status status = co_await inspect_device(slot);
    if (status.is_ok()) status = check_site_id(slot);
    if (!status.is_ok()) co_return Error{ErrorCode::kConflict, status.get_error().message};
  }
  for (const auto& slot : obsolete_slots) CO_RETURN_IF_ERROR(check_removal(*slot));

  for (const auto& slot : obsolete_slots) {
    log_info("removing device {}", slot->info.path());
    slot->is_removed = true;
    slot->wakeup.notify_all();
    removed_slots_.splice(removed_slots_.end(), slots_, slot);
    index_volumes();
  }
  for (Slot& slot : slots_) {
    if (slot.info.path() != options.replaced_path) continue;
    slot.may_format_block_device = true;
    slot.wakeup.notify_all();
  }
  Status outcome;
  while (!new_slots.empty()) {
    // It joins the list only after its attachment, so that no heartbeat reports it as failed.
    Slot& slot = new_slots.front();
    log_info("adding device {}", slot.info.path());
    slot.may_format_block_device = !slot.superblock && slot.info.path() == options.replaced_path;
    // Such a device stays failed until a request names it, and must not keep another one from being added.
    const bool awaits_request = !slot.superblock && slot.device->is_block_device() && !slot.may_format_block_device;
    const Status status = co_await attach_device(slot);
    if (!status.is_ok()) {
      if (!awaits_request) outcome = status;
      co_await detach_device(slot, status.get_error());
    }
    slots_.splice(slots_.end(), new_slots, new_slots.begin());
    index_volumes();
    tasks_.spawn_task(watch_slot(slot));
  }
  co_return outcome;
}

}  // namespace paldera
