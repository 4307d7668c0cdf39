#include "chunkstore/write_fault_history.h"

#include "chunkstore/salvaged_blocks.h"

namespace paldera {
namespace {

// Catches the faults that a repeated write does not reproduce: intermittent ones, and those of a sync.
constexpr int kMaxFaultCount = 3;
constexpr Duration kFaultExpiry = 1h;

}  // namespace

void WriteFaultHistory::record_fault(DeviceId device_id, DeviceRange range) {
  Faults& faults = faults_[device_id];
  const TimePoint now = clock_.get_time();
  faults = {range, now, now - faults.last_time < kFaultExpiry ? faults.count + 1 : 1};
}

Task<Status> WriteFaultHistory::check_device(DeviceId device_id, Device& device) {
  const auto found = faults_.find(device_id);
  if (found == faults_.end()) co_return Status{};
  if (found->second.count >= kMaxFaultCount) {
    co_return make_error(ErrorCode::kIoError, "writes have failed in {} attachments; replace it", kMaxFaultCount);
  }
  const DeviceRange range = found->second.last_range;
  if (range.size == 0) co_return Status{};
  // The blocks keep their contents, because a device that was restored from a copy may hold data there.
  CO_ASSIGN_OR_RETURN(const SalvagedBlocks blocks, co_await salvage_blocks(device, range.offset, range.size));
  const Status status = co_await device.write_blocks(range.offset, {blocks.bytes});
  if (status.is_ok() || status.has_error(ErrorCode::kFull)) co_return Status{};
  co_return make_error(ErrorCode::kIoError, "offset={} size={} cannot be written; replace it", range.offset,
                       range.size);
}

}  // namespace paldera
