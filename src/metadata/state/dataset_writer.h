#pragma once

#include <optional>

#include "metadata/state/dataset_reader.h"
#include "metadata/state/shard_update.h"

namespace paldera::metadata {

pb::Event make_event(pb::EventType type, std::string_view path);
std::string make_retention_key(std::uint64_t dataset_id, std::uint64_t file_id, const pb::Inode::Deletion& deletion);
// The digest of `event`, whose own digest field is ignored, after an event with `previous_digest`.
std::uint64_t compute_event_digest(pb::Event event, std::uint64_t previous_digest);
// Sets the fields of `attributes` that `change` has.
void merge_attributes(pb::Attributes& attributes, const pb::Attributes& change);

// Appends events to a dataset and changes its namespace accordingly. Local mutations and replicated events both end
// here, which is why the two sites agree. The methods check nothing and cannot fail.
//
// An event with sequence number 0 is local: it is completed here. Any other is the peer's and is stored unchanged.
class DatasetWriter : public DatasetReader {
 public:
  DatasetWriter(ShardUpdate& update, pb::DatasetRecord& record)
      : DatasetReader(update.get_store(), record, &update.get_directory_cache()), update_(update), record_(record) {}

  // Makes a file, directory or symbolic link, after its missing ancestors. A file without content is lost.
  pb::EntryRecord create_entry(pb::Event event, const PathLocation& location, std::optional<pb::FileContent> content,
                               bool is_implicit = false);
  pb::EntryRecord rename_entry(pb::Event event, const PathLocation& source, const PathLocation& destination);
  pb::EntryRecord set_attributes(pb::Event event, const PathLocation& location);
  void remove_directory(pb::Event event, const PathLocation& location);
  void delete_file(pb::Event event, const PathLocation& location, const pb::MoveTarget* move_target = nullptr);
  pb::EntryRecord restore_file(pb::Event event, LocatedFile file, const PathLocation& location);
  void purge_file(pb::Event event, LocatedFile file);
  void record_lost_file(pb::Event event, LocatedFile file);
  // Deletes the lost file at `location`, closes a new one under its name, and purges the lost one.
  pb::EntryRecord rewrite_lost_file(pb::Event event, PathLocation location, pb::FileContent content);
  // Finishes, aborts or removes the dataset.
  void change_state(pb::Event event);
  // Finishes or aborts it by a local event, which seals the names if it can.
  void end_dataset(pb::DatasetState state);

  // These three are not events: extents are local to a site.
  void mark_file_lost(LocatedFile file);
  pb::EntryRecord relocate_file(LocatedFile file, pb::FileContent content);
  // Nor are these two, which change only the fields of an entry that are local to a site.
  void record_md5(LocatedFile file, std::string md5);
  void mark_directory_explicit(std::string_view path, const PathLocation& location);
  // Stores a change of those fields in `file.record`.
  void store_file_entry(LocatedFile& file);
  // See add_missing_file().
  Status defer_content(std::uint64_t file_id);
  void mark_unreplicated_loss() { record_.mutable_dataset()->set_has_unreplicated_loss(true); }
  const pb::Dataset& get_dataset() const { return record_.dataset(); }
  // Forgets vacated names and frees purged files up to the acknowledged sequence number, one step's worth.
  void release_acknowledged_events();
  // The sequence number that the peer must acknowledge before `path` may be bound to `entry`; 0 if none (I10).
  std::uint64_t get_blocking_sequence(std::string_view path, const pb::Entry& entry) const;
  bool supports_name_seal() const;
  // False while a lost primary may have had other names in the dataset, which a new replica would call absent.
  bool may_begin_name_seal() const;
  bool can_seal_names() const;
  // As make_entry(), for the outcome of a mutation, which is stored and so depends on the format.
  pb::Entry make_outcome_entry(pb::EntryRecord record, std::string_view path) const;

 private:
  // Returns the event's time.
  std::int64_t append_event(pb::Event event, std::optional<pb::Inode> inode = std::nullopt);
  std::int64_t append_entry_event(pb::Event event, const pb::Entry& entry);
  std::uint64_t get_last_sequence() const { return record_.dataset().last_sequence(); }
  std::uint64_t create_missing_directories(std::string_view path, const PathLocation& location);
  std::string make_entry_key(std::uint64_t directory_id, std::string_view path, const pb::EntryRecord& record) const;
  // These three record the time of the last event. `record` is that of a renamed, restored or changed entry.
  void record_name_change(std::uint64_t directory_id);
  void record_status_change(pb::EntryRecord& record, bool sets_modification_time = false);
  void record_new_binding(pb::EntryRecord& record);
  // These begin and end a version at the last event.
  void bind_name(std::uint64_t directory_id, std::string_view path, pb::EntryRecord& record);
  void unbind_name(std::uint64_t directory_id, std::string_view path, const pb::EntryRecord& record);
  void record_vacated_name(std::string_view path, const pb::Entry& entry, bool vacates_subtree);
  void update_name_seal(const pb::Event& event);
  void defer_release(const pb::DeferredRelease& release);
  void store_inode(const pb::EventRecord& creation);
  void extend_subtree_bounds(std::uint64_t directory_id, std::string_view child_path, const pb::Inode& child);
  void update_usage(const pb::Entry& entry, std::int64_t sign);
  void update_deletion_indexes(std::uint64_t file_id, const pb::Inode::Deletion& deletion, bool is_restorable);
  void free_inode(pb::EventRecord creation);

  ShardUpdate& update_;
  pb::DatasetRecord& record_;
  std::int64_t last_event_unix_ns_ = 0;
};

}  // namespace paldera::metadata
