#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "io/key_value_store.h"

// The key space of a shard: one table byte, then integers in an order-preserving encoding and at most one byte string.
namespace paldera::metadata {

enum class Table : char {
  kShard = 'C',             // -> ShardRecord
  kBeamline = 'B',          // name -> BeamlineUsage
  kDataset = 'D',           // path -> DatasetRecord
  kBacklog = 'L',           // dataset path, if it has unacknowledged events
  kPendingRemoval = 'P',    // dataset path, if its parent's entry is still to be removed
  kEntry = 'N',             // dataset id or tree id, directory id, sort key -> EntryRecord
  kOldEntry = 'H',          // dataset id, directory id, sort key, NUL, end sequence -> EntryRecord
  kEvent = 'E',             // dataset id, sequence -> EventRecord
  kVacatedName = 'V',       // dataset id, path -> VacatedName
  kDeferredRelease = 'W',   // dataset id, sequence -> DeferredRelease
  kDeferringDataset = 'R',  // dataset path, if it has deferred releases
  kDeletedFile = 'Z',       // dataset id, path, NUL, inverted deletion sequence -> FileReference
  kRemovedDirectory = 'd',  // dataset id, path -> Attributes, with only the mode and the owner
  kUnlistedFile = 'm',      // dataset id, file id, if the file is missing and not in Dataset.missing_file_ids
  kRetention = 'U',         // shard clock at the deletion, dataset id, file id -> FileReference
  kDraft = 'A',             // draft id -> DraftRecord
  kReservedName = 'n',      // dataset id, directory id, name -> UInt64Value, the id of the reserving draft
  kClaimedName = 'c',       // The same for a claim
  kExtent = 'X',            // list id, end offset -> Extent
  kListOwner = 'F',         // list id -> FileReference
  kDiscardedList = 'G',     // serial -> DiscardedList
  kSegment = 'S',           // segment id -> SegmentRecord
  kSegmentExtent = 'I',     // segment id, list id or 0, file id or 0, end offset
  kServerSegment = 'Y',     // server id, segment id
  kDamagedSegment = 'M',    // segment id
  kOpenSegment = 'O',       // segment id
  kDeadSegment = 'K',       // segment id, if it is sealed and has no extent
  kSparseSegment = 's',     // live percentage, segment id, if it is sealed, has extents and is partly dead
  kRemovedDataset = 'r',    // dataset path, if it is removed and its last event is not a trimmed one
  kRetiredDataset = 'g',    // dataset id before a trim, or former tree id -> the last of its keys that was erased
  kRemovedSegments = 'k',   // last serial number -> SegmentRange
  kReportSerial = 'J',      // server id -> ReportChunks.Response
  kRequest = 'Q',           // client id xor key id, request serial / 16 -> RequestGroup
  kExpiry = 'T',            // shard clock, serial -> ExpiryRecord
  kStagedNode = 'i',        // staged id -> StagedNode
  kStagedContent = 'x',     // size, checksum, staged id, for each MoveKey of an indexed node
  kFirstIndexedNode = 'j',  // -> UInt64Value, the lowest staged id that kStagedContent covers
  kOldStagedVersion = 'v',  // staged id, version -> OldStagedVersion
  kOpenStagedFile = 'w',    // tree id, staged id, if the file has a writer and a name
  kRetirement = 'o',        // shard clock, staged id, version or 0 for the node
  kStagingAge = 't',        // Staging.oldest_unix_ns, dataset path, if it has staged files
  kFinishingDataset = 'f',  // dataset path, if it is staging and has a final state
};

inline constexpr std::string_view kKeyTerminator{"\0", 1};

// A byte count followed by that many big-endian bytes.
void append_key_part(std::string& key, std::uint64_t value);
inline void append_key_part(std::string& key, std::string_view bytes) { key.append(bytes); }
// Removes an integer from the front of `key`.
std::uint64_t take_key_integer(std::string_view& key);

template <typename... Parts>
std::string make_key(Table table, const Parts&... parts) {
  std::string key(1, static_cast<char>(table));
  (append_key_part(key, parts), ...);
  return key;
}

// The smallest key after all keys that start with `prefix`.
std::string get_prefix_end(std::string_view prefix);
// The smallest key after `key`.
inline std::string get_key_successor(std::string_view key) { return std::string(key).append(kKeyTerminator); }

// Visits the keys that start with `prefix`, from `begin` on, and passes them without the prefix.
void scan_prefix(const KeyValueReader& store, std::string_view prefix, std::string_view begin,
                 const KeyValueVisitor& visitor);
bool has_key_with_prefix(const KeyValueReader& store, std::string_view prefix);

// Parses a command, or what a command has stored or returned. Leaders of formats 1 and 2 committed the unknown fields
// of requests, whose nesting can exceed the default limit of Protocol Buffers once they are embedded.
bool merge_stored_message(std::string_view bytes, google::protobuf::MessageLite& message);

// The store verifies checksums, so a value that it returns is one that was written.
template <typename Record>
Record parse_record(std::string_view value) {
  Record record;
  CHECK(merge_stored_message(value, record));
  return record;
}

template <typename Record>
std::optional<Record> read_record(const KeyValueReader& store, std::string_view key) {
  const std::optional<std::string> value = store.get_value(key);
  if (!value) return std::nullopt;
  return parse_record<Record>(*value);
}

}  // namespace paldera::metadata
