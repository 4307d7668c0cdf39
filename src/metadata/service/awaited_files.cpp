#include "metadata/service/awaited_files.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/path.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/move_key.h"

namespace paldera::metadata {
namespace {

// The entries that were at or below a path, and those that have entered one of their directories since.
class RenamedTree {
 public:
  explicit RenamedTree(const std::string& path) : paths_{path} {}

  bool contains_file(std::uint64_t file_id, std::string_view path) const {
    return moved_file_ids_.contains(file_id) || contains_path(path);
  }
  // True if the tree is this one file.
  bool is_root_file(std::uint64_t file_id, std::string_view path) const {
    return file_id == root_file_id_ || paths_.contains(path);
  }
  bool has_moved_entries() const { return paths_.size() > 1 || !moved_file_ids_.empty(); }

  void rename_file(const pb::Event& rename) {
    if (!contains_path(rename.old_path()) || contains_path(rename.path())) return;
    moved_file_ids_.insert(rename.file_id());
    if (root_file_id_ == 0 && paths_.contains(rename.old_path())) root_file_id_ = rename.file_id();
  }

  void rename_directory(const pb::Event& rename) {
    if (contains_path(rename.path())) return;
    std::vector<std::string> new_paths;
    if (contains_path(rename.old_path())) new_paths.push_back(rename.path());
    const std::string prefix = rename.old_path() + "/";
    for (auto path = paths_.lower_bound(prefix); path != paths_.end() && path->starts_with(prefix); ++path) {
      new_paths.push_back(rename.path() + path->substr(rename.old_path().size()));
    }
    paths_.insert(new_paths.begin(), new_paths.end());
    if (paths_.size() > kMaxPathCount) paths_.insert("/");
  }

 private:
  static constexpr std::size_t kMaxPathCount = 4096;  // Beyond it, the tree contains every path.

  bool contains_path(std::string_view path) const {
    while (path != "/" && !paths_.contains(path)) path = get_parent_path(path);
    return paths_.contains(path);
  }

  std::set<std::string, std::less<>> paths_;  // Vacated paths stay in it.
  std::set<std::uint64_t> moved_file_ids_;
  std::uint64_t root_file_id_ = 0;
};

}  // namespace

Task<Result<AwaitedFileChanges>> find_awaited_file_changes(const ShardSession& session, SlicedScanner& scanner,
                                                           pb::DatasetRecord record, std::string path,
                                                           std::uint64_t awaited_sequence) {
  AwaitedFileChanges changes;
  RenamedTree tree(path);
  // The last deletion of an awaited file without bytes, or of such a copy of one. A move's copy precedes its deletion.
  std::map<MoveKey, std::uint64_t> deletion_sequences;
  const auto is_copy = [&](const MoveKey& key, std::uint64_t file_id) {
    const auto source = deletion_sequences.find(key);
    return source != deletion_sequences.end() && file_id < source->second;
  };
  const auto visit_event = [&](std::string_view, std::string_view value) {
    const auto stored = parse_record<pb::EventRecord>(value);
    const pb::Event& event = stored.event();
    const DatasetReader reader(session.get_state(), record);
    if (event.type() == pb::EVENT_TYPE_RENAME) {
      const std::optional<pb::EventRecord> creation = reader.read_event(event.file_id());
      if (!creation || creation->event().type() == pb::EVENT_TYPE_MAKE_DIRECTORY) {
        tree.rename_directory(event);
      } else if (event.file_id() <= awaited_sequence) {
        tree.rename_file(event);
      }
    }
    if (event.type() != pb::EVENT_TYPE_DELETE) return true;
    const bool is_awaited = event.file_id() <= awaited_sequence && tree.contains_file(event.file_id(), event.path());
    if (!is_awaited && !is_copy(make_move_key(event), event.file_id())) return true;
    const Result<LocatedFile> file = reader.find_file(event.file_id());
    if (!file.is_ok()) return true;
    const bool is_lost = may_lack_remote_copy(file->record);
    if (is_lost && is_awaited && tree.is_root_file(event.file_id(), event.path())) changes.lost_path = event.path();
    if (is_lost || (event.size() != 0 && file->creation.inode().deletion().is_purged())) {
      changes.required_sequence = deletion_sequences[make_move_key(event)] = event.sequence();
    }
    return true;
  };
  const pb::Dataset& dataset = record.dataset();
  CO_RETURN_IF_ERROR(co_await scanner.scan_range(
      make_key(Table::kEvent, record.dataset_id(), awaited_sequence + 1),
      make_key(Table::kEvent, record.dataset_id(), dataset.last_sequence() + 1), visit_event));
  if (!changes.lost_path.empty()) {
    const Result<PathLocation> rewritten = DatasetReader(session.get_state(), record).find_entry(changes.lost_path);
    if (rewritten.is_ok() && !may_lack_remote_copy(*rewritten->record)) {
      changes.required_sequence = std::max(changes.required_sequence, get_binding_sequence(*rewritten->record));
      changes.lost_path.clear();
    }
  }
  if (!tree.has_moved_entries() && deletion_sequences.empty()) co_return changes;

  changes.required_sequence = std::max(changes.required_sequence, record.last_rewrite_sequence());
  if (!may_have_unreplicated_loss(dataset)) co_return changes;
  const auto visit_entry = [&](std::string_view, std::string_view value) {
    const auto entry = parse_record<pb::EntryRecord>(value);
    const std::uint64_t file_id = entry.entry().sequence();
    if (!may_lack_remote_copy(entry)) return true;
    const Result<LocatedFile> file = DatasetReader(session.get_state(), record).find_file(file_id);
    if (!file.is_ok()) return true;
    const bool is_awaited = file_id <= awaited_sequence && tree.contains_file(file_id, file->path);
    if (!is_awaited && !is_copy(make_move_key(file->creation.event()), file_id)) return true;
    changes.lost_path = file->path;
    return false;
  };
  const std::string prefix = make_key(Table::kEntry, record.dataset_id());
  CO_RETURN_IF_ERROR(co_await scanner.scan_range(prefix, get_prefix_end(prefix), visit_entry));
  co_return changes;
}

}  // namespace paldera::metadata
