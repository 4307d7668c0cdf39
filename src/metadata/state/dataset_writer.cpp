#include "metadata/state/dataset_writer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/format_version.h"
#include "base/path.h"
#include "metadata/state/dataset_completeness.h"
#include "metadata/state/dataset_time.h"
#include "metadata/state/directory_access.h"
#include "metadata/state/directory_times.h"
#include "metadata/state/file_content.h"
#include "metadata/state/former_ancestors.h"
#include "metadata/state/limits.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/removed_directories.h"

namespace paldera::metadata {
namespace {

pb::EntryType get_created_type(pb::EventType type) {
  if (type == pb::EVENT_TYPE_MAKE_DIRECTORY) return pb::ENTRY_TYPE_DIRECTORY;
  return type == pb::EVENT_TYPE_SYMLINK ? pb::ENTRY_TYPE_SYMLINK : pb::ENTRY_TYPE_FILE;
}

void set_inode_location(pb::EventRecord& creation, std::uint64_t directory_id, std::string_view path) {
  const std::string_view name = get_base_name(path);
  creation.mutable_inode()->set_directory_id(directory_id);
  creation.mutable_inode()->set_name(name == get_base_name(creation.event().path()) ? "" : std::string(name));
}

}  // namespace

pb::Event make_event(pb::EventType type, std::string_view path) {
  pb::Event event;
  event.set_type(type);
  event.set_path(std::string(path));
  return event;
}

std::string make_retention_key(std::uint64_t dataset_id, std::uint64_t file_id, const pb::Inode::Deletion& deletion) {
  return make_key(Table::kRetention, deletion.clock_ns(), dataset_id, file_id);
}

// Event has no map fields, so its serialization is the fields in the order of their numbers.
std::uint64_t compute_event_digest(pb::Event event, std::uint64_t previous_digest) {
  event.clear_digest();
  return compute_checksum(as_byte_span(event.SerializeAsString()), previous_digest);
}

void merge_attributes(pb::Attributes& attributes, const pb::Attributes& change) {
  std::map<std::string, std::optional<std::string>> values;
  attributes.MergeFrom(change);  // Appends the changed extended attributes.
  for (const pb::ExtendedAttribute& attribute : attributes.extended()) {
    values[attribute.name()] = attribute.has_value() ? std::optional(attribute.value()) : std::nullopt;
  }
  attributes.clear_extended();
  for (auto& [name, value] : values) {
    if (!value) continue;
    pb::ExtendedAttribute& attribute = *attributes.add_extended();
    attribute.set_name(name);
    attribute.set_value(std::move(*value));
  }
}

std::int64_t DatasetWriter::append_event(pb::Event event, std::optional<pb::Inode> inode) {
  pb::Dataset& dataset = *record_.mutable_dataset();
  if (event.sequence() == 0) {
    event.set_sequence(dataset.last_sequence() + 1);
    event.set_time_unix_ns(advance_dataset_time(update_, record_));
    if (record_.has_unpublished_parent_sequence()) event.set_parent_sequence(dataset.parent_sequence());
    if (update_.get_format_version() >= 2 && record_.leadership_id() != update_.get_leadership_id()) {
      record_.set_leadership_id(update_.get_leadership_id());
      event.set_leadership_id(update_.get_leadership_id());
    }
    event.set_digest(compute_checksum(as_byte_span(event.SerializeAsString()), dataset.last_digest()));
  }
  std::uint64_t new_bytes = inode ? event.size() : 0;
  // Holes are not copied to the peer.
  if (inode && update_.get_format_version() >= 3) new_bytes = count_stored_bytes(inode->content());
  record_dataset_time(update_, record_, event.time_unix_ns());
  // A peer to which the dataset is still removed can purge its files while it is the primary.
  if (event.parent_sequence() != 0 || update_.get_format_version() < 5) {
    record_.set_has_unpublished_parent_sequence(false);
  }
  record_.set_published_bytes(record_.published_bytes() + new_bytes);
  dataset.set_backlog_bytes(dataset.backlog_bytes() + new_bytes);
  dataset.set_last_sequence(event.sequence());
  dataset.set_last_digest(event.digest());
  if (update_.get_format_version() >= 2) update_name_seal(event);

  pb::EventRecord stored;
  *stored.mutable_event() = std::move(event);
  stored.set_published_bytes(record_.published_bytes());
  if (inode) *stored.mutable_inode() = std::move(*inode);
  store_inode(stored);
  last_event_unix_ns_ = stored.event().time_unix_ns();
  return last_event_unix_ns_;
}

void DatasetWriter::update_name_seal(const pb::Event& event) {
  const bool removes_dataset = event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY && event.path() == get_path();
  const bool ends_seal = removes_dataset || event.name_seal() == pb::NAME_SEAL_ENDS || event.parent_sequence() != 0;
  if (ends_seal && record_.has_sealed_names()) {
    record_.set_has_sealed_names(false);
    record_.set_unsealing_sequence(event.sequence());
  }
  if (event.name_seal() == pb::NAME_SEAL_BEGINS) record_.set_has_sealed_names(true);
  const bool needs_announcement = event.type() == pb::EVENT_TYPE_RENAME || event.type() == pb::EVENT_TYPE_DELETE ||
                                  event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY ||
                                  event.type() == pb::EVENT_TYPE_RECOVERED;
  if (needs_announcement && !has_replica_site(update_.get_role())) record_.set_unannounced_sequence(event.sequence());
}

// A shallow dataset gains new datasets after its finish.
bool DatasetWriter::supports_name_seal() const {
  return update_.get_format_version() >= 2 && !is_shallow_dataset(update_.get_settings(), get_path());
}

std::int64_t DatasetWriter::append_entry_event(pb::Event event, const pb::Entry& entry) {
  if (event.sequence() == 0) {
    event.set_file_id(entry.sequence());
    event.set_size(entry.size());
    event.set_checksum(entry.checksum());
  }
  return append_event(std::move(event));
}

void DatasetWriter::store_inode(const pb::EventRecord& creation) {
  update_.put_record(make_key(Table::kEvent, get_id(), creation.event().sequence()), creation);
}

std::string DatasetWriter::make_entry_key(std::uint64_t directory_id, std::string_view path,
                                          const pb::EntryRecord& record) const {
  return make_key(Table::kEntry, get_id(), directory_id, make_sort_key(get_base_name(path), record.entry().type()));
}

void DatasetWriter::record_name_change(std::uint64_t directory_id) {
  record_content_change(update_, record_, directory_id, last_event_unix_ns_);
}

void DatasetWriter::record_status_change(pb::EntryRecord& record, bool sets_modification_time) {
  if (update_.get_format_version() < 2) return;
  pb::Entry& entry = *record.mutable_entry();
  std::int64_t time_unix_ns = std::max({last_event_unix_ns_, entry.creation_unix_ns(), entry.change_unix_ns() + 1});
  time_unix_ns = std::max(time_unix_ns, get_content_change_time(record_.dataset(), entry));
  entry.set_change_unix_ns(time_unix_ns);
  if (sets_modification_time) entry.set_modification_set_unix_ns(time_unix_ns);
}

void DatasetWriter::record_new_binding(pb::EntryRecord& record) {
  record.clear_binding_sequence();
  record_status_change(record);
  if (update_.get_format_version() < 2) return;
  record.mutable_entry()->set_binding_unix_ns(last_event_unix_ns_);
  if (record.entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
    record_.set_directory_rename_unix_ns(std::max(record_.directory_rename_unix_ns(), last_event_unix_ns_));
  }
}

void DatasetWriter::bind_name(std::uint64_t directory_id, std::string_view path, pb::EntryRecord& record) {
  record.set_version_sequence(get_last_sequence());
  if (record.entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
    record_.set_parent_directory_mask(record_.parent_directory_mask() | get_directory_bit(directory_id));
  }
  update_.put_record(make_entry_key(directory_id, path, record), record);
  update_.record_stored_entry(get_path(), record);
}

void DatasetWriter::unbind_name(std::uint64_t directory_id, std::string_view path, const pb::EntryRecord& record) {
  update_.erase_key(make_entry_key(directory_id, path, record));
  if (record.entry().type() == pb::ENTRY_TYPE_DIRECTORY) update_.get_directory_cache() = {};
  std::string old_key =
      make_key(Table::kOldEntry, get_id(), directory_id, make_sort_key(get_base_name(path), record.entry().type()),
               kKeyTerminator, get_last_sequence());
  update_.put_record(old_key, record);
  update_.schedule_version_expiry(std::move(old_key), get_path(), get_last_sequence());
}

void DatasetWriter::update_usage(const pb::Entry& entry, std::int64_t sign) {
  if (entry.type() != pb::ENTRY_TYPE_FILE) return;
  pb::Dataset& dataset = *record_.mutable_dataset();
  dataset.set_file_count(dataset.file_count() + sign);
  dataset.set_size_bytes(dataset.size_bytes() + sign * entry.size());
}

void DatasetWriter::extend_subtree_bounds(std::uint64_t directory_id, std::string_view child_path,
                                          const pb::Inode& child) {
  std::uint32_t path_bytes = child.subtree_path_bytes();
  std::uint32_t depth = child.subtree_depth();
  for (; directory_id != kRootDirectoryId; child_path = get_parent_path(child_path)) {
    std::optional<pb::EventRecord> creation = read_event(directory_id);
    if (!creation) return;
    pb::Inode& inode = *creation->mutable_inode();
    path_bytes += 1 + get_base_name(child_path).size();
    ++depth;
    if (path_bytes <= inode.subtree_path_bytes() && depth <= inode.subtree_depth()) return;
    inode.set_subtree_path_bytes(std::max(inode.subtree_path_bytes(), path_bytes));
    inode.set_subtree_depth(std::max(inode.subtree_depth(), depth));
    store_inode(*creation);
    directory_id = inode.directory_id();
  }
}

std::uint64_t DatasetWriter::create_missing_directories(std::string_view path, const PathLocation& location) {
  PathLocation parent{.directory_id = location.directory_id};
  for (std::size_t count = location.missing_directory_count; count > 0; --count) {
    const std::string_view directory = get_path_prefix(path, get_path_depth(path) - count);
    create_entry(make_event(pb::EVENT_TYPE_MAKE_DIRECTORY, directory), parent, std::nullopt, true);
    parent.directory_id = get_last_sequence();
  }
  return parent.directory_id;
}

pb::EntryRecord DatasetWriter::create_entry(pb::Event event, const PathLocation& location,
                                            std::optional<pb::FileContent> content, bool is_implicit) {
  const std::string path = event.path();
  const std::uint64_t directory_id = create_missing_directories(path, location);
  pb::EntryRecord record;
  pb::Entry& entry = *record.mutable_entry();
  entry.set_type(get_created_type(event.type()));
  entry.set_sequence(get_last_sequence() + 1);
  entry.set_size(event.size());
  entry.set_checksum(event.checksum());
  if (event.has_attributes()) merge_attributes(*entry.mutable_attributes(), event.attributes());
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) entry.set_symlink_target(event.symlink_target());
  entry.set_is_incomplete(event.type() == pb::EVENT_TYPE_RECOVERED);
  entry.set_is_lost(entry.type() == pb::ENTRY_TYPE_FILE && !content);
  entry.set_is_replicated_from_peer(event.sequence() != 0);
  if (update_.get_format_version() >= 2) {
    if (event.sequence() == 0) event.set_has_versioned_tag(entry.type() == pb::ENTRY_TYPE_FILE);
    entry.set_has_versioned_tag(event.has_versioned_tag());
    if (update_.get_format_version() >= 4) {
      if (event.sequence() == 0) event.set_is_implicit(is_implicit);
      is_implicit = event.is_implicit();
    }
    entry.set_is_implicit(is_implicit);
    entry.set_inode_number(event.inode_number());
  }

  pb::Inode inode;
  inode.set_directory_id(directory_id);
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) extend_subtree_bounds(directory_id, path, inode);
  // The events of a finish have the key of whoever finished the dataset.
  const bool is_close =
      event.sequence() == 0 && event.type() == pb::EVENT_TYPE_FILE && !record_.dataset().has_staging();
  if (is_close && update_.get_format_version() >= 3) inode.set_key_id(update_.get_key_id());
  if (content) {
    attach_file_content(update_, *content, entry.sequence());
    *inode.mutable_content() = std::move(*content);
  }
  event.set_file_id(entry.sequence());
  entry.set_creation_unix_ns(append_event(std::move(event), std::move(inode)));
  bind_name(directory_id, path, record);
  record_name_change(directory_id);
  update_usage(entry, 1);
  return record;
}

pb::EntryRecord DatasetWriter::rename_entry(pb::Event event, const PathLocation& source,
                                            const PathLocation& destination) {
  pb::EntryRecord record = *source.record;
  const bool is_directory = record.entry().type() == pb::ENTRY_TYPE_DIRECTORY;
  append_entry_event(event, record.entry());
  unbind_name(source.directory_id, event.old_path(), record);
  record_vacated_name(event.old_path(), record.entry(), is_directory);
  record.mutable_entry()->clear_is_implicit();
  record_new_binding(record);
  bind_name(destination.directory_id, event.path(), record);
  if (std::optional<pb::EventRecord> creation = read_event(record.entry().sequence())) {
    set_inode_location(*creation, destination.directory_id, event.path());
    store_inode(*creation);
    if (is_directory) extend_subtree_bounds(destination.directory_id, event.path(), creation->inode());
  }
  record_name_change(source.directory_id);
  record_name_change(destination.directory_id);
  return record;
}

pb::EntryRecord DatasetWriter::set_attributes(pb::Event event, const PathLocation& location) {
  pb::EntryRecord record = *location.record;
  append_entry_event(event, record.entry());
  unbind_name(location.directory_id, event.path(), record);
  merge_attributes(*record.mutable_entry()->mutable_attributes(), event.attributes());
  if (update_.get_format_version() >= 2) record.set_binding_sequence(get_binding_sequence(record));
  record.mutable_entry()->clear_is_implicit();
  record_status_change(record, event.attributes().has_modification_unix_ns());
  // It is compared with the times of the child dataset's changes, which come from another leader's clock.
  if (event.child_time_unix_ns() != 0 && update_.get_format_version() >= 4) {
    record.mutable_entry()->set_modification_set_unix_ns(event.child_time_unix_ns());
  }
  bind_name(location.directory_id, event.path(), record);
  return record;
}

void DatasetWriter::remove_directory(pb::Event event, const PathLocation& location) {
  const pb::Entry& entry = location.record->entry();
  append_entry_event(event, entry);
  unbind_name(location.directory_id, event.path(), *location.record);
  record_vacated_name(event.path(), entry, false);
  record_name_change(location.directory_id);
  std::optional<pb::EventRecord> creation = read_event(entry.sequence());
  if (!creation) return;
  if (has_ancestor_ids(update_.get_format_version())) {
    *creation->mutable_removed_directory() = make_directory_access(*location.record, get_dataset().parent_sequence());
  }
  free_inode(std::move(*creation));
}

void DatasetWriter::update_deletion_indexes(std::uint64_t file_id, const pb::Inode::Deletion& deletion,
                                            bool is_restorable) {
  pb::FileReference reference;
  reference.set_dataset_path(get_path());
  reference.set_file_id(file_id);
  for (const std::string& key :
       {make_key(Table::kDeletedFile, get_id(), deletion.path(), kKeyTerminator, ~deletion.sequence()),
        make_retention_key(get_id(), file_id, deletion)}) {
    if (is_restorable) {
      update_.put_record(key, reference);
    } else {
      update_.erase_key(key);
    }
  }
}

void DatasetWriter::delete_file(pb::Event event, const PathLocation& location, const pb::MoveTarget* move_target) {
  const pb::Entry& entry = location.record->entry();
  const std::int64_t time_unix_ns = append_entry_event(event, entry);
  unbind_name(location.directory_id, event.path(), *location.record);
  record_vacated_name(event.path(), entry, false);
  record_name_change(location.directory_id);
  update_usage(entry, -1);
  std::optional<pb::EventRecord> creation = read_event(entry.sequence());
  if (!creation) return;
  pb::Inode::Deletion& deletion = *creation->mutable_inode()->mutable_deletion();
  deletion.set_path(event.path());
  *deletion.mutable_entry() = *location.record;
  deletion.set_sequence(get_last_sequence());
  deletion.set_time_unix_ns(time_unix_ns);
  deletion.set_clock_ns(update_.get_clock_ns());
  if (move_target != nullptr && update_.get_format_version() >= 4) *deletion.mutable_move_target() = *move_target;
  if (has_ancestor_ids(update_.get_format_version())) {
    const std::vector<std::uint64_t> ancestor_ids = list_ancestor_ids(update_.get_store(), record_, event.path());
    deletion.mutable_ancestor_ids()->Assign(ancestor_ids.begin(), ancestor_ids.end());
  }
  store_inode(*creation);
  update_deletion_indexes(entry.sequence(), deletion, true);
  record_deleted_file_ancestors(update_, *this, event.path());
}

pb::EntryRecord DatasetWriter::restore_file(pb::Event event, LocatedFile file, const PathLocation& location) {
  const std::uint64_t directory_id = create_missing_directories(file.path, location);
  if (event.has_attributes() && has_ancestor_ids(update_.get_format_version())) {
    merge_attributes(*file.record.mutable_entry()->mutable_attributes(), event.attributes());
  }
  append_entry_event(std::move(event), file.record.entry());
  update_deletion_indexes(file.record.entry().sequence(), file.creation.inode().deletion(), false);
  file.creation.mutable_inode()->clear_deletion();
  set_inode_location(file.creation, directory_id, file.path);
  store_inode(file.creation);
  record_new_binding(file.record);
  bind_name(directory_id, file.path, file.record);
  record_name_change(directory_id);
  update_usage(file.record.entry(), 1);
  return std::move(file.record);
}

void DatasetWriter::purge_file(pb::Event event, LocatedFile file) {
  record_local_purge(update_, record_);
  const std::uint64_t file_id = file.record.entry().sequence();
  append_entry_event(std::move(event), file.record.entry());
  update_deletion_indexes(file_id, file.creation.inode().deletion(), false);
  remove_missing_file(update_, record_, file_id);
  if (!has_replica_site(update_.get_role())) return free_inode(std::move(file.creation));
  file.creation.mutable_inode()->mutable_deletion()->set_is_purged(true);
  store_inode(file.creation);
  pb::DeferredRelease release;
  release.set_purged_file_id(file_id);
  defer_release(release);
}

void DatasetWriter::free_inode(pb::EventRecord creation) {
  release_file_content(update_, creation.inode().content(), creation.event().sequence());
  creation.clear_inode();
  store_inode(creation);
}

void DatasetWriter::store_file_entry(LocatedFile& file) {
  // No event withdraws the announcement of a rewrite, so a replica refuses the file even after its bytes are restored.
  if (file.record.rewrite_announcement_sequence() != 0 && update_.get_format_version() >= kListedLossFormatVersion) {
    file.record.set_lacks_remote_copy(true);
  }
  pb::Inode& inode = *file.creation.mutable_inode();
  if (inode.has_deletion()) {
    *inode.mutable_deletion()->mutable_entry() = file.record;
  } else {
    update_.put_record(make_entry_key(inode.directory_id(), file.path, file.record), file.record);
    update_.record_stored_entry(get_path(), file.record);
  }
  store_inode(file.creation);
}

// The flag describes this site's bytes, so it is not versioned, and a replica keeps serving a copy that it has.
void DatasetWriter::record_lost_file(pb::Event event, LocatedFile file) {
  const bool is_local = event.sequence() == 0;
  const bool announces_rewrite = event.announces_rewrite() && update_.get_format_version() >= 2;
  append_entry_event(std::move(event), file.record.entry());
  if (update_.get_format_version() >= 2) record_.mutable_dataset()->set_has_unreplicated_loss(true);
  if (is_local && update_.get_format_version() >= kListedLossFormatVersion &&
      update_.get_role() != pb::SITE_ROLE_STANDALONE) {
    insert_missing_file(update_, record_, file.record.entry().sequence());
  } else {
    remove_missing_file(update_, record_, file.record.entry().sequence());
  }
  if (announces_rewrite) {
    file.record.set_rewrite_announcement_sequence(get_last_sequence());
    store_file_entry(file);
  } else if (is_local) {
    mark_file_lost(std::move(file));
  }
}

// The purge comes last: until the close, a replica must see the name as one that its sealed dataset can gain.
pb::EntryRecord DatasetWriter::rewrite_lost_file(pb::Event event, PathLocation location, pb::FileContent content) {
  const std::string path = event.path();
  const std::uint64_t lost_file_id = location.record->entry().sequence();
  delete_file(make_event(pb::EVENT_TYPE_DELETE, path), location);
  location.record.reset();
  pb::EntryRecord record = create_entry(std::move(event), location, std::move(content));
  record_.set_last_rewrite_sequence(get_last_sequence());
  if (Result<LocatedFile> lost_file = find_file(lost_file_id); lost_file.is_ok()) {
    purge_file(make_event(pb::EVENT_TYPE_PURGE, path), std::move(*lost_file));
  }
  return record;
}

Status DatasetWriter::defer_content(std::uint64_t file_id) { return add_missing_file(update_, record_, file_id); }

void DatasetWriter::mark_file_lost(LocatedFile file) {
  file.record.mutable_entry()->set_is_lost(true);
  file.record.mutable_entry()->clear_md5();
  if (file.record.entry().sequence() > record_.dataset().remote_safe_sequence()) {
    file.record.set_lacks_remote_copy(true);
    record_.mutable_dataset()->set_has_unreplicated_loss(true);
  }
  store_file_entry(file);
}

pb::EntryRecord DatasetWriter::relocate_file(LocatedFile file, pb::FileContent content) {
  const std::uint64_t file_id = file.record.entry().sequence();
  release_file_content(update_, file.creation.inode().content(), file_id);
  attach_file_content(update_, content, file_id);
  *file.creation.mutable_inode()->mutable_content() = std::move(content);
  file.record.mutable_entry()->set_is_lost(false);
  remove_missing_file(update_, record_, file_id);
  store_file_entry(file);
  return std::move(file.record);
}

void DatasetWriter::record_md5(LocatedFile file, std::string md5) {
  file.record.mutable_entry()->set_md5(std::move(md5));
  store_file_entry(file);
}

void DatasetWriter::mark_directory_explicit(std::string_view path, const PathLocation& location) {
  pb::EntryRecord record = *location.record;
  // The other site takes the flag from the event that made the directory, and any change of attributes clears it.
  if (update_.get_format_version() >= 4 &&
      read_event(record.entry().sequence()).value_or(pb::EventRecord{}).event().is_implicit()) {
    set_attributes(make_event(pb::EVENT_TYPE_SET_ATTRIBUTES, path), location);
    return;
  }
  record.mutable_entry()->clear_is_implicit();
  update_.put_record(make_entry_key(location.directory_id, path, record), record);
}

void DatasetWriter::change_state(pb::Event event) {
  pb::DatasetState state = pb::DATASET_STATE_REMOVED;
  if (event.type() == pb::EVENT_TYPE_FINISHED) state = pb::DATASET_STATE_FINISHED;
  if (event.type() == pb::EVENT_TYPE_ABORTED) state = pb::DATASET_STATE_ABORTED;
  append_event(std::move(event));
  if (update_.get_format_version() >= 2 && record_.dataset().state() != state) {
    record_.mutable_dataset()->set_end_clock_ns(update_.get_clock_ns());
  }
  if (state == pb::DATASET_STATE_REMOVED && update_.get_format_version() >= 4) {
    record_.set_was_aborted_at_removal(record_.dataset().state() == pb::DATASET_STATE_ABORTED);
  }
  record_.mutable_dataset()->set_state(state);
  if (state == pb::DATASET_STATE_REMOVED && update_.get_format_version() >= 3)
    record_.set_removal_sequence(get_last_sequence());
  // Also at a replica, which may be promoted before the parent's event arrives.
  if (state == pb::DATASET_STATE_REMOVED) record_.set_pending_removal_sequence(get_last_sequence());
}

bool DatasetWriter::may_begin_name_seal() const {
  const pb::Dataset& dataset = record_.dataset();
  const bool may_lack_names =
      (dataset.is_replicated_from_peer() || record_.has_incomplete_parent()) && !dataset.is_known_complete();
  return supports_name_seal() && !(may_lack_names && update_.get_format_version() >= 5);
}

bool DatasetWriter::can_seal_names() const {
  return may_begin_name_seal() && !record_.has_sealed_names() && record_.acknowledged_draft_count() == 0;
}

void DatasetWriter::end_dataset(pb::DatasetState state) {
  const bool is_aborted = state == pb::DATASET_STATE_ABORTED;
  pb::Event event = make_event(is_aborted ? pb::EVENT_TYPE_ABORTED : pb::EVENT_TYPE_FINISHED, get_path());
  if (can_seal_names()) event.set_name_seal(pb::NAME_SEAL_BEGINS);
  change_state(std::move(event));
}

void DatasetWriter::defer_release(const pb::DeferredRelease& release) {
  update_.put_record(make_key(Table::kDeferredRelease, get_id(), get_last_sequence()), release);
  update_.put_marker(make_key(Table::kDeferringDataset, get_path()));
}

void DatasetWriter::record_vacated_name(std::string_view path, const pb::Entry& entry, bool vacates_subtree) {
  if (!has_replica_site(update_.get_role())) return;
  const std::string key = make_key(Table::kVacatedName, get_id(), path);
  pb::VacatedName name = read_vacated_name(path);
  name.clear_file_size();
  if (entry.type() == pb::ENTRY_TYPE_FILE) {
    name.set_file_size(entry.size());
    name.set_file_checksum(entry.checksum());
  }
  name.set_sequence(get_last_sequence());
  if (vacates_subtree) name.set_subtree_sequence(get_last_sequence());
  update_.put_record(key, name);
  record_.set_last_vacating_sequence(get_last_sequence());
  pb::DeferredRelease release;
  release.set_vacated_path(std::string(path));
  defer_release(release);
}

std::uint64_t DatasetWriter::get_blocking_sequence(std::string_view path, const pb::Entry& entry) const {
  if (!has_replica_site(update_.get_role())) return 0;
  if (update_.get_format_version() >= 2) return find_unacknowledged_vacancy(path, entry);
  // The rule with which the commands of format 1 were committed.
  const bool is_new_directory = entry.type() == pb::ENTRY_TYPE_DIRECTORY && entry.sequence() == 0;
  if (is_new_directory || get_if_pending(record_.last_vacating_sequence()) == 0) return 0;
  const pb::VacatedName name = read_vacated_name(path);
  const bool has_same_checksum = entry.type() == pb::ENTRY_TYPE_FILE && name.has_file_size() &&
                                 name.file_size() == entry.size() && name.file_checksum() == entry.checksum();
  std::uint64_t sequence = has_same_checksum ? 0 : name.sequence();
  for (path = get_parent_path(path); path.size() > get_path().size(); path = get_parent_path(path)) {
    sequence = std::max(sequence, read_vacated_name(path).subtree_sequence());
  }
  return get_if_pending(sequence);
}

pb::Entry DatasetWriter::make_outcome_entry(pb::EntryRecord record, std::string_view path) const {
  const pb::SiteRole role = update_.get_role();
  if (update_.get_format_version() >= 3) return make_entry(std::move(record), path, role);
  const bool is_safe_in_format_1 =
      (role == pb::SITE_ROLE_REPLICA && !record.entry().is_lost()) ||
      (has_replica_site(role) && get_if_pending(record.entry().sequence()) == 0 && !record.lacks_remote_copy());
  pb::Entry entry = make_format_2_entry(std::move(record), path, role);
  if (update_.get_format_version() < 2) entry.set_is_remote_safe(is_safe_in_format_1);
  return entry;
}

void DatasetWriter::release_acknowledged_events() {
  const std::uint64_t released_sequence =
      has_replica_site(update_.get_role()) ? record_.dataset().remote_safe_sequence() : get_last_sequence();
  std::map<std::uint64_t, pb::DeferredRelease> releases;
  bool has_more = false;
  scan_prefix(update_.get_store(), make_key(Table::kDeferredRelease, get_id()),
              make_key(Table::kDeferredRelease, get_id(), record_.released_sequence() + 1),
              [&](std::string_view key, std::string_view value) {
                const std::uint64_t sequence = take_key_integer(key);
                has_more = sequence > released_sequence || releases.size() == kMaxStepItemCount;
                if (!has_more) releases.emplace(sequence, parse_record<pb::DeferredRelease>(value));
                return !has_more;
              });
  for (const auto& [sequence, release] : releases) {
    update_.erase_key(make_key(Table::kDeferredRelease, get_id(), sequence));
    record_.set_released_sequence(sequence);
    if (release.purged_file_id() != 0) {
      if (auto creation = read_event(release.purged_file_id())) free_inode(std::move(*creation));
      continue;
    }
    const std::string key = make_key(Table::kVacatedName, get_id(), release.vacated_path());
    const auto name = read_record<pb::VacatedName>(update_.get_store(), key);
    if (name && name->sequence() == sequence) update_.erase_key(key);
  }
  if (!has_more) update_.erase_key(make_key(Table::kDeferringDataset, get_path()));
}

}  // namespace paldera::metadata
