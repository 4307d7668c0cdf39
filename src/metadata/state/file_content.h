#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "metadata/state/shard_update.h"

// The extents of files and drafts, and their references to segments.
namespace paldera::metadata {

using ExtentList = google::protobuf::RepeatedPtrField<pb::Extent>;
// Returns false to end the scan.
using ExtentVisitor = std::function<bool(pb::Extent)>;

inline std::uint64_t get_extent_end(const pb::Extent& extent) { return extent.file_offset() + extent.length(); }

// Visit, in order, the extents that end after `offset`.
void scan_extent_list(const KeyValueReader& store, std::uint64_t list_id, std::uint64_t offset,
                      const ExtentVisitor& visitor);
void scan_file_content(const KeyValueReader& store, const pb::FileContent& content, std::uint64_t offset,
                       const ExtentVisitor& visitor);
pb::FileContent get_draft_content(const pb::DraftRecord& draft);
// The bytes of a file that have extents. It is an upper bound if the file got its holes before format 3.
std::uint64_t count_stored_bytes(const pb::FileContent& content);
// The count of hole bytes after the size has grown by `size_change` and the extents by `extent_change`.
std::uint64_t update_hole_bytes(std::uint64_t hole_bytes, std::int64_t size_change, std::int64_t extent_change);
std::int64_t sum_extent_lengths(const std::map<std::uint64_t, pb::Extent>& extents);

// True if no writer can commit `extent` into `segment` any more.
bool is_sealed_for_extent(const pb::Segment& segment, const pb::Extent& extent, std::uint32_t format_version);
// Checks that the caller may commit the extents (I2). With kSealed, `result` names the segments concerned.
// With `client_id`, the extents must lie in what that client was assigned, so that a draft gives access to no other
// rows.
Status check_extent_segments(ShardUpdate& update, std::string_view dataset_path, const ExtentList& extents,
                             pb::MutationResult& result, std::optional<std::uint64_t> client_id = std::nullopt);

// The stored extents that `write` replaces or truncates. `is_complete` is false if a truncation exceeds one step.
struct ExtentRemovals {
  std::map<std::uint64_t, pb::Extent> replaced;  // By file offset.
  std::map<std::uint64_t, pb::Extent> truncated;
  bool is_complete = true;
};
// Fails if the result would have overlapping extents or one that crosses the size.
Result<ExtentRemovals> plan_extent_removals(const KeyValueReader& store, const pb::DraftRecord& draft,
                                            const pb::WriteFile& write);

// Count an extent or a reservation of `length` bytes in each chunk of the segment.
void add_segment_use(ShardUpdate& update, std::uint64_t segment_id, std::uint64_t length, std::uint64_t end_offset);
void remove_segment_use(ShardUpdate& update, std::uint64_t segment_id, std::uint64_t length);
void add_list_extent(ShardUpdate& update, std::uint64_t list_id, const pb::Extent& extent);
void remove_list_extent(ShardUpdate& update, std::uint64_t list_id, const pb::Extent& extent);
// Returns the content of a file of `size` bytes whose only part is a new list with `extents`.
pb::FileContent copy_extents_to_list(ShardUpdate& update, const ExtentList& extents, std::uint64_t size);
// Nothing unless the owner has an extent with this end offset in this segment.
std::optional<pb::Extent> find_extent(const KeyValueReader& store, std::uint64_t dataset_id,
                                      const pb::ExtentReference& reference);
// `extent` must have the file offset and length of the one that it replaces.
void replace_extent(ShardUpdate& update, std::uint64_t dataset_id, const pb::ExtentReference& reference,
                    const pb::Extent& extent);
// Queues the list for collect_extent_list().
void discard_extent_list(ShardUpdate& update, std::uint64_t list_id);
// Removes one step's extents from the discarded list with this key.
void collect_extent_list(ShardUpdate& update, std::string_view key);

// Enters the file into the indexes of its segments.
void attach_file_content(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id);
// Lets the file `file_id` of another history attach and release `content` independently.
void share_extent_lists(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id);
// Releases the references of an attached content.
void release_file_content(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id);
// The key of an inline extent's reference has no dataset id, so a file of a discarded history can share it with the
// current file that has `file_id`. Call this after the release of the former.
void restore_shared_references(ShardUpdate& update, const pb::FileContent& released_content, std::uint64_t file_id);
pb::FileReference read_list_owners(const KeyValueReader& store, std::uint64_t list_id);
// Discards the list if it has no owner left.
void store_list_owners(ShardUpdate& update, std::uint64_t list_id, const pb::FileReference& owners);

// Undoes attach_file_content() for content that is attached again in the same command.
void release_inline_extents(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id);

}  // namespace paldera::metadata
