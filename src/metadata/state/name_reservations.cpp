#include "metadata/state/name_reservations.h"

#include <google/protobuf/wrappers.pb.h>

#include "base/format_version.h"
#include "base/path.h"
#include "metadata/state/limits.h"

namespace paldera::metadata {
namespace {

std::string_view get_first_missing_path(std::string_view path, const PathLocation& location) {
  return get_path_prefix(path, get_path_depth(path) - location.missing_directory_count);
}

std::string make_name_key(Table table, const DatasetReader& names, std::string_view path,
                          const PathLocation& location) {
  return make_key(table, names.get_id(), location.directory_id, get_base_name(get_first_missing_path(path, location)));
}

Status check_name_owner(const ShardUpdate& update, Table table, const DatasetReader& names, std::string_view path,
                        const PathLocation& location, std::uint64_t draft_id) {
  const auto owner =
      read_record<google::protobuf::UInt64Value>(update.get_store(), make_name_key(table, names, path, location));
  if (!owner || owner->value() == draft_id) return {};
  return make_error(ErrorCode::kConflict,
                    "'{}' is reserved for a file that another client is writing; if that client has failed, its lease "
                    "ends within {} s",
                    get_first_missing_path(path, location), to_seconds(kDraftLease));
}

}  // namespace

Status check_name_reservation(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                              const PathLocation& location, std::uint64_t draft_id) {
  if (update.get_format_version() < 4) return {};
  return check_name_owner(update, Table::kReservedName, names, path, location, draft_id);
}

Status check_name_claim(const ShardUpdate& update, const DatasetReader& names, std::string_view path,
                        const PathLocation& location, std::uint64_t draft_id) {
  if (!has_sealed_drafts(update.get_format_version())) return {};
  return check_name_owner(update, Table::kClaimedName, names, path, location, draft_id);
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

void reserve_name(ShardUpdate& update, Table table, const DatasetReader& names, std::string_view path,
                  const PathLocation& location, std::uint64_t draft_id, pb::DraftRecord& draft) {
  // Only before format 5. Other files may need the same missing directory.
  if (location.missing_directory_count > 0) return;
  draft.set_reserved_name_key(make_name_key(table, names, path, location));
  google::protobuf::UInt64Value owner;
  owner.set_value(draft_id);
  update.put_record(draft.reserved_name_key(), owner);
}

void release_name(ShardUpdate& update, const pb::DraftRecord& draft) {
  if (!draft.reserved_name_key().empty()) update.erase_key(draft.reserved_name_key());
}

std::string make_reservation_key(const DatasetReader& names, std::string_view path, const PathLocation& location) {
  return make_name_key(Table::kReservedName, names, path, location);
}

std::optional<std::string> find_reserved_path(const DatasetReader& names, const pb::DraftRecord& draft) {
  const std::string prefix = make_key(Table::kReservedName, names.get_id());
  if (!draft.reserved_name_key().starts_with(prefix)) return std::nullopt;
  std::string_view key = std::string_view(draft.reserved_name_key()).substr(prefix.size());
  const std::uint64_t directory_id = take_key_integer(key);
  if (directory_id == kRootDirectoryId) return join_path(names.get_path(), key);
  const Result<pb::Entry> directory = names.locate_directory(directory_id);
  return directory.is_ok() ? std::optional(join_path(directory->path(), key)) : std::nullopt;
}

}  // namespace paldera::metadata
