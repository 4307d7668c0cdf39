#include "chunkstore/device_journal.h"

#include <algorithm>
#include <ranges>

#include "chunkstore/device_format.h"
#include "chunkstore/salvaged_blocks.h"

namespace paldera {
namespace {

struct BlockHeader {
  Checksum checksum;
  std::uint64_t record_count;
};

static_assert(sizeof(JournalRecord) == 48);
constexpr std::size_t kRecordsPerBlock = (kBlockSize - sizeof(BlockHeader)) / sizeof(JournalRecord);
// Loading ends at the first window past the snapshot that has no intact block and no unreadable one.
constexpr std::uint64_t kWindowBlockCount = 32;
constexpr std::uint64_t kMinChangeBlockCount = 256;

JournalRecord make_record(const CopyMetadata& copy, JournalRecord::Type type, std::uint32_t first_field,
                          std::uint64_t second_field, std::uint64_t third_field) {
  return {copy.chunk_id, copy.nonce, type, first_field, second_field, third_field};
}

void apply_record(const JournalRecord& record, CopyMetadata& copy) {
  copy.chunk_id = record.chunk_id;
  copy.nonce = record.nonce;
  if (record.type == JournalRecord::kState) {
    copy.is_sealed = (record.flags_or_first_index & JournalRecord::kIsSealed) != 0;
    copy.is_damaged = (record.flags_or_first_index & JournalRecord::kIsDamaged) != 0;
    copy.length = record.length_or_first_unit;
    copy.stored_size = record.stored_size_or_unit_count;
  } else if (record.type == JournalRecord::kExtent && record.flags_or_first_index == copy.get_unit_count()) {
    copy.append_range({static_cast<std::uint32_t>(record.length_or_first_unit),
                       static_cast<std::uint32_t>(record.stored_size_or_unit_count)});
  }
}

}  // namespace

JournalRecord JournalRecord::make_state(const CopyMetadata& copy) {
  const std::uint32_t flags = (copy.is_sealed ? kIsSealed : 0U) | (copy.is_damaged ? kIsDamaged : 0U);
  return make_record(copy, kState, flags, copy.length, copy.stored_size);
}

JournalRecord JournalRecord::make_extent(const CopyMetadata& copy, Extent extent) {
  return make_record(copy, kExtent, extent.first_index, extent.range.first_unit, extent.range.unit_count);
}

JournalRecord JournalRecord::make_deletion(const CopyMetadata& copy) { return make_record(copy, kDeletion, 0, 0, 0); }

std::vector<CopyMetadata> replay_journal_records(std::span<const JournalRecord> records) {
  std::map<std::uint64_t, CopyMetadata> copies_by_nonce;
  for (const JournalRecord& record : records) {
    if (record.type == JournalRecord::kDeletion) {
      copies_by_nonce.erase(record.nonce);
    } else {
      apply_record(record, copies_by_nonce[record.nonce]);
    }
  }
  std::vector<CopyMetadata> copies;
  for (const JournalRecord& record : std::views::reverse(records)) {
    if (auto node = copies_by_nonce.extract(record.nonce)) copies.push_back(std::move(node.mapped()));
  }
  return copies;
}

std::uint64_t DeviceJournal::get_block_offset(std::uint64_t block_index) const {
  return get_journal_region_offset(superblock_, header_.epoch % 2) + block_index * kBlockSize;
}

Task<Result<Buffer>> DeviceJournal::read_blocks(std::uint64_t offset, std::size_t size) {
  CO_ASSIGN_OR_RETURN(const SalvagedBlocks blocks, co_await salvage_blocks(device_, offset, size));
  unreadable_offsets_.insert(blocks.unreadable_offsets.begin(), blocks.unreadable_offsets.end());
  co_return blocks.bytes;
}

std::size_t DeviceJournal::count_unreadable_blocks(std::uint64_t offset, std::uint64_t block_count) const {
  return std::distance(unreadable_offsets_.lower_bound(offset),
                       unreadable_offsets_.lower_bound(offset + block_count * kBlockSize));
}

Task<Result<std::vector<DeviceJournal::Header>>> DeviceJournal::read_headers() {
  CO_ASSIGN_OR_RETURN(const Buffer blocks,
                      co_await read_blocks(get_journal_header_offset(0), 2 * kJournalHeaderCopyCount * kBlockSize));
  std::vector<Header> headers;
  for (std::size_t position = 0; position < blocks.size(); position += kBlockSize) {
    if (has_valid_leading_checksum({blocks.data() + position, sizeof(Header)}, superblock_.device_id())) {
      headers.push_back(load_struct<Header>(blocks.data() + position));
    }
  }
  co_return headers;
}

Task<Result<std::uint64_t>> DeviceJournal::read_window(std::uint64_t first_index, std::vector<JournalRecord>& records) {
  const std::uint64_t count = std::min(kWindowBlockCount, superblock_.journal_block_count() - first_index);
  CO_ASSIGN_OR_RETURN(const Buffer blocks, co_await read_blocks(get_block_offset(first_index), count * kBlockSize));
  std::uint64_t intact_count = 0;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint8_t* block = blocks.data() + index * kBlockSize;
    const std::uint64_t record_count = load_struct<BlockHeader>(block).record_count;
    if (record_count == 0 || record_count > kRecordsPerBlock ||
        !has_valid_leading_checksum({block, kBlockSize}, derive_checksum_seed(header_.nonce, first_index + index))) {
      continue;
    }
    ++intact_count;
    for (std::uint64_t slot = 0; slot < record_count; ++slot) {
      records.push_back(load_struct<JournalRecord>(block + sizeof(BlockHeader) + slot * sizeof(JournalRecord)));
    }
  }
  co_return intact_count;
}

Task<Result<std::vector<JournalRecord>>> DeviceJournal::load_records() {
  CO_ASSIGN_OR_RETURN(const std::vector<Header> headers, co_await read_headers());
  for (const std::uint32_t region_index : {0, 1}) {
    if (count_unreadable_blocks(get_journal_header_offset(region_index), kJournalHeaderCopyCount) ==
        kJournalHeaderCopyCount) {
      co_return make_error(ErrorCode::kIoError, "both headers of journal region {} are unreadable", region_index);
    }
  }
  std::vector<JournalRecord> records;
  if (headers.empty()) co_return records;
  header_ = std::ranges::max(headers, {}, &Header::epoch);
  for (std::uint64_t index = 0; index < superblock_.journal_block_count(); index += kWindowBlockCount) {
    CO_ASSIGN_OR_RETURN(const std::uint64_t intact_count, co_await read_window(index, records));
    if (count_unreadable_blocks(get_block_offset(index), kWindowBlockCount) > 0) continue;
    if (intact_count == 0 && index >= header_.snapshot_block_count) break;
  }
  // After a crash of the process the loaded region may not be durable yet, and the other is about to be overwritten.
  CO_RETURN_IF_ERROR(co_await device_.sync_writes());
  co_return records;
}

Task<Status> DeviceJournal::write_snapshot(std::vector<JournalRecord> records) {
  // The region that is about to be overwritten must not be the current one on the device.
  if (is_header_pending_) CO_RETURN_IF_ERROR(co_await write_header());
  const Header previous_header = std::exchange(
      header_, {0, header_.epoch + 1, random_.generate_uint64(), divide_rounding_up(records.size(), kRecordsPerBlock)});
  block_count_ = 0;
  if (!records.empty()) {
    if (const Status status = co_await append_records(std::move(records)); !status.is_ok()) {
      header_ = previous_header;
      co_return status;
    }
    CO_RETURN_IF_ERROR(co_await device_.sync_writes());
  }
  CO_RETURN_IF_ERROR(co_await write_header());
  co_return co_await rewrite_unreadable_blocks();
}

// A drive remaps a sector when it is written. The blocks that the new snapshot uses have just been written.
Task<Status> DeviceJournal::rewrite_unreadable_blocks() {
  const std::uint64_t header_offset = get_journal_header_offset(header_.epoch % 2);
  for (const std::uint64_t offset : std::exchange(unreadable_offsets_, {})) {
    if (offset >= header_offset && offset < header_offset + kJournalHeaderCopyCount * kBlockSize) continue;
    if (offset >= get_block_offset(0) && offset < get_block_offset(block_count_)) continue;
    CO_RETURN_IF_ERROR(co_await device_.write_blocks(offset, {Buffer::allocate_zeroed(kBlockSize)}));
  }
  co_return Status{};
}

Task<Status> DeviceJournal::write_header() {
  is_header_pending_ = true;
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  store_struct(block.data(), header_);
  store_leading_checksum({block.data(), sizeof(Header)}, superblock_.device_id());
  CO_RETURN_IF_ERROR(co_await device_.write_blocks(get_journal_header_offset(header_.epoch % 2),
                                                   BufferList(kJournalHeaderCopyCount, block)));
  CO_RETURN_IF_ERROR(co_await device_.sync_writes());
  is_header_pending_ = false;
  co_return Status{};
}

bool DeviceJournal::can_append(std::size_t record_count) const {
  const std::uint64_t max_block_count = std::min<std::uint64_t>(
      superblock_.journal_block_count(), 4 * header_.snapshot_block_count + kMinChangeBlockCount);
  return block_count_ + divide_rounding_up(record_count, kRecordsPerBlock) <= max_block_count;
}

Task<Status> DeviceJournal::append_records(std::vector<JournalRecord> records) {
  const std::uint64_t first_index = block_count_;
  const Buffer blocks = Buffer::allocate_zeroed(divide_rounding_up(records.size(), kRecordsPerBlock) * kBlockSize);
  std::uint8_t* block = blocks.data();
  for (std::size_t first = 0; first < records.size(); first += kRecordsPerBlock, block += kBlockSize) {
    const std::size_t record_count = std::min(kRecordsPerBlock, records.size() - first);
    store_struct(block, BlockHeader{0, record_count});
    std::memcpy(block + sizeof(BlockHeader), &records[first], record_count * sizeof(JournalRecord));
    store_leading_checksum({block, kBlockSize}, derive_checksum_seed(header_.nonce, block_count_++));
  }
  if (block_count_ > superblock_.journal_block_count()) {
    co_return make_error(ErrorCode::kIoError, "record_count={} exceeds the journal region", records.size());
  }
  co_return co_await device_.write_blocks(get_block_offset(first_index), {blocks});
}

Task<Result<bool>> DeviceJournal::verify_blocks() {
  CO_ASSIGN_OR_RETURN(const std::vector<Header> headers, co_await read_headers());
  std::uint64_t intact_count = std::ranges::count(headers, header_.nonce, &Header::nonce);
  for (std::uint64_t index = 0; index < block_count_; index += kWindowBlockCount) {
    std::vector<JournalRecord> records;
    CO_ASSIGN_OR_RETURN(const std::uint64_t window_count, co_await read_window(index, records));
    intact_count += window_count;
  }
  co_return unreadable_offsets_.empty() && intact_count == kJournalHeaderCopyCount + block_count_;
}

}  // namespace paldera
