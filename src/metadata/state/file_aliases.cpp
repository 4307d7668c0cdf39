#include "metadata/state/file_aliases.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/staged_reader.h"

namespace paldera::metadata {
namespace {

void update_alias_paths(pb::EntryRecord& record, const pb::Mutation::RecordAlias& request) {
  auto& alias_paths = *record.mutable_alias_paths();
  if (const auto known = std::ranges::find(alias_paths, request.alias_path()); known != alias_paths.end()) {
    alias_paths.erase(known);
  }
  if (request.removes_alias()) return;
  if (alias_paths.size() == kMaxAliasCount) alias_paths.erase(alias_paths.begin());
  *alias_paths.Add() = request.alias_path();
}

void update_deletion_guard(pb::EntryRecord& record, const pb::Mutation::RecordAlias& request, std::int64_t unix_ns) {
  pb::DeletionGuard& guard = *record.mutable_deletion_guard();
  if (request.records_refused_deletion()) return guard.set_has_refused_deletion(true);
  if (!request.removes_alias()) guard.clear_has_refused_deletion();
  if (request.records_self_copy()) return guard.set_self_copy_unix_ns(unix_ns);
  if (!request.removes_alias()) update_alias_paths(record, request);
  google::protobuf::RepeatedPtrField<std::string> released_paths;
  for (const std::string& alias_path : record.alias_paths()) {
    const bool is_released = alias_path == request.alias_path()
                                 ? request.removes_alias()
                                 : std::ranges::count(guard.released_alias_paths(), alias_path) > 0;
    if (is_released) *released_paths.Add() = alias_path;
  }
  *guard.mutable_released_alias_paths() = std::move(released_paths);
}

}  // namespace

Status record_alias(const MutationContext& context, const pb::Mutation::RecordAlias& request) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(const pb::DatasetRecord* const dataset, context.find_dataset());
  const pb::DatasetRecord names =
      serves_staged_entries(*dataset, update.get_role()) ? make_staged_tree(*dataset) : *dataset;
  ASSIGN_OR_RETURN(PathLocation location, DatasetReader(update.get_store(), names).find_entry(request.path()));
  const bool has_guards = update.get_format_version() >= 5;
  const pb::EntryType type = location.record->entry().type();
  if (type != pb::ENTRY_TYPE_FILE && !(has_guards && type == pb::ENTRY_TYPE_SYMLINK)) {
    return make_error(ErrorCode::kNotFound, "'{}' is not a file", request.path());
  }
  if (has_guards) {
    update_deletion_guard(*location.record, request, update.get_time_unix_ns());
  } else {
    update_alias_paths(*location.record, request);
  }
  update.put_record(make_key(Table::kEntry, names.dataset_id(), location.directory_id, get_base_name(request.path())),
                    *location.record);
  return {};
}

}  // namespace paldera::metadata
