#include "metadata/state/staging_lifecycle.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/dataset_time.h"
#include "metadata/state/drafts.h"
#include "metadata/state/limits.h"
#include "metadata/state/staged_writer.h"
#include "rpc/conversions.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kPageKeyCount = 32;
// A step ends once it has added this much to the backlog, so that the leader can pace a finish.
constexpr std::uint64_t kMaxStepBacklogBytes = 64 * kMiB;

std::vector<pb::StagedNode> list_open_files(const KeyValueReader& store, const pb::DatasetRecord& record) {
  std::vector<pb::StagedNode> nodes;
  scan_prefix(store, make_key(Table::kOpenStagedFile, record.dataset().staging().tree_id()), {},
              [&](std::string_view key, std::string_view) {
                nodes.push_back(read_staged_node(store, take_key_integer(key)));
                return nodes.size() < kMaxStepItemCount;
              });
  return nodes;
}

// Gives the staged entries their events, depth first in the order of their sort keys. The staged tree stays as it is,
// and answers all reads by name until the last step.
class FinishStep {
 public:
  FinishStep(ShardUpdate& update, pb::DatasetRecord& record)
      : update_(update),
        record_(record),
        positions_(*record.mutable_finish_positions()),
        tree_(make_staged_tree(record)),
        writer_(update, record) {}

  // Returns true if every entry has its event.
  bool run_step() {
    if (positions_.empty()) positions_.Add();
    while (!positions_.empty() && !is_full()) {
      const pb::FinishPosition& position = *positions_.rbegin();
      const DirectoryPage page =
          DatasetReader(update_.get_store(), tree_)
              .read_directory_page(position.staged_id(), {}, position.sort_key(), 0, kPageKeyCount);
      if (page.records.empty()) leave_directory();
      for (const auto& [sort_key, name] : page.records) {
        publish_entry(sort_key, read_staged_node(update_.get_store(), name.entry().sequence()));
        if (name.entry().type() == pb::ENTRY_TYPE_DIRECTORY || is_full()) break;
      }
    }
    return positions_.empty();
  }

 private:
  bool is_full() const { return item_count_ >= kMaxStepItemCount || backlog_bytes_ >= kMaxStepBacklogBytes; }

  // Of the entry at the last position.
  std::string get_entry_path() const {
    std::string path = writer_.get_path() + "/";
    for (const pb::FinishPosition& position : positions_) path += position.sort_key();
    if (path.ends_with('/')) path.pop_back();
    return path;
  }

  static pb::EventType get_event_type(const pb::Entry& entry) {
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) return pb::EVENT_TYPE_MAKE_DIRECTORY;
    if (entry.type() == pb::ENTRY_TYPE_SYMLINK) return pb::EVENT_TYPE_SYMLINK;
    return entry.is_incomplete() ? pb::EVENT_TYPE_RECOVERED : pb::EVENT_TYPE_FILE;
  }

  void publish_entry(const std::string& sort_key, pb::StagedNode node) {
    const pb::Entry& entry = node.entry();
    positions_.rbegin()->set_sort_key(sort_key);
    const PathLocation location{.directory_id = positions_.rbegin()->directory_id()};
    pb::Event event = make_event(get_event_type(entry), get_entry_path());
    event.set_size(entry.size());
    event.set_checksum(entry.checksum());
    event.set_symlink_target(entry.symlink_target());
    if (entry.is_incomplete()) event.set_old_path(event.path());
    *event.mutable_attributes() = entry.attributes();
    if (!entry.attributes().has_modification_unix_ns()) {
      event.mutable_attributes()->set_modification_unix_ns(entry.creation_unix_ns());
    }
    bool needs_later_events = false;
    // The mount shows the last change of a directory's names, unless its time was set afterwards. `get` restores the
    // time that was set, so that stays if the events of the directory's entries can replace it on the mount.
    const bool has_later_name_change =
        update_.get_format_version() >= 3 &&
        entry.content_change_unix_ns() > std::max(entry.creation_unix_ns(), entry.modification_set_unix_ns());
    if (has_later_name_change && (!entry.attributes().has_modification_unix_ns() ||
                                  DatasetReader(update_.get_store(), tree_).is_directory_empty(get_staged_id(node)))) {
      event.mutable_attributes()->set_modification_unix_ns(entry.content_change_unix_ns());
    } else if (has_later_name_change) {
      needs_later_events = true;
    }
    // Further links become files of their own.
    if (!node.has_event()) event.set_inode_number(entry.inode_number());
    if (node.links_size() > 1 && !node.has_event()) {
      node.set_has_event(true);
      store_staged_node(update_, node);
    }
    item_count_ += 1 + node.ByteSizeLong() / kKiB + node.content().parts_size() / 2;
    if (entry.type() == pb::ENTRY_TYPE_FILE) return publish_file(std::move(event), location, node);
    const pb::EntryRecord created = writer_.create_entry(std::move(event), location, std::nullopt, entry.is_implicit());
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) return;
    if (needs_later_events) record_dataset_time(update_, record_, created.entry().creation_unix_ns() + 1);
    pb::FinishPosition& position = *positions_.Add();
    position.set_staged_id(get_staged_id(node));
    position.set_directory_id(created.entry().sequence());
  }

  // The new file shares the node's lists.
  void publish_file(pb::Event event, const PathLocation& location, const pb::StagedNode& node) {
    add_staged_usage(update_, record_, -static_cast<std::int64_t>(node.entry().size()), -1);
    backlog_bytes_ += update_.get_format_version() >= 3 ? count_stored_bytes(node.content()) : node.entry().size();
    writer_.create_entry(std::move(event), location, node.content());
  }

  // The events of its entries have advanced the directory's time, so one that was set explicitly is set again.
  void leave_directory() {
    const pb::Entry entry = read_staged_node(update_.get_store(), positions_.rbegin()->staged_id()).entry();
    const bool is_empty = positions_.rbegin()->sort_key().empty();
    positions_.RemoveLast();
    ++item_count_;
    if (is_empty || !entry.attributes().has_modification_unix_ns() ||
        entry.modification_set_unix_ns() < entry.content_change_unix_ns()) {
      return;
    }
    pb::Event event = make_event(pb::EVENT_TYPE_SET_ATTRIBUTES, get_entry_path());
    event.mutable_attributes()->set_modification_unix_ns(entry.attributes().modification_unix_ns());
    const Result<PathLocation> location = writer_.find_entry(event.path());
    if (location.is_ok()) writer_.set_attributes(std::move(event), *location);
  }

  ShardUpdate& update_;
  pb::DatasetRecord& record_;
  google::protobuf::RepeatedPtrField<pb::FinishPosition>& positions_;
  const pb::DatasetRecord tree_;
  DatasetWriter writer_;
  std::size_t item_count_ = 0;
  std::uint64_t backlog_bytes_ = 0;
};

// Returns true if no file is open any more.
bool revoke_write_leases(ShardUpdate& update, const pb::DatasetRecord& record) {
  const std::vector<pb::StagedNode> nodes = list_open_files(update.get_store(), record);
  for (const pb::StagedNode& node : nodes) {
    const auto draft = read_record<pb::DraftRecord>(update.get_store(), make_key(Table::kDraft, node.draft_id()));
    if (draft) discard_draft(update, node.draft_id(), *draft);
  }
  return nodes.size() < kMaxStepItemCount;
}

}  // namespace

Status stage_dataset(ShardUpdate& update, pb::DatasetRecord& record) {
  RETURN_IF_ERROR(check_dataset_open(record));
  pb::Dataset& dataset = *record.mutable_dataset();
  if (dataset.has_staging()) return {};
  if (is_shallow_dataset(update.get_settings(), dataset.path())) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is a directory of datasets and cannot be a staging dataset",
                      dataset.path());
  }
  if (!DatasetReader(update.get_store(), record).is_directory_empty(kRootDirectoryId) ||
      record.acknowledged_draft_count() > 0 ||
      has_key_with_prefix(update.get_store(), make_key(Table::kClaimedName, record.dataset_id()))) {
    return make_error(ErrorCode::kNotEmpty, "dataset '{}' has immutable entries or open files; stage a new dataset",
                      dataset.path());
  }
  dataset.mutable_staging()->set_tree_id(update.allocate_serial());
  record.set_oldest_snapshot_sequence(dataset.last_sequence());
  return {};
}

Status finish_staging_dataset(const MutationContext& context, pb::DatasetRecord& record, pb::DatasetState state) {
  ShardUpdate& update = context.get_update();
  if (const auto nodes = list_open_files(update.get_store(), record);
      state != pb::DATASET_STATE_ABORTED && !nodes.empty()) {
    return make_error(ErrorCode::kNotEmpty,
                      "dataset '{}' has {}{} files that are still open, such as '{}' by {}; close them, wait {} s if "
                      "their host has failed, or abort the dataset, which keeps them as incomplete files",
                      record.dataset().path(), nodes.size() == kMaxStepItemCount ? "at least " : "", nodes.size(),
                      list_staged_paths(update.get_store(), nodes.front()).front(),
                      nodes.front().writer_name().empty() ? "another client" : nodes.front().writer_name(),
                      to_seconds(kDraftLease));
  }
  record.mutable_dataset()->mutable_staging()->set_final_state(state);
  RETURN_IF_ERROR(from_proto(context.get_operation().refusal()));
  continue_finish(update, record);
  return record.dataset().has_staging() ? context.request_next_step() : Status{};
}

void continue_finish(ShardUpdate& update, pb::DatasetRecord& record) {
  const pb::DatasetState state = record.dataset().staging().final_state();
  if (state == pb::DATASET_STATE_OPEN || is_read_only_site(update.get_role())) return;
  if (!revoke_write_leases(update, record) || !FinishStep(update, record).run_step()) return;
  end_staging(update, record);
  DatasetWriter(update, record).end_dataset(state);
  record.set_staging_end_sequence(record.dataset().last_sequence());
}

void end_staging(ShardUpdate& update, pb::DatasetRecord& record) {
  if (!record.dataset().has_staging()) return;
  update.put_marker(make_key(Table::kRetiredDataset, record.dataset().staging().tree_id()));
  record.mutable_dataset()->clear_staging();
  record.clear_finish_positions();
}

}  // namespace paldera::metadata
