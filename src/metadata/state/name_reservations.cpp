#include "metadata/state/name_reservations.h"

#include <google/protobuf/wrappers.pb.h>

#include "base/path.h"
#include "metadata/state/limits.h"

namespace paldera::metadata {
namespace {

std::string_view get_first_missing_path(std::string_view path, const PathLocation& location) {
  return get_path_prefix(path, get_path_depth(path) - location.missing_directory_count);
}

std::string make_reservation_key(const DatasetReader& names, std::string_view path, const PathLocation& location) {
  return make_key(Table::kReservedName, names.get_id(), location.directory_id,
                  get_base_name(get_first_missing_path(path, location)));
}

}  // namespace

Status check_name_reservation(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                              const PathLocation& location, std::uint64_t draft_id) {
  if (update.get_format_version() < 4) return {};
  const auto owner =
      read_record<google::protobuf::UInt64Value>(update.get_store(), make_reservation_key(names, path, location));
  if (!owner || owner->value() == draft_id) return {};
  return make_error(ErrorCode::kConflict,
                    "'{}' is reserved for a file that another client is writing; if that client has failed, its lease "
                    "ends within {} s",
                    get_first_missing_path(path, location), to_seconds(kDraftLease));
}

Status check_no_reserved_names(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                               std::uint64_t directory_id) {
  if (update.get_format_version() < 5 ||
      !has_key_with_prefix(update.get_store(), make_key(Table::kReservedName, names.get_id(), directory_id))) {
    return {};
  }
  return make_error(
      ErrorCode::kNotEmpty,
      "directory '{}' has a file that another client is writing; if that client has failed, its lease ends within {} s",
      path, to_seconds(kDraftLease));
}

void reserve_name(ShardUpdate& update, const DatasetReader& names, std::string_view path, const PathLocation& location,
                  std::uint64_t draft_id, pb::DraftRecord& draft) {
  // Only before format 5. Other files may need the same missing directory.
  if (location.missing_directory_count > 0) return;
  draft.set_reserved_name_key(make_reservation_key(names, path, location));
  google::protobuf::UInt64Value owner;
  owner.set_value(draft_id);
  update.put_record(draft.reserved_name_key(), owner);
}

void release_name(ShardUpdate& update, const pb::DraftRecord& draft) {
  if (!draft.reserved_name_key().empty()) update.erase_key(draft.reserved_name_key());
}

}  // namespace paldera::metadata
