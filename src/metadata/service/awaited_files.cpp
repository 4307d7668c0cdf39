#include "metadata/service/awaited_files.h"

#include <set>

#include "base/path.h"
#include "metadata/state/missing_files.h"

namespace paldera::metadata {
namespace {

// The paths that the entries of a tree may have after renames. Vacated paths stay in it.
class RenamedTree {
 public:
  explicit RenamedTree(const std::string& path) : paths_{path} {}

  bool contains_path(std::string_view path) const {
    while (path != "/" && !paths_.contains(path)) path = get_parent_path(path);
    return paths_.contains(path);
  }

  bool has_new_paths() const { return paths_.size() > 1; }

  void apply_rename(const std::string& old_path, const std::string& new_path) {
    if (contains_path(new_path)) return;
    std::vector<std::string> new_paths;
    if (contains_path(old_path)) new_paths.push_back(new_path);
    const std::string prefix = old_path + "/";
    for (auto path = paths_.lower_bound(prefix); path != paths_.end() && path->starts_with(prefix); ++path) {
      new_paths.push_back(new_path + path->substr(old_path.size()));
    }
    paths_.insert(new_paths.begin(), new_paths.end());
    if (paths_.size() > kMaxPathCount) paths_.insert("/");
  }

 private:
  static constexpr std::size_t kMaxPathCount = 4096;  // Beyond it, the tree contains every path.

  std::set<std::string, std::less<>> paths_;
};

}  // namespace

Task<Result<AwaitedFileChanges>> find_awaited_file_changes(const ShardSession& session, SlicedScanner& scanner,
                                                           pb::DatasetRecord record, std::string path,
                                                           std::uint64_t awaited_sequence) {
  AwaitedFileChanges changes;
  RenamedTree tree(path);
  const auto find_awaited_file = [&](std::uint64_t file_id) -> std::optional<LocatedFile> {
    if (file_id > awaited_sequence) return std::nullopt;
    Result<LocatedFile> file = DatasetReader(session.get_state(), record).find_file(file_id);
    if (!file.is_ok() || !tree.contains_path(file->path)) return std::nullopt;
    return *std::move(file);
  };
  const auto visit_event = [&](std::string_view, std::string_view value) {
    const auto stored = parse_record<pb::EventRecord>(value);
    const pb::Event& event = stored.event();
    if (event.type() == pb::EVENT_TYPE_RENAME) tree.apply_rename(event.old_path(), event.path());
    if (event.type() != pb::EVENT_TYPE_DELETE) return true;
    if (const std::optional<LocatedFile> file = find_awaited_file(event.file_id())) {
      const bool is_lost = may_lack_remote_copy(file->record);
      if (is_lost && file->path == path) changes.lost_path = path;
      changes.needs_later_events |= is_lost || file->creation.inode().deletion().is_purged();
    }
    return true;
  };
  const pb::Dataset& dataset = record.dataset();
  CO_RETURN_IF_ERROR(co_await scanner.scan_range(
      make_key(Table::kEvent, record.dataset_id(), awaited_sequence + 1),
      make_key(Table::kEvent, record.dataset_id(), dataset.last_sequence() + 1), visit_event));
  // The caller examines the file that has the name now.
  if (!changes.lost_path.empty() && DatasetReader(session.get_state(), record).find_entry(path).is_ok()) {
    changes.lost_path.clear();
  }
  if (!tree.has_new_paths()) co_return changes;

  changes.needs_later_events |= record.last_rewrite_sequence() > dataset.remote_safe_sequence();
  if (!may_have_unreplicated_loss(dataset)) co_return changes;
  const auto visit_entry = [&](std::string_view, std::string_view value) {
    const auto entry = parse_record<pb::EntryRecord>(value);
    if (!may_lack_remote_copy(entry)) return true;
    const std::optional<LocatedFile> file = find_awaited_file(entry.entry().sequence());
    if (file) changes.lost_path = file->path;
    return !file;
  };
  const std::string prefix = make_key(Table::kEntry, record.dataset_id());
  CO_RETURN_IF_ERROR(co_await scanner.scan_range(prefix, get_prefix_end(prefix), visit_entry));
  co_return changes;
}

}  // namespace paldera::metadata
