#include "metadata/state/expected_entries.h"

#include "base/path.h"
#include "metadata/state/staged_reader.h"
#include "topology/entry_identity.h"

namespace paldera::metadata {
namespace {

std::optional<pb::Entry> find_current_entry(const KeyValueReader& store, const pb::DatasetRecord& record,
                                            pb::SiteRole role, std::string_view path) {
  const bool is_staged = serves_staged_entries(record, role);
  const pb::DatasetRecord tree = is_staged ? make_staged_tree(record) : pb::DatasetRecord{};
  const Result<PathLocation> location = DatasetReader(store, is_staged ? tree : record).find_entry(path);
  if (!location.is_ok()) return std::nullopt;
  const pb::Entry& entry = location->record->entry();
  return is_staged ? read_staged_node(store, entry.sequence()).entry() : entry;
}

}  // namespace

Status validate_expected_entry(const pb::ExpectedEntry& expected, std::string_view dataset_path,
                               std::string_view request_path) {
  RETURN_IF_ERROR(validate_path(expected.path()));
  if (is_path_within(expected.path(), dataset_path) && is_path_within(request_path, expected.path())) return {};
  return make_error(ErrorCode::kInvalidArgument, "the expected entry '{}' is not on the path from dataset '{}' to '{}'",
                    expected.path(), dataset_path, request_path);
}

Status check_expected_entry(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                            const pb::ExpectedEntry& expected) {
  const std::string& path = expected.path();
  if (path == record.dataset().path()) {
    // Only a removal makes the root another directory, and its successor has a later entry in the parent.
    if (record.dataset().parent_sequence() <= expected.identity().sequence()) return {};
    return make_error(ErrorCode::kExpired, "dataset '{}' was removed and created again", path);
  }
  const std::optional<pb::Entry> entry = find_current_entry(store, record, role, path);
  if (entry ? expected.has_identity() && has_identity(*entry, expected.identity()) : !expected.has_identity()) {
    return {};
  }
  return make_error(ErrorCode::kExpired, "'{}' {} since the caller looked it up", path,
                    entry ? "was bound to another entry or version" : "was removed or renamed");
}

Status check_expected_entries(const MutationContext& context, const pb::Mutation& mutation) {
  ShardUpdate& update = context.get_update();
  if (mutation.expected_entries().empty() || update.get_format_version() < 3) return {};
  // A further step of a truncation has the file's lease, whatever path the file has now.
  const std::uint64_t draft_id = mutation.open_staged_file().draft_id();
  if (draft_id != 0 && update.get_store().get_value(make_key(Table::kDraft, draft_id))) return {};
  ASSIGN_OR_RETURN(const pb::DatasetRecord* const record, context.find_live_dataset());
  for (int index = 0; index < mutation.expected_entries_size(); ++index) {
    Status status =
        check_expected_entry(update.get_store(), *record, update.get_role(), mutation.expected_entries(index));
    if (status.is_ok()) continue;
    context.get_result().set_unexpected_entry_index(index);
    return status;
  }
  return {};
}

}  // namespace paldera::metadata
