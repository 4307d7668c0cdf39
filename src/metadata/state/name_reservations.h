#pragma once

#include "metadata/state/dataset_reader.h"
#include "metadata/state/shard_update.h"

// In format 4 a draft can reserve its name, so that no other client binds it before the draft's publication. The
// reservation belongs to the directory, whatever path that has, and ends with the draft. In format 7 a draft can
// claim its name instead, which excludes only the claims and reservations of other drafts.
namespace paldera::metadata {

// kConflict if a draft other than `draft_id` has reserved the first missing component of `path`.
Status check_name_reservation(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                              const PathLocation& location, std::uint64_t draft_id);
// In format 5, kNotEmpty if a draft has reserved a name in the directory `path`.
Status check_no_reserved_names(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                               std::uint64_t directory_id);
// kConflict if a draft other than `draft_id` has claimed the first missing component of `path`.
Status check_name_claim(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                        const PathLocation& location, std::uint64_t draft_id);
// `table` is kReservedName or kClaimedName. `draft` has no reservation, and the caller stores it.
void reserve_name(ShardUpdate& update, Table table, const DatasetReader& names, std::string_view path,
                  const PathLocation& location, std::uint64_t draft_id, pb::DraftRecord& draft);
void release_name(ShardUpdate& update, const pb::DraftRecord& draft);
// The DraftRecord.reserved_name_key of a draft that has reserved the first missing component of `path`.
std::string make_reservation_key(const DatasetReader& names, std::string_view path, const PathLocation& location);
// The present path of the name that `draft` has reserved in the dataset of `names`, if any.
std::optional<std::string> find_reserved_path(const DatasetReader& names, const pb::DraftRecord& draft);

}  // namespace paldera::metadata
