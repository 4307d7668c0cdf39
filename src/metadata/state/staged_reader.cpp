#include "metadata/state/staged_reader.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/limits.h"

namespace paldera::metadata {
namespace {

// The extents of one list that are not newer than a version, read one at a time.
class ExtentCursor {
 public:
  ExtentCursor(const KeyValueReader& store, std::uint64_t list_id, std::uint64_t version, std::uint64_t offset,
               std::uint64_t end_offset)
      : store_(&store), list_id_(list_id), version_(version), end_offset_(end_offset) {
    seek_extent(offset);
  }

  // Null at the end.
  const pb::Extent* get_extent() const { return extent_ ? &*extent_ : nullptr; }
  // Moves to the first extent that ends after `offset`.
  void seek_extent(std::uint64_t offset) {
    extent_.reset();
    scan_extent_list(*store_, list_id_, offset, [&](pb::Extent extent) {
      if (extent.file_offset() >= end_offset_) return false;
      if (extent.version() <= version_) extent_ = std::move(extent);
      return !extent_;
    });
  }

 private:
  const KeyValueReader* store_;
  std::uint64_t list_id_;
  std::uint64_t version_;
  std::uint64_t end_offset_;
  std::optional<pb::Extent> extent_;
};

std::optional<pb::OldStagedVersion> read_old_version(const KeyValueReader& store, const pb::StagedNode& node,
                                                     std::uint64_t version) {
  return read_record<pb::OldStagedVersion>(store, make_key(Table::kOldStagedVersion, get_staged_id(node), version));
}

pb::Entry complete_entry(pb::Entry entry, const pb::StagedNode& node, std::string_view path) {
  entry.set_path(std::string(path));
  entry.mutable_staged()->set_link_count(node.links_size());
  return entry;
}

}  // namespace

pb::DatasetRecord make_staged_tree(const pb::DatasetRecord& record) {
  pb::DatasetRecord tree;
  tree.mutable_dataset()->set_path(record.dataset().path());
  tree.set_dataset_id(record.dataset().staging().tree_id());
  tree.set_parent_directory_mask(UINT64_MAX);
  return tree;
}

bool has_staged_entries(const KeyValueReader& store, const pb::DatasetRecord& record) {
  return record.dataset().has_staging() &&
         has_key_with_prefix(store, make_key(Table::kEntry, record.dataset().staging().tree_id()));
}

std::uint64_t find_staging_blocker(const pb::DatasetRecord& record, pb::SiteRole role) {
  const std::uint64_t sequence = std::max(record.last_vacating_sequence(), record.unsealing_sequence());
  return has_replica_site(role) && sequence > record.dataset().remote_safe_sequence() ? sequence : 0;
}

pb::StagedNode read_staged_node(const KeyValueReader& store, std::uint64_t staged_id) {
  return read_record<pb::StagedNode>(store, make_key(Table::kStagedNode, staged_id)).value_or(pb::StagedNode{});
}

Result<pb::StagedNode> find_staged_file(const KeyValueReader& store, std::string_view dataset_path,
                                        std::uint64_t staged_id) {
  pb::StagedNode node = read_staged_node(store, staged_id);
  if (node.dataset_path() == dataset_path && node.entry().type() == pb::ENTRY_TYPE_FILE) return node;
  return make_error(ErrorCode::kExpired, "dataset '{}' no longer has the staged file {}", dataset_path, staged_id);
}

std::vector<std::string> list_staged_paths(const KeyValueReader& store, const pb::StagedNode& node) {
  std::vector<std::string> paths;
  for (const pb::StagedNode::Link& link : node.links()) {
    std::string relative_path = link.name();
    for (std::uint64_t directory_id = link.directory_id(); directory_id != kRootDirectoryId;) {
      const pb::StagedNode directory = read_staged_node(store, directory_id);
      if (directory.links().empty()) break;  // The dataset was finished, and its nodes are being erased.
      relative_path = fmt::format("{}/{}", directory.links(0).name(), relative_path);
      directory_id = directory.links(0).directory_id();
    }
    paths.push_back(join_path(node.dataset_path(), relative_path));
  }
  if (paths.empty()) paths.push_back(node.last_path());
  return paths;
}

pb::Entry make_staged_entry(const pb::StagedNode& node, std::string_view path) {
  pb::Entry entry = complete_entry(node.entry(), node, path);
  entry.mutable_staged()->set_is_open(node.draft_id() != 0);
  return entry;
}

std::optional<pb::Entry> find_closed_entry(const KeyValueReader& store, const pb::StagedNode& node,
                                           std::string_view path) {
  if (node.closed_version() == get_staged_version(node)) return complete_entry(node.entry(), node, path);
  const std::optional<pb::OldStagedVersion> old_version = read_old_version(store, node, node.closed_version());
  if (!old_version) return std::nullopt;
  return complete_entry(old_version->entry(), node, path);
}

Result<StagedSnapshot> find_staged_snapshot(const KeyValueReader& store, const pb::StagedNode& node,
                                            std::uint64_t version, std::string_view path) {
  StagedSnapshot snapshot{make_staged_entry(node, path), node.content()};
  // Each later writer's list is needed, so a version ends with any of its successors.
  std::size_t old_version_count = 0;
  for (std::uint64_t next = version; next != 0 && next != get_staged_version(node);) {
    const std::optional<pb::OldStagedVersion> old_version = read_old_version(store, node, next);
    if (!old_version || ++old_version_count > kMaxOldVersionCount) {
      return make_error(ErrorCode::kExpired, "'{}' has changed, and its version {} is no longer kept", path, version);
    }
    if (next == version) snapshot.entry = complete_entry(old_version->entry(), node, path);
    if (old_version->replaced_list_id() != 0) snapshot.replaced_list_ids.push_back(old_version->replaced_list_id());
    next = old_version->next_closed_version();
  }
  return snapshot;
}

void scan_staged_snapshot(const KeyValueReader& store, const StagedSnapshot& snapshot, std::uint64_t offset,
                          const ExtentVisitor& visitor) {
  if (snapshot.content.parts_size() != 1) return scan_file_content(store, snapshot.content, offset, visitor);
  std::vector<ExtentCursor> cursors;
  const auto add_list = [&](std::uint64_t list_id) {
    cursors.emplace_back(store, list_id, snapshot.entry.staged().version(), offset, snapshot.entry.size());
  };
  add_list(snapshot.content.parts(0).list_id());
  std::ranges::for_each(snapshot.replaced_list_ids, add_list);
  while (true) {
    std::erase_if(cursors, [](const ExtentCursor& cursor) { return cursor.get_extent() == nullptr; });
    const auto first = std::ranges::min_element(
        cursors, {}, [](const ExtentCursor& cursor) { return cursor.get_extent()->file_offset(); });
    if (first == cursors.end() || !visitor(*first->get_extent())) return;
    first->seek_extent(get_extent_end(*first->get_extent()));
  }
}

void scan_staged_draft(const KeyValueReader& store, const pb::DraftRecord& draft, bool may_read, std::uint64_t offset,
                       const ExtentVisitor& visitor) {
  const pb::StagedNode node = read_staged_node(store, draft.staged_id());
  if (node.content().parts().empty()) return;
  ExtentCursor published(store, node.content().parts(0).list_id(), UINT64_MAX, offset, draft.size());
  ExtentCursor unpublished(store, draft.list_id(), UINT64_MAX, offset, draft.size());
  while (true) {
    const pb::Extent* const old_extent = published.get_extent();
    const pb::Extent* const new_extent = unpublished.get_extent();
    if (old_extent != nullptr && (new_extent == nullptr || get_extent_end(*old_extent) <= new_extent->file_offset())) {
      if ((may_read || old_extent->version() > node.closed_version()) && !visitor(*old_extent)) return;
      published.seek_extent(get_extent_end(*old_extent));
      continue;
    }
    if (new_extent == nullptr || !visitor(*new_extent)) return;
    // New extents cover the old ones that they overlap, so the next of them passes over the rest of a longer old one.
    const std::uint64_t end_offset = get_extent_end(*new_extent);
    published.seek_extent(end_offset);
    unpublished.seek_extent(end_offset);
  }
}

}  // namespace paldera::metadata
