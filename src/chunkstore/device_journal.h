#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "chunkstore/copy_metadata.h"
#include "io/device.h"
#include "io/random.h"
#include "proto/chunkstore.pb.h"

namespace paldera {

// Every record names its copy completely, so the loss of one journal block does not affect the others.
struct JournalRecord {
  enum Type : std::uint32_t { kState = 1, kExtent = 2, kDeletion = 3 };
  enum Flag : std::uint32_t { kIsSealed = 1, kIsDamaged = 2 };

  static JournalRecord make_state(const CopyMetadata& copy);
  static JournalRecord make_extent(const CopyMetadata& copy, Extent extent);
  static JournalRecord make_deletion(const CopyMetadata& copy);

  ChunkId chunk_id;
  std::uint64_t nonce;
  Type type;
  std::uint32_t flags_or_first_index;
  std::uint64_t length_or_first_unit;
  std::uint64_t stored_size_or_unit_count;
};

// Returns the copies that `records` describe, the most recently changed first.
std::vector<CopyMetadata> replay_journal_records(std::span<const JournalRecord> records);

// The inventory of a device: a snapshot followed by changes, in one of two regions. No block is rewritten while its
// region is current. One operation may be in progress at a time.
class DeviceJournal {
 public:
  DeviceJournal(Device& device, const pb::DeviceSuperblock& superblock, Random& random)
      : device_(device), superblock_(superblock), random_(random) {}

  // Skips damaged and unreadable blocks. write_snapshot() must precede the first append_records() after it.
  Task<Result<std::vector<JournalRecord>>> load_records();
  // Durably replaces the journal, and rewrites the blocks that were unreadable. After a failure of this function or of
  // append_records(), it must succeed before the next append_records().
  Task<Status> write_snapshot(std::vector<JournalRecord> records);
  // False if the region is full, or if the changes have become large compared to the snapshot.
  bool can_append(std::size_t record_count) const;
  // The records are durable after the next sync of the device.
  Task<Status> append_records(std::vector<JournalRecord> records);
  // Whether the headers and all blocks read back as they were written.
  Task<Result<bool>> verify_blocks();

 private:
  struct Header {
    std::uint64_t checksum = 0;
    std::uint64_t epoch = 0;  // Odd epochs use region 1.
    std::uint64_t nonce = 0;
    std::uint64_t snapshot_block_count = 0;
  };

  // Returns zeros for unreadable blocks, and adds them to unreadable_offsets_.
  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size);
  std::size_t count_unreadable_blocks(std::uint64_t offset, std::uint64_t block_count) const;
  Task<Result<std::vector<Header>>> read_headers();
  Task<Status> write_header();
  Task<Status> rewrite_unreadable_blocks();
  // Appends the records of the intact blocks in a window to `records`, and returns the number of these blocks.
  Task<Result<std::uint64_t>> read_window(std::uint64_t first_index, std::vector<JournalRecord>& records);
  std::uint64_t get_block_offset(std::uint64_t block_index) const;

  Device& device_;
  const pb::DeviceSuperblock& superblock_;
  Random& random_;
  Header header_;
  bool is_header_pending_ = false;  // The device may hold header_ or its predecessor.
  std::uint64_t block_count_ = 0;
  std::set<std::uint64_t> unreadable_offsets_;
};

}  // namespace paldera
