#include "chunkstore/volume.h"

#include <algorithm>
#include <atomic>

#include "base/first_error.h"
#include "base/log.h"
#include "chunkstore/buffer_cursor.h"
#include "chunkstore/device_format.h"
#include "chunkstore/salvaged_blocks.h"

namespace paldera {
namespace {

// This fraction of a flash volume lies above the limits of ingest and repair.
constexpr std::uint64_t kLogOnlyDivisor = 16;

// The transfers of one read, which may complete on different loops.
struct GatheredRead {
  void add_buffer(std::size_t index, Buffer buffer) {
    buffers[index] = std::move(buffer);
    if (--missing_count == 0) inspect_blocks(std::move(buffers));
  }

  BufferList buffers;
  std::atomic<std::size_t> missing_count;
  std::function<void(BufferList)> inspect_blocks;
};

Task<Status> join_transfers(std::vector<Task<Status>> transfers) {
  return transfers.size() == 1 ? std::move(transfers.front()) : collect_first_error(std::move(transfers));
}

Status check_allocated(std::uint64_t allocated_bytes, std::uint64_t position, std::uint64_t size) {
  if (position + size <= allocated_bytes) return {};
  return make_error(ErrorCode::kChecksumMismatch, "no extent holds position={} size={}", position, size);
}

void append_copy_records(const CopyMetadata& copy, std::vector<JournalRecord>& records) {
  for (const Extent& extent : copy.extents) records.push_back(JournalRecord::make_extent(copy, extent));
  records.push_back(JournalRecord::make_state(copy));
}

}  // namespace

Volume::Volume(Runtime runtime, std::shared_ptr<MonitoredDevice> device, pb::DeviceSuperblock superblock,
               const DeviceWrapper& wrap_disk)
    : io_loops_(runtime.io_loops),
      device_(std::move(device)),
      superblock_(std::move(superblock)),
      transfer_device_(wrap_disk && !is_flash() ? wrap_disk(runtime.clock, device_) : device_),
      allocator_(superblock_.unit_count()),
      backing_reserve_(*device_, superblock_, allocator_),
      journal_(*device_, superblock_, runtime.random),
      queue_(runtime.clock, transfer_device_->get_disk_limits().queue_depth) {}

bool Volume::claim_extents(const CopyMetadata& copy) {
  for (std::size_t index = 0; index < copy.extents.size(); ++index) {
    if (allocator_.claim_range(copy.extents[index].range)) continue;
    while (index > 0) allocator_.release_range(copy.extents[--index].range);
    return false;
  }
  return true;
}

Task<Result<std::vector<CopyMetadata>>> Volume::load_inventory() {
  CO_ASSIGN_OR_RETURN(const std::vector<JournalRecord> records, co_await journal_.load_records());
  std::vector<CopyMetadata> copies;
  for (CopyMetadata& copy : replay_journal_records(records)) {
    // Units that a newer copy holds belong to a copy whose deletion record was lost.
    if (!claim_extents(copy)) continue;
    if (copy.is_sealed && copy.stored_size > copy.get_unit_count() * get_unit_size()) copy.is_damaged = true;
    copies.push_back(std::move(copy));
  }
  std::ranges::reverse(copies);
  co_return copies;
}

Task<Status> Volume::start_journal() {
  tasks_.spawn_task(run_commits());
  tasks_.spawn_task(run_discards());
  // A volume that cannot write for lack of space still serves reads.
  std::ignore = co_await commit_writes();
  co_await check_backing_space();
  co_return get_status();
}

std::uint64_t Volume::get_used_bytes() const {
  if (!is_backing_full()) return get_allocated_bytes();
  return std::max(get_allocated_bytes(), get_total_bytes() - (is_flash() ? get_total_bytes() / kLogOnlyDivisor : 0));
}

DeviceStatistics Volume::get_statistics() const {
  DeviceStatistics statistics = statistics_;
  statistics.device_id = get_device_id();
  statistics.used_bytes = get_allocated_bytes() - usage_.draining_bytes;
  statistics.is_evacuating = is_evacuating_;
  statistics.chunk_count = get_chunk_count();
  statistics.busy_fraction = queue_.get_busy_fraction();
  return statistics;
}

void Volume::register_copy(const CopyMetadata& copy) {
  copies_[copy.nonce] = &copy;
  append_copy_records(copy, pending_records_);
}

void Volume::record_state(const CopyMetadata& copy) {
  if (copies_.contains(copy.nonce)) pending_records_.push_back(JournalRecord::make_state(copy));
}

void Volume::record_deletion(const CopyMetadata& copy) {
  if (copies_.erase(copy.nonce) == 0) return;
  pending_records_.push_back(JournalRecord::make_deletion(copy));
  deletion_commit_ = started_commit_ + 1;
}

Status Volume::allocate_space(CopyMetadata& copy, std::uint64_t size) {
  const std::uint64_t unit_count = divide_rounding_up(size, get_unit_size());
  if (unit_count <= copy.get_unit_count()) return {};
  const std::uint64_t missing_count = unit_count - copy.get_unit_count();
  if (missing_count > allocator_.get_free_count()) {
    return make_error(ErrorCode::kFull, "{} device {} is full", is_flash() ? "flash" : "capacity", get_device_id());
  }
  std::optional<std::uint32_t> preferred_unit;
  if (!copy.extents.empty()) preferred_unit = copy.extents.back().range.get_end_unit();
  for (const UnitRange range : allocator_.allocate_units(missing_count, preferred_unit)) {
    if (copies_.contains(copy.nonce)) {
      pending_records_.push_back(JournalRecord::make_extent(copy, {copy.get_unit_count(), range}));
    }
    copy.append_range(range);
  }
  return {};
}

void Volume::release_copy(const CopyMetadata& copy) {
  // A copy that is still registered stays on the device: the volume has failed or the store is closing.
  if (copies_.erase(copy.nonce) > 0) return;
  for (const Extent& extent : copy.extents) {
    // Flash keeps its backing space for the next chunk, unless the file system needs it.
    if (is_flash() && !is_backing_full()) {
      allocator_.release_range(extent.range);
    } else {
      pending_discards_.push(extent.range);
    }
  }
}

Task<void> Volume::run_discards() {
  while (true) {
    UnitRange range = co_await pending_discards_.pop();
    // The deletion is durable before the data disappears. A discard that fails only leaves backing space in use.
    if (has_uncommitted_deletion()) std::ignore = co_await commit_writes();
    std::ignore = co_await device_->discard_blocks(get_unit_offset(superblock_, range.first_unit),
                                                   range.unit_count * get_unit_size());
    allocator_.release_range(range);
  }
}

std::vector<DeviceRange> Volume::map_range(const CopyMetadata& copy, std::uint64_t position, std::uint64_t size) const {
  std::vector<DeviceRange> ranges;
  for (const std::uint64_t end_position = position + size; position < end_position; position += ranges.back().size) {
    const Extent& extent =
        *std::prev(std::ranges::upper_bound(copy.extents, position / get_unit_size(), {}, &Extent::first_index));
    const std::uint64_t skipped_size = position - extent.first_index * get_unit_size();
    ranges.push_back({get_unit_offset(superblock_, extent.range.first_unit) + skipped_size,
                      std::min({end_position - position, extent.range.unit_count * get_unit_size() - skipped_size,
                                is_flash() ? size : kDiskSliceBytes})});
  }
  return ranges;
}

Task<Status> Volume::schedule_transfer(IoPriority priority, Task<Status> transfer,
                                       std::optional<TimePoint> ready_time) {
  if (is_flash() || !get_status().is_ok()) return transfer;
  return queue_.run_request(priority, std::move(transfer), ready_time);
}

Task<Status> Volume::inspect_range(const CopyMetadata& copy, DeviceRange positions, ReadOptions options,
                                   std::function<void(BufferList)> inspect_blocks) {
  const auto [position, size] = positions;
  const IoPriority priority = options.priority;
  CHECK(size > 0);
  CO_RETURN_IF_ERROR(check_allocated(copy.get_unit_count() * get_unit_size(), position, size));
  const std::vector<DeviceRange> ranges = map_range(copy, position, size);
  const auto read = std::make_shared<GatheredRead>(BufferList(ranges.size()), ranges.size(), std::move(inspect_blocks));
  std::vector<Task<Status>> transfers;
  for (const DeviceRange range : ranges) {
    BlockInspector inspector{io_loops_, size, options.loop_tag,
                             std::bind_front(&GatheredRead::add_buffer, read, transfers.size())};
    transfers.push_back(
        schedule_transfer(priority, transfer_device_->inspect_blocks(range.offset, range.size, std::move(inspector))));
  }
  CO_RETURN_IF_ERROR(co_await join_transfers(std::move(transfers)));
  if (priority.io_class == pb::IO_CLASS_REPAIR) {
    statistics_.repair_read_bytes += size;
  } else if (priority.io_class == pb::IO_CLASS_SCRUB) {
    statistics_.scrub_read_bytes += size;
  } else if (priority.io_class == pb::IO_CLASS_REPLICATION) {
    statistics_.replication_read_bytes += size;
  } else if (priority.io_class == pb::IO_CLASS_CLIENT) {
    statistics_.client_read_bytes += size;
  }
  co_return Status{};
}

Task<Result<Volume::RangeSource>> Volume::open_flash_range(const CopyMetadata& copy, std::uint64_t position,
                                                           std::uint64_t size) {
  CO_RETURN_IF_ERROR(check_allocated(copy.get_unit_count() * get_unit_size(), position, size));
  const std::vector<DeviceRange> ranges = map_range(copy, position, size);
  std::vector<Task<Result<BlockSource>>> opens;
  opens.reserve(ranges.size());
  for (const DeviceRange range : ranges) opens.push_back(transfer_device_->open_blocks(range.offset, range.size));
  const std::vector<Result<BlockSource>> sources = co_await wait_for_all(std::move(opens));
  for (const Result<BlockSource>& source : sources) CO_RETURN_IF_ERROR(source);
  co_return [ranges, sources, position](std::uint64_t part_position, std::size_t part_size) -> Result<BufferList> {
    BufferList pieces;
    std::uint64_t skipped_size = part_position - position;
    for (std::size_t index = 0; part_size > 0; ++index) {
      if (skipped_size < ranges[index].size) {
        const std::size_t piece_size = std::min(part_size, ranges[index].size - skipped_size);
        ASSIGN_OR_RETURN(pieces.emplace_back(), (*sources[index])(ranges[index].offset + skipped_size, piece_size));
        part_size -= piece_size;
      }
      skipped_size -= std::min(skipped_size, ranges[index].size);
    }
    return pieces;
  };
}

Task<Status> Volume::schedule_writes(const std::vector<DeviceRange>& ranges,
                                     const std::function<Task<Status>(DeviceRange)>& create_write,
                                     std::uint64_t chunk_bytes, IoPriority priority) {
  const std::uint64_t drain_bytes = priority.io_class == pb::IO_CLASS_DRAIN ? chunk_bytes : 0;
  statistics_.drain_write_bytes += drain_bytes;
  if (priority.io_class == pb::IO_CLASS_REPAIR) statistics_.repair_write_bytes += chunk_bytes;
  std::vector<Task<Status>> transfers;
  transfers.reserve(ranges.size());
  std::optional<TimePoint> ready_time = drain_bytes > 0 ? transfer_device_->schedule_copy(drain_bytes) : std::nullopt;
  for (const DeviceRange range : ranges) {
    transfers.push_back(schedule_transfer(priority, create_write(range), std::exchange(ready_time, {})));
  }
  return join_transfers(std::move(transfers));
}

Task<Status> Volume::write_log_blocks(DeviceRange range, BufferList buffers) {
  while (true) {
    const Status status = co_await device_->write_blocks(range.offset, buffers);
    if (!status.has_error(ErrorCode::kFull) || !co_await backing_reserve_.release_space(range.size)) co_return status;
  }
}

Task<Status> Volume::write_range(const CopyMetadata& copy, std::uint64_t position, BufferList buffers,
                                 std::uint64_t chunk_bytes, IoPriority priority) {
  const std::vector<DeviceRange> ranges = map_range(copy, position, get_total_size(buffers));
  BufferCursor cursor(std::move(buffers));
  const auto create_write = [&](DeviceRange range) {
    if (is_log_segment(copy.chunk_id.segment_id)) return write_log_blocks(range, cursor.take_slices(range.size));
    return transfer_device_->write_blocks(range.offset, cursor.take_slices(range.size));
  };
  return schedule_writes(ranges, create_write, chunk_bytes, priority);
}

Task<Status> Volume::write_generated_range(
    const CopyMetadata& copy, std::uint64_t position, std::uint64_t size,
    const std::function<BlockGenerator(std::uint64_t, std::uint64_t)>& create_generator, std::uint64_t chunk_bytes,
    IoPriority priority) {
  const std::vector<DeviceRange> ranges = map_range(copy, position, size);
  const auto create_write = [&](DeviceRange range) {
    position += range.size;
    return transfer_device_->write_generated_blocks(range.offset, range.size,
                                                    create_generator(position - range.size, range.size));
  };
  return schedule_writes(ranges, create_write, chunk_bytes, priority);
}

Task<Status> Volume::commit_writes() {
  const std::uint64_t commit = requested_commit_ = started_commit_ + 1;
  commit_requested_.notify_all();
  while (finished_commit_ < commit) co_await commit_finished_.wait();
  co_return get_status().is_ok() ? commit_status_ : get_status();
}

Task<Status> Volume::write_journal_and_sync() {
  std::vector<JournalRecord> records = std::exchange(pending_records_, {});
  if (std::exchange(needs_snapshot_, false) || !journal_.can_append(records.size())) {
    records.clear();
    for (const auto& [nonce, copy] : copies_) append_copy_records(*copy, records);
    const Semaphore::Permit permit = co_await journal_mutex_.acquire_permit();
    co_return co_await journal_.write_snapshot(std::move(records));
  }
  if (!records.empty()) {
    const Semaphore::Permit permit = co_await journal_mutex_.acquire_permit();
    CO_RETURN_IF_ERROR(co_await journal_.append_records(std::move(records)));
  }
  co_return co_await device_->sync_writes();
}

Task<void> Volume::run_commits() {
  while (true) {
    while (requested_commit_ == started_commit_) co_await commit_requested_.wait();
    ++started_commit_;
    Status status = co_await write_journal_and_sync();
    while (status.has_error(ErrorCode::kFull)) {
      needs_snapshot_ = true;
      if (!co_await backing_reserve_.release_space(kBlockSize)) break;
      status = co_await write_journal_and_sync();
    }
    if (!status.is_ok() && !status.has_error(ErrorCode::kFull)) device_->mark_failed(status.get_error());
    commit_status_ = std::move(status);
    finished_commit_ = started_commit_;
    commit_finished_.notify_all();
  }
}

Task<Status> Volume::check_health() {
  CO_RETURN_IF_ERROR(co_await device_->check_medium());
  const Result<SalvagedBlocks> blocks = co_await salvage_blocks(*device_, 0, kSuperblockCopyCount * kBlockSize);
  if (!blocks.is_ok()) {
    device_->mark_failed(blocks.get_error());
    co_return get_status();
  }
  pb::DeviceSuperblock unstamped_superblock = superblock_;
  unstamped_superblock.clear_site_id();
  CO_ASSIGN_OR_RETURN(const Buffer expected, encode_superblock(superblock_));
  CO_ASSIGN_OR_RETURN(const Buffer unstamped, encode_superblock(unstamped_superblock));
  // A damaged copy is rewritten first, so that a torn write always leaves an intact one.
  std::vector<std::uint64_t> outdated_offsets;
  std::uint64_t damaged_count = 0;
  for (std::uint64_t offset = 0; offset < kSuperblockCopyCount * kBlockSize; offset += kBlockSize) {
    const std::string_view block = blocks->bytes.as_string_view().substr(offset, kBlockSize);
    if (block == expected.as_string_view()) continue;
    const bool is_damaged = block != unstamped.as_string_view();
    outdated_offsets.insert(is_damaged ? outdated_offsets.begin() : outdated_offsets.end(), offset);
    damaged_count += is_damaged ? 1 : 0;
  }
  if (damaged_count == kSuperblockCopyCount) {
    device_->mark_failed({ErrorCode::kIoError, "the superblock was overwritten or is unreadable"});
  } else if (const Semaphore::Permit permit = superblock_mutex_.try_acquire_permit()) {
    if (damaged_count > 0) log_warning("device {}: rewriting a damaged copy of the superblock", get_device_id());
    for (const std::uint64_t offset : outdated_offsets) {
      const Status status = co_await device_->write_blocks(offset, {expected});
      if (!status.is_ok() || !(co_await commit_writes()).is_ok()) break;
    }
  }
  co_return get_status();
}

Task<void> Volume::check_backing_space() {
  if (std::exchange(was_backing_full_, is_backing_full()) != is_backing_full()) {
    log_warning("device {}: its file system {}", get_device_id(),
                was_backing_full_ ? "is full, so it accepts no data" : "has space again");
  }
  if (was_backing_full_) co_return;
  co_await backing_reserve_.restore_space();
  if (!commit_status_.is_ok()) std::ignore = co_await commit_writes();
}

Task<void> Volume::scrub_journal() {
  Semaphore::Permit permit = co_await journal_mutex_.acquire_permit();
  const Result<bool> is_intact = co_await journal_.verify_blocks();
  permit.reset();
  if ((is_intact.is_ok() && *is_intact) || !(co_await check_health()).is_ok()) co_return;
  log_warning("device {}: rewriting its damaged journal", get_device_id());
  needs_snapshot_ = true;
  std::ignore = co_await commit_writes();
}

}  // namespace paldera
