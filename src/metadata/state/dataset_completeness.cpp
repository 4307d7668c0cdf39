#include "metadata/state/dataset_completeness.h"

#include "base/path.h"
#include "topology/purge_suspension.h"

namespace paldera::metadata {
namespace {

constexpr std::uint32_t kCompletenessFormatVersion = 3;

// Only a rejoin makes a server name a dataset at a promoted site. Its files follow later, or never.
bool makes_dataset_for_rejoin(const MutationContext& context, const pb::Mutation& mutation) {
  const ShardUpdate& update = context.get_update();
  return update.get_role() == pb::SITE_ROLE_PROMOTED && context.get_operation().is_server() &&
         mutation.has_make_directory() && !mutation.make_directory().is_implicit() &&
         is_shallow_dataset(update.get_settings(), mutation.dataset_path());
}

bool declares_new_dataset(const MutationContext& context, const pb::Mutation& mutation) {
  const ShardUpdate& update = context.get_update();
  return update.get_format_version() >= kDeclarationFormatVersion && context.get_operation().is_admin() &&
         mutation.make_directory().declares_new_dataset() &&
         is_shallow_dataset(update.get_settings(), mutation.dataset_path());
}

bool may_lack_child_datasets(const ShardUpdate& update, const pb::DatasetRecord& record) {
  const pb::Dataset& dataset = record.dataset();
  if (update.get_format_version() < kDeclarationFormatVersion || dataset.is_known_complete() ||
      !is_shallow_dataset(update.get_settings(), dataset.path())) {
    return false;
  }
  // A site that had replicated nothing has created "/" itself.
  const bool is_promoted_root = dataset.path() == "/" && update.get_role() == pb::SITE_ROLE_PROMOTED;
  return dataset.is_replicated_from_peer() || record.has_incomplete_parent() || is_promoted_root;
}

// Sets a flag of the directory `path` without an event.
void set_directory_flag(ShardUpdate& update, const pb::DatasetRecord& record, std::string_view path,
                        void (pb::Entry::*set_flag)(bool)) {
  Result<PathLocation> location = DatasetReader(update.get_store(), record).find_entry(path);
  if (!location.is_ok()) return;
  std::invoke(set_flag, location->record->mutable_entry(), true);
  const std::string sort_key = make_sort_key(get_base_name(path), pb::ENTRY_TYPE_DIRECTORY);
  update.put_record(make_key(Table::kEntry, record.dataset_id(), location->directory_id, sort_key), *location->record);
}

}  // namespace

bool may_lack_events(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                     std::uint32_t format_version) {
  const pb::Dataset& dataset = record.dataset();
  if (role == pb::SITE_ROLE_REPLICA || role == pb::SITE_ROLE_FENCED) return true;
  if (!dataset.is_replicated_from_peer() || dataset.is_known_complete()) return false;
  if (dataset.state() == pb::DATASET_STATE_OPEN || !is_live_dataset(record)) return true;
  // An earlier format cannot record a finish after the promotion, so any finish counts.
  if (format_version < kCompletenessFormatVersion) return false;
  return !is_dataset_sealed(record) || dataset.has_outdated_names() || dataset.may_lack_events() ||
         has_key_with_prefix(store, make_key(Table::kDeletedFile, record.dataset_id()));
}

bool may_have_outdated_names(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                             std::uint32_t format_version) {
  const pb::Dataset& dataset = record.dataset();
  return (dataset.has_outdated_names() || dataset.last_sequence() < dataset.catch_up_sequence()) &&
         role != pb::SITE_ROLE_FENCED && may_lack_events(store, record, role, format_version);
}

void record_local_purge(const ShardUpdate& update, pb::DatasetRecord& record) {
  const pb::SiteRole role = update.get_role();
  if (update.get_format_version() >= 4 && !is_read_only_site(role) &&
      may_lack_events(update.get_store(), record, role, update.get_format_version())) {
    record.mutable_dataset()->set_may_lack_events(true);
  }
}

Status track_completeness(const MutationContext& context, const pb::Mutation& mutation,
                          const std::function<Status()>& apply) {
  ShardUpdate& update = context.get_update();
  const pb::SiteRole role = update.get_role();
  if (update.get_format_version() < kCompletenessFormatVersion || is_read_only_site(role)) return apply();
  pb::DatasetRecord* const record = update.find_dataset(mutation.dataset_path());
  if (record == nullptr) return apply();
  pb::Dataset& dataset = *record->mutable_dataset();
  // The events of this site must not count as those of the lost primary.
  if (dataset.is_replicated_from_peer() && !dataset.is_known_complete()) {
    if (dataset.last_sequence() < dataset.catch_up_sequence()) dataset.set_has_outdated_names(true);
    dataset.set_is_known_complete(!may_lack_events(update.get_store(), *record, role, update.get_format_version()));
  }
  const std::uint64_t old_sequence = dataset.last_sequence();
  const bool is_admin_finish = mutation.has_finish_dataset() && context.get_operation().is_admin();
  const bool was_known_complete = dataset.is_known_complete();
  // This precedes `apply`, so that the finish seals the names.
  const bool declares_complete = is_admin_finish && update.get_format_version() >= kDeclarationFormatVersion;
  if (declares_complete) dataset.set_is_known_complete(true);
  const Status status = apply();
  // `apply` may have replaced the contents of `record`.
  if (declares_complete) record->mutable_dataset()->set_is_known_complete(was_known_complete || status.is_ok());
  RETURN_IF_ERROR(status);
  if (is_admin_finish && record->dataset().is_replicated_from_peer()) {
    record->mutable_dataset()->set_is_known_complete(true);
    record->mutable_dataset()->clear_has_outdated_names();
    record->mutable_dataset()->clear_may_lack_events();
    record->mutable_dataset()->clear_catch_up_sequence();
  }
  if (record->dataset().last_sequence() <= old_sequence) return {};
  if (makes_dataset_for_rejoin(context, mutation)) {
    set_directory_flag(update, *record, mutation.make_directory().path(), &pb::Entry::set_is_replicated_from_peer);
  } else if (declares_new_dataset(context, mutation)) {
    set_directory_flag(update, *record, mutation.make_directory().path(), &pb::Entry::set_is_declared_new);
  } else if (mutation.has_make_directory() && may_lack_child_datasets(update, *record)) {
    set_directory_flag(update, *record, mutation.make_directory().path(), &pb::Entry::set_has_incomplete_parent);
    context.get_result().mutable_entry()->set_has_incomplete_parent(true);  // The child is created from this entry.
  }
  return {};
}

}  // namespace paldera::metadata
