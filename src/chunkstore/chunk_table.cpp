#include "chunkstore/chunk_table.h"

#include <tuple>

#include "base/log.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxChangeBatchSize = 4096;
// Bounds the time for which attaching or detaching a full device occupies the event loop.
constexpr std::size_t kChunksPerYield = 1024;
// The replica site never reads purged files, so a chunk stops counting as unreplicated when the cache has turned over
// this often.
constexpr std::uint64_t kMaxUnreplicatedTurnovers = 32;

bool is_intact(const CopyPointer& copy) { return copy && !copy->get_metadata().is_damaged; }
bool is_sealed(const CopyPointer& copy) { return copy && copy->get_metadata().is_sealed; }

auto get_copy_rank(const CopyPointer& copy) {
  return std::tuple(copy->get_volume().get_status().is_ok(), is_intact(copy), is_sealed(copy),
                    copy->get_metadata().length);
}

void delete_copy(CopyPointer& copy) {
  if (copy) copy->get_volume().record_deletion(copy->get_metadata());
  copy.reset();
}

CopyPointer& get_copy_slot(Chunk& chunk, const Volume& volume) {
  return volume.is_flash() ? chunk.flash_copy : chunk.disk_copy;
}

std::optional<ChunkId> choose_evicted_chunk(const Volume::Usage& usage) {
  if (usage.unreplicated_chunks.empty()) {
    return usage.cached_chunks.empty() ? std::nullopt : std::optional(usage.cached_chunks.begin()->second);
  }
  const auto [unreplicated_serial, unreplicated_id] = *usage.unreplicated_chunks.begin();
  if (usage.cached_chunks.empty()) return unreplicated_id;
  const auto [cached_serial, cached_id] = *usage.cached_chunks.begin();
  const std::uint64_t chunk_count = usage.cached_chunks.size() + usage.unreplicated_chunks.size();
  return unreplicated_serial + kMaxUnreplicatedTurnovers * chunk_count < cached_serial ? unreplicated_id : cached_id;
}

}  // namespace

Error make_missing_chunk_error(ChunkId chunk_id) {
  return make_error(ErrorCode::kNotFound, "chunk {} does not exist", chunk_id);
}

const CopyPointer& Chunk::get_primary_copy() const {
  if (is_intact(disk_copy)) return disk_copy;
  return is_intact(flash_copy) || !disk_copy ? flash_copy : disk_copy;
}

bool Chunk::needs_drain() const {
  if (is_log_segment(description.chunk_id.segment_id) || !is_sealed(flash_copy) || is_intact(disk_copy)) return false;
  if (is_intact(flash_copy)) return true;
  // A segment beyond repair would otherwise stay on flash, and a writer can cause that with rows that it invents.
  return !has_unreadable_range && (!disk_copy || disk_copy->get_metadata().length <= flash_copy->get_metadata().length);
}

Chunk* ChunkTable::find_chunk(ChunkId chunk_id) {
  const auto found = chunks_.find(chunk_id);
  return found == chunks_.end() ? nullptr : &found->second;
}

Chunk& ChunkTable::create_chunk(CopyPointer copy) {
  const ChunkId chunk_id = copy->get_metadata().chunk_id;
  Chunk& chunk = chunks_[chunk_id];
  chunk.description.chunk_id = chunk_id;
  chunk.is_open = chunk.is_continuous = true;
  CopyPointer& slot = get_copy_slot(chunk, copy->get_volume());
  slot = std::move(copy);
  refresh_chunk(chunk);
  return chunk;
}

void ChunkTable::add_copy(const CopyPointer& copy) {
  const ChunkId chunk_id = copy->get_metadata().chunk_id;
  Chunk& chunk = chunks_[chunk_id];
  chunk.description.chunk_id = chunk_id;
  CopyPointer& slot = get_copy_slot(chunk, copy->get_volume());
  CopyPointer worse_copy = copy;
  if (!slot || get_copy_rank(copy) > get_copy_rank(slot)) {
    std::swap(slot, worse_copy);
    chunk.is_continuous = false;
    chunk.is_open = false;
  }
  refresh_chunk(chunk);
  delete_copy(worse_copy);
}

void ChunkTable::replace_disk_copy(Chunk& chunk, CopyPointer copy) {
  delete_copy(chunk.disk_copy);
  chunk.disk_copy = std::move(copy);
  refresh_chunk(chunk);
}

void ChunkTable::delete_flash_copy(Chunk& chunk) {
  delete_copy(chunk.flash_copy);
  refresh_chunk(chunk);
}

Task<void> ChunkTable::add_copies(const std::vector<CopyPointer>& copies) {
  for (std::size_t count = 0; const CopyPointer& copy : copies) {
    add_copy(copy);
    if (++count % kChunksPerYield == 0) co_await yield_execution();
  }
}

Task<void> ChunkTable::detach_volume(const Volume& volume) {
  std::vector<ChunkId> chunk_ids;
  for (const auto& [nonce, metadata] : volume.get_copies()) chunk_ids.push_back(metadata->chunk_id);
  for (std::size_t count = 0; const ChunkId chunk_id : chunk_ids) {
    if (++count % kChunksPerYield == 0) co_await yield_execution();
    Chunk* chunk = find_chunk(chunk_id);
    if (chunk == nullptr) continue;
    CopyPointer& slot = get_copy_slot(*chunk, volume);
    if (!slot || &slot->get_volume() != &volume) continue;
    slot.reset();
    chunk->is_open = chunk->is_continuous = false;
    refresh_chunk(*chunk);
  }
}

void ChunkTable::delete_chunk(ChunkId chunk_id) {
  auto node = chunks_.extract(chunk_id);
  if (!node) return;
  Chunk& chunk = node.mapped();
  withdraw_contribution(chunk);
  changed_chunks_.erase(chunk_id);
  for (CopyPointer* copy : {&chunk.flash_copy, &chunk.disk_copy, &chunk.uncommitted_copy}) delete_copy(*copy);
}

bool ChunkTable::evict_chunk(Volume& volume) {
  const std::optional<ChunkId> chunk_id = choose_evicted_chunk(volume.get_usage());
  if (!chunk_id) return false;
  Chunk& chunk = chunks_.at(*chunk_id);
  // The flash copy is the only one left if the disk has failed and is not detached yet.
  if (chunk.disk_copy->get_volume().get_status().is_ok()) {
    delete_copy(chunk.flash_copy);
  } else {
    chunk.disk_copy.reset();
  }
  refresh_chunk(chunk);
  return true;
}

void ChunkTable::record_replication_read(ChunkId chunk_id, std::uint64_t end_offset) {
  Chunk* chunk = find_chunk(chunk_id);
  if (chunk == nullptr || !chunk->replicated_length || *chunk->replicated_length >= end_offset) return;
  chunk->replicated_length = end_offset;
  if (chunk->contribution.cache_volume != nullptr) refresh_chunk(*chunk);
}

void ChunkTable::withdraw_contribution(Chunk& chunk) {
  const Chunk::Contribution contribution = std::exchange(chunk.contribution, {});
  undrained_bytes_ -= contribution.undrained_bytes;
  open_bytes_ -= contribution.open_bytes;
  undrained_count_ -= contribution.is_undrained ? 1 : 0;
  if (contribution.open_volume != nullptr) {
    --contribution.open_volume->get_usage().open_chunk_count;
    if (!is_log_segment(chunk.description.chunk_id.segment_id)) --open_count_;
  }
  if (contribution.cache_volume != nullptr) {
    contribution.cache_volume->get_usage().cached_bytes -= contribution.cached_bytes;
    contribution.cache_volume->get_usage().cached_chunks.erase(chunk.queue_serial);
    contribution.cache_volume->get_usage().unreplicated_chunks.erase(chunk.queue_serial);
  }
  drain_queue_.erase(chunk.queue_serial);
}

void ChunkTable::add_contribution(Chunk& chunk) {
  const ChunkId chunk_id = chunk.description.chunk_id;
  Chunk::Contribution& contribution = chunk.contribution;
  if (chunk.is_open) {
    contribution.open_volume = &chunk.get_primary_copy()->get_volume();
    ++contribution.open_volume->get_usage().open_chunk_count;
    if (!is_log_segment(chunk_id.segment_id)) ++open_count_;
  }
  if (is_log_segment(chunk_id.segment_id) || !(is_intact(chunk.flash_copy) || chunk.needs_drain())) return;
  if (is_sealed(chunk.flash_copy) && chunk.queue_serial == 0) chunk.queue_serial = next_queue_serial_++;
  if (is_intact(chunk.disk_copy)) {
    contribution.cache_volume = &chunk.flash_copy->get_volume();
    contribution.cached_bytes = chunk.flash_copy->get_allocated_bytes();
    Volume::Usage& usage = contribution.cache_volume->get_usage();
    usage.cached_bytes += contribution.cached_bytes;
    const std::uint64_t length = chunk.disk_copy->get_metadata().length;
    const bool is_unreplicated = chunk.replicated_length.value_or(length) < length;
    (is_unreplicated ? usage.unreplicated_chunks : usage.cached_chunks)[chunk.queue_serial] = chunk_id;
    return;
  }
  contribution.is_undrained = true;
  contribution.undrained_bytes =
      chunk.is_open ? chunk.flash_copy->get_appended_length() : chunk.flash_copy->get_metadata().length;
  undrained_bytes_ += contribution.undrained_bytes;
  ++undrained_count_;
  if (!is_sealed(chunk.flash_copy)) contribution.open_bytes = chunk.flash_copy->get_allocated_bytes();
  open_bytes_ += contribution.open_bytes;
  if (chunk.needs_drain() && !chunk.is_draining) {
    drain_queue_[chunk.queue_serial] = chunk_id;
    drain_condition_.notify_all();
  }
}

void ChunkTable::update_description(Chunk& chunk) {
  const LocalChunk previous = chunk.description;
  LocalChunk& current = chunk.description;
  const CopyPointer& copy = chunk.get_primary_copy();
  current.accepts_appends = chunk.is_open;
  current.is_damaged = !is_intact(copy);
  if (copy) {
    current.device_id = copy->get_volume().get_device_id();
    current.tier = copy->get_volume().is_flash() ? pb::TIER_FLASH : pb::TIER_CAPACITY;
    current.length = copy->get_metadata().length;
    current.is_sealed = copy->get_metadata().is_sealed;
  }
  if (current.device_id != previous.device_id || current.is_damaged != previous.is_damaged ||
      (previous.accepts_appends && !current.accepts_appends && !current.is_sealed)) {
    report_change(current.chunk_id);
  }
}

void ChunkTable::refresh_chunk(Chunk& chunk) {
  withdraw_contribution(chunk);
  if (chunk.flash_copy && chunk.disk_copy) {
    if (!is_sealed(chunk.disk_copy)) {
      delete_copy(chunk.disk_copy);
    } else if (is_intact(chunk.disk_copy) && !(is_intact(chunk.flash_copy) && is_sealed(chunk.flash_copy))) {
      delete_copy(chunk.flash_copy);
    }
  }
  if (!is_intact(chunk.get_primary_copy())) chunk.is_open = false;
  add_contribution(chunk);
  update_description(chunk);
}

void ChunkTable::refresh_chunk(ChunkId chunk_id) {
  if (Chunk* chunk = find_chunk(chunk_id)) refresh_chunk(*chunk);
}

void ChunkTable::report_change(ChunkId chunk_id) {
  if (is_log_segment(chunk_id.segment_id)) return;
  changed_chunks_.insert(chunk_id);
  chunk_changed_.notify_all();
}

Task<std::vector<ChunkId>> ChunkTable::take_changed_chunks() {
  while (changed_chunks_.empty()) co_await chunk_changed_.wait();
  std::vector<ChunkId> chunk_ids;
  while (!changed_chunks_.empty() && chunk_ids.size() < kMaxChangeBatchSize) {
    chunk_ids.push_back(changed_chunks_.extract(changed_chunks_.begin()).value());
  }
  co_return chunk_ids;
}

Task<Result<ChunkData>> ChunkTable::read_copy(CopyPointer copy, std::uint64_t offset, std::uint64_t length,
                                              ReadOptions options) {
  Result<ChunkData> data = co_await copy->read_data(offset, length, options);
  if (data.is_ok() || data.has_error(ErrorCode::kUnavailable) || !is_intact(copy)) co_return data;
  // If the whole device has failed, the copy may be intact when the device returns.
  if ((co_await copy->get_volume().check_health()).is_ok() && is_intact(copy)) {
    log_warning("reading chunk {} failed: {}", copy->get_metadata().chunk_id, data.get_error().message);
    copy->mark_damaged();
    refresh_chunk(copy->get_metadata().chunk_id);
    std::ignore = co_await copy->get_volume().commit_writes();
  }
  co_return data;
}

Task<Result<ChunkData>> ChunkTable::read_chunk(ChunkId chunk_id, std::uint64_t offset, std::uint64_t length,
                                               ReadOptions options, pb::Tier* tier) {
  const Chunk* chunk = find_chunk(chunk_id);
  if (chunk == nullptr) co_return make_missing_chunk_error(chunk_id);
  std::array copies{chunk->flash_copy, chunk->disk_copy};
  if (!copies[0] && !copies[1]) {
    co_return make_error(ErrorCode::kIoError, "chunk {} was lost with device {}", chunk_id,
                         chunk->description.device_id);
  }
  if (copies[0] && copies[0]->get_volume().is_slow()) std::swap(copies[0], copies[1]);
  const std::uint64_t durable_length = chunk->get_primary_copy()->get_metadata().length;
  std::optional<Error> error;
  for (const CopyPointer& copy : copies) {
    if (!copy || offset > copy->get_metadata().length || length > copy->get_metadata().length - offset) continue;
    if (tier != nullptr) *tier = copy->get_volume().is_flash() ? pb::TIER_FLASH : pb::TIER_CAPACITY;
    if (length == 0) co_return ChunkData{};
    Result<ChunkData> data = co_await read_copy(copy, offset, length, options);
    if (data.is_ok()) co_return data;
    error = data.get_error();
  }
  if (error) co_return *error;
  co_return make_error(ErrorCode::kDataLoss, "chunk {} has {} bytes; the read has offset={} length={}", chunk_id,
                       durable_length, offset, length);
}

}  // namespace paldera
