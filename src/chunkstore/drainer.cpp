#include "chunkstore/drainer.h"

#include <algorithm>

#include "base/log.h"
#include "base/scope_exit.h"
#include "io/io_loops.h"

namespace paldera {
namespace {

constexpr IoPriority kDrainPriority{pb::IO_CLASS_DRAIN};
// With a second write waiting, the scheduler sees the drain's demand when the first completes.
constexpr std::uint64_t kSliceConcurrency = 2;
// Smaller chunks may overtake a chunk that fits on no disk.
constexpr int kMaxSkippedChunkCount = 16;
// Drain yields to requests only below this flash level, which is half of the level at which admission delays writers.
constexpr double kMaxYieldingFlashLevel = 0.3;
constexpr double kMaxPacedFlashLevel = 0.5;
constexpr double kMinYieldingBusyFraction = 0.5;
constexpr Duration kYieldPollInterval = 20ms;
constexpr Duration kMaxYieldTime = 500ms;  // For each slice.

}  // namespace

Drainer::Drainer(Runtime runtime, const DeviceSet& devices, ChunkTable& table, const SpacePolicy& space)
    : runtime_(runtime), devices_(devices), table_(table), space_(space) {
  tasks_.spawn_task(run_dispatcher());
}

VolumePointer Drainer::choose_disk(std::uint64_t length) const {
  const auto get_rank = [this](const VolumePointer& disk) {
    return std::tuple(disk->is_slow(), busy_disks_.contains(disk->get_device_id()),
                      static_cast<double>(disk->get_used_bytes()) / static_cast<double>(disk->get_total_bytes()));
  };
  VolumePointer best;
  for (const VolumePointer& disk : devices_.get_volumes(pb::TIER_CAPACITY)) {
    if (disk->get_status().is_ok() && !disk->is_evacuating() && !disk->is_backing_full() &&
        disk->get_free_copy_count() > 0 && disk->get_free_bytes() >= DiskCopy::get_stored_size(length) &&
        (!best || get_rank(disk) < get_rank(best))) {
      best = disk;
    }
  }
  return best && !busy_disks_.contains(best->get_device_id()) ? best : nullptr;
}

bool Drainer::is_flash_below(double level) const {
  const pb::ServerLoad load = space_.get_load();
  return static_cast<double>(load.flash_used_bytes()) < level * static_cast<double>(load.flash_total_bytes());
}

Task<void> Drainer::pace_slice(std::uint64_t size_bytes) {
  Clock& clock = runtime_.clock;
  const Semaphore::Permit permit = co_await pacing_mutex_.acquire_permit();
  if (const TimePoint start_time = pacer_.get_next_slice_time();
      start_time > clock.get_time() && is_flash_below(kMaxPacedFlashLevel)) {
    co_await clock.sleep_until(start_time);
  }
  const std::uint64_t undrained_bytes = table_.get_undrained_bytes();
  pacer_.record_slice(size_bytes, undrained_bytes - std::min(undrained_bytes, table_.get_open_bytes()),
                      clock.get_time());
}

Task<void> Drainer::yield_to_requests() {
  Clock& clock = runtime_.clock;
  const Deadline deadline = clock.get_deadline(kMaxYieldTime);
  while (runtime_.io_loops.get_busy_fraction() > kMinYieldingBusyFraction && clock.get_time() < deadline &&
         is_flash_below(kMaxYieldingFlashLevel)) {
    co_await clock.sleep_for(kYieldPollInterval);
  }
}

Task<Status> Drainer::copy_slice(FlashCopy& origin, DiskCopy& destination, std::uint64_t offset, std::uint64_t size) {
  if (Result<ChunkSource> source = co_await origin.open_source(offset, size, kDrainPriority); source.is_ok()) {
    Status status = co_await destination.copy_range(*std::move(source), offset, offset + size, kDrainPriority);
    if (!status.has_error(ErrorCode::kChecksumMismatch)) co_return status;
  }
  // An ordinary read tells damage from a failed device, records it, and uses another copy if there is one.
  CO_ASSIGN_OR_RETURN(const ChunkData data,
                      co_await table_.read_chunk(origin.get_metadata().chunk_id, offset, size, {kDrainPriority}));
  const auto get_bytes = [bytes = concatenate_buffers(data.buffers), offset](std::uint64_t begin, std::uint64_t end) {
    return BufferList{bytes.get_slice(begin - offset, end - begin)};
  };
  co_return co_await destination.copy_range(get_bytes, offset, offset + size, kDrainPriority);
}

Task<Status> Drainer::copy_data(std::shared_ptr<FlashCopy> origin, DiskCopy& destination, std::uint64_t length) {
  const Volume& disk = destination.get_volume();
  const std::uint64_t slice_size =
      std::max<std::uint64_t>(1, disk.get_drain_slice_bytes() / DiskCopy::kPageSize) * DiskCopy::kPagePayloadSize;
  Status status;
  Semaphore slice_limit(kSliceConcurrency);
  TaskGroup slices;
  for (std::uint64_t offset = 0; offset < length; offset += slice_size) {
    Semaphore::Permit permit = co_await slice_limit.acquire_permit();
    const std::uint64_t size = std::min(slice_size, length - offset);
    co_await yield_to_requests();
    co_await pace_slice(size);
    const ChunkId chunk_id = origin->get_metadata().chunk_id;
    if (status.is_ok() && table_.find_chunk(chunk_id) == nullptr) status = make_missing_chunk_error(chunk_id);
    if (!status.is_ok()) break;
    slices.spawn_task([&, offset, size, owned_permit = std::move(permit)]() -> Task<void> {
      const Status slice_status = co_await copy_slice(*origin, destination, offset, size);
      if (status.is_ok()) status = slice_status;
    });
  }
  // A cancelled write could still land in space that has been reused.
  co_await slices.join_tasks();
  CO_RETURN_IF_ERROR(status);
  co_return co_await destination.finish_copy(length, kDrainPriority);
}

// After a restart either of two damaged disk copies may be kept, so the flash copy outlasts the older one.
Task<Status> Drainer::replace_damaged_copies(Chunk& chunk, CopyPointer copy) {
  const ChunkId chunk_id = chunk.description.chunk_id;
  const CopyPointer flash_copy = chunk.flash_copy;
  const CopyPointer old_copy = chunk.disk_copy;
  table_.replace_disk_copy(chunk, copy);
  if (old_copy) CO_RETURN_IF_ERROR(co_await old_copy->get_volume().commit_writes());
  Chunk* const current = table_.find_chunk(chunk_id);
  if (current != nullptr && current->flash_copy == flash_copy && current->disk_copy == copy) {
    table_.delete_flash_copy(*current);
  }
  co_return Status{};
}

Task<Status> Drainer::drain_chunk(ChunkId chunk_id, VolumePointer disk) {
  Chunk* chunk = table_.find_chunk(chunk_id);
  if (chunk == nullptr || !chunk->needs_drain()) co_return Status{};
  const std::uint64_t length = chunk->flash_copy->get_metadata().length;
  const auto copy = std::make_shared<DiskCopy>(disk, CopyMetadata{chunk_id, runtime_.random.generate_uint64()});
  CO_RETURN_IF_ERROR(copy->allocate_length(length));
  const std::uint64_t allocated_bytes = copy->get_allocated_bytes();
  disk->get_usage().draining_bytes += allocated_bytes;
  const ScopeExit end_drain([&] { disk->get_usage().draining_bytes -= allocated_bytes; });
  const CopyPointer origin = chunk->flash_copy;
  const bool is_damaged = origin->get_metadata().is_damaged;
  const Status copy_status = co_await copy_data(std::static_pointer_cast<FlashCopy>(origin), *copy, length);
  chunk = table_.find_chunk(chunk_id);
  if (chunk != nullptr && is_damaged && !copy_status.is_ok()) chunk->has_unreadable_range = true;
  CO_RETURN_IF_ERROR(copy_status);

  // The data is durable before the journal refers to it, and the journal before the flash copy can be evicted.
  if (chunk == nullptr || !chunk->is_draining || disk->is_evacuating()) co_return Status{};
  copy->mark_sealed(length);
  if (is_damaged) copy->mark_damaged();
  disk->register_copy(copy->get_metadata());
  chunk->uncommitted_copy = copy;
  const Status status = co_await disk->commit_writes();
  chunk = table_.find_chunk(chunk_id);
  const bool is_current = chunk != nullptr && chunk->uncommitted_copy == copy;
  if (is_current) chunk->uncommitted_copy.reset();
  if (status.is_ok() && is_current && is_damaged && chunk->flash_copy == origin && chunk->needs_drain()) {
    co_return co_await replace_damaged_copies(*chunk, copy);
  }
  if (status.is_ok() && is_current && chunk->description.length == length) {
    table_.add_copy(copy);
  } else {
    disk->record_deletion(copy->get_metadata());
  }
  co_return status;
}

bool Drainer::start_drain() {
  int skipped_count = 0;
  for (const auto [serial, chunk_id] : table_.get_drain_queue()) {
    Chunk& chunk = *table_.find_chunk(chunk_id);
    const VolumePointer disk = choose_disk(chunk.description.length);
    if (!disk && ++skipped_count == kMaxSkippedChunkCount) break;
    if (!disk || !chunk.flash_copy->get_volume().get_status().is_ok()) continue;
    busy_disks_.insert(disk->get_device_id());
    chunk.is_draining = true;
    table_.refresh_chunk(chunk);
    tasks_.spawn_task([this, chunk_id, disk]() -> Task<void> {
      const Status status = co_await drain_chunk(chunk_id, disk);
      if (!status.is_ok()) log_debug("drain of chunk {} failed: {}", chunk_id, status.get_error().message);
      busy_disks_.erase(disk->get_device_id());
      if (Chunk* drained_chunk = table_.find_chunk(chunk_id)) drained_chunk->is_draining = false;
      table_.refresh_chunk(chunk_id);
      table_.get_drain_condition().notify_all();
    });
    return true;
  }
  return false;
}

Task<void> Drainer::run_dispatcher() {
  while (true) {
    while (start_drain()) {
    }
    co_await table_.get_drain_condition().wait();
  }
}

}  // namespace paldera
