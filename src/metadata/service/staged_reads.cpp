#include "metadata/service/staged_reads.h"

#include <algorithm>
#include <set>

#include "metadata/service/file_writers.h"
#include "metadata/service/layout_builder.h"

namespace paldera::metadata {
namespace {

pb::Layout build_staged_layout(const ShardSession& session, const Principal& principal, const pb::StagedNode& node,
                               const StagedSnapshot& snapshot, std::uint64_t offset) {
  const auto scan_extents = [&](const ExtentVisitor& visitor) {
    scan_staged_snapshot(session.get_state(), snapshot, offset, visitor);
  };
  return LayoutBuilder(session, principal, node.dataset_path())
      .build_layout(scan_extents, snapshot.entry.size(), offset, kMaxLayoutExtentCount);
}

// When the node or one of its ancestors was last renamed. With several links, it covers all of them.
std::int64_t find_binding_time(const KeyValueReader& store, const pb::StagedNode& node) {
  std::int64_t time_unix_ns = node.entry().binding_unix_ns();
  std::set<std::uint64_t> visited_ids{kRootDirectoryId};
  for (const pb::StagedNode::Link& link : node.links()) {
    for (std::uint64_t directory_id = link.directory_id(); visited_ids.insert(directory_id).second;) {
      const pb::StagedNode directory = read_staged_node(store, directory_id);
      time_unix_ns = std::max(time_unix_ns, directory.entry().binding_unix_ns());
      if (!directory.links().empty()) directory_id = directory.links(0).directory_id();
    }
  }
  return time_unix_ns;
}

}  // namespace

std::optional<pb::Entry> read_staged_entry(const ShardSession& session, const pb::EntryRecord& name,
                                           std::string_view path, bool hides_open_files) {
  const pb::StagedNode node = read_staged_node(session.get_state(), name.entry().sequence());
  std::optional<pb::Entry> entry =
      hides_open_files ? find_closed_entry(session.get_state(), node, path) : make_staged_entry(node, path);
  if (entry) entry->set_binding_unix_ns(find_binding_time(session.get_state(), node));
  return entry;
}

Result<pb::LookUp::Response> look_up_staged_entry(const ShardSession& session, const Principal& principal,
                                                  const pb::LookUp::Request& request, const pb::EntryRecord& name) {
  const std::string& path = request.path();
  const bool includes_layout = request.includes_layout() && name.entry().type() == pb::ENTRY_TYPE_FILE;
  std::optional<pb::Entry> entry =
      read_staged_entry(session, name, path, includes_layout || request.hides_open_files());
  if (!entry && request.hides_open_files()) return make_error(ErrorCode::kNotFound, "'{}' does not exist", path);
  if (!entry) return make_error(ErrorCode::kConflict, "'{}' is open for writing and has never been closed", path);
  pb::LookUp::Response response;
  *response.mutable_entry() = *std::move(entry);
  conceal_digests(session, principal, path, *response.mutable_entry());
  if (!includes_layout) return response;
  const pb::StagedNode node = read_staged_node(session.get_state(), name.entry().sequence());
  ASSIGN_OR_RETURN(const StagedSnapshot snapshot,
                   find_staged_snapshot(session.get_state(), node, node.closed_version(), path));
  *response.mutable_layout() = build_staged_layout(session, principal, node, snapshot, 0);
  return response;
}

Result<pb::GetLayout::Response> read_staged_layout(const ShardSession& session, const Principal& principal,
                                                   const pb::GetLayout::Request& request) {
  const KeyValueReader& state = session.get_state();
  ASSIGN_OR_RETURN(const pb::StagedNode node,
                   find_staged_file(state, request.dataset_path(), request.staged().staged_id()));
  const std::vector<std::string> paths = list_staged_paths(state, node);
  const auto path = std::ranges::find_if(
      paths, [&](const std::string& candidate) { return principal.has_permission(pb::PERMISSION_READ, candidate); });
  if (path == paths.end()) {  // The message must not reveal a path.
    return make_error(ErrorCode::kPermissionDenied, "access key {} has no read grant for staged file {}",
                      principal.get_access_key(), get_staged_id(node));
  }
  const std::uint64_t version = request.staged().version() != 0 ? request.staged().version() : get_staged_version(node);
  ASSIGN_OR_RETURN(const StagedSnapshot snapshot, find_staged_snapshot(state, node, version, *path));
  pb::GetLayout::Response response;
  *response.mutable_entry() = snapshot.entry;
  if (version != request.known_version()) {
    *response.mutable_layout() = build_staged_layout(session, principal, node, snapshot, request.offset());
  }
  return response;
}

}  // namespace paldera::metadata
