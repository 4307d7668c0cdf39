#include "metadata/state/file_aliases.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/staged_reader.h"

namespace paldera::metadata {

Status record_alias(const MutationContext& context, const pb::Mutation::RecordAlias& request) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(const pb::DatasetRecord* const dataset, context.find_dataset());
  const pb::DatasetRecord names =
      serves_staged_entries(*dataset, update.get_role()) ? make_staged_tree(*dataset) : *dataset;
  ASSIGN_OR_RETURN(PathLocation location, DatasetReader(update.get_store(), names).find_entry(request.path()));
  if (location.record->entry().type() != pb::ENTRY_TYPE_FILE) {
    return make_error(ErrorCode::kNotFound, "'{}' is not a file", request.path());
  }
  auto& alias_paths = *location.record->mutable_alias_paths();
  if (const auto known = std::ranges::find(alias_paths, request.alias_path()); known != alias_paths.end()) {
    alias_paths.erase(known);
  }
  if (!request.removes_alias()) {
    if (alias_paths.size() == kMaxAliasCount) alias_paths.erase(alias_paths.begin());
    *alias_paths.Add() = request.alias_path();
  }
  update.put_record(make_key(Table::kEntry, names.dataset_id(), location.directory_id, get_base_name(request.path())),
                    *location.record);
  return {};
}

}  // namespace paldera::metadata
