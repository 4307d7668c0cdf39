#include "s3/link_resolver.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "base/path.h"
#include "proto/replication.pb.h"
#include "s3/errors.h"
#include "s3/object_metadata.h"
#include "topology/map_entries.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kMaxLinkCount = 40;  // As in Linux.

pb::Entry make_directory_entry(std::string_view path) {
  pb::Entry entry;
  entry.set_path(std::string(path));
  entry.set_type(pb::ENTRY_TYPE_DIRECTORY);
  return entry;
}

Error make_link_error(const pb::Entry& link, std::string_view cause) {
  return make_error(kUnresolvedLink, "the symbolic link {} -> {} cannot be resolved: {}", link.path(),
                    link.symlink_target(), cause);
}

}  // namespace

bool LinkTrail::is_cyclic(std::string_view path) const {
  return std::ranges::any_of(
      link_paths, [&](const std::string& link_path) { return is_path_within(get_parent_path(link_path), path); });
}

UnixSeconds LinkTrail::get_last_modified(const pb::Entry& file) const {
  return std::max(s3::get_last_modified(file), last_modified);
}

Task<Result<pb::Entry>> LinkResolver::resolve_path(std::string path, LinkTrail& trail) {
  return resolve_relative_path("/", std::move(path), trail);
}

Task<Result<pb::Entry>> LinkResolver::resolve_link(pb::Entry link, LinkTrail& trail) {
  if (trail.link_paths.size() == kMaxLinkCount) {
    co_return make_link_error(link, fmt::format("the path has a loop or more than {} links", kMaxLinkCount));
  }
  const std::string parent(get_parent_path(link.path()));
  if (!trail.has_links()) trail.starts_with_staged_link = link.has_staged();
  trail.link_paths.push_back(link.path());
  if (client_.get_view().get_map().role() == pb::SITE_ROLE_PROMOTED && !link.is_replicated_from_peer()) {
    trail.has_unreplicated_entry = true;
  }
  trail.last_modified = trail.get_last_modified(link);
  trail.is_remote_safe = trail.is_remote_safe && link.is_remote_safe();
  const std::string& target = link.symlink_target();
  Result<pb::Entry> entry = co_await resolve_relative_path(target.starts_with('/') ? "/" : parent, target, trail);
  trail.ends_with_link = true;
  // The links of a loop are omitted: none of them could be deleted before the others.
  if (entry.is_ok() ? entry->type() == pb::ENTRY_TYPE_FILE : trail.link_paths.size() < kMaxLinkCount) {
    trail.file_link_paths.push_back(link.path());
  }
  if (entry.has_error(ErrorCode::kNotFound)) co_return make_link_error(link, entry.get_error().message);
  co_return entry;
}

Task<Result<pb::Entry>> LinkResolver::resolve_relative_path(std::string directory, std::string relative_path,
                                                            LinkTrail& trail) {
  std::vector<std::string> names;
  boost::split(names, relative_path, [](char byte) { return byte == '/'; });
  pb::Entry entry = make_directory_entry(directory);
  for (const std::string& name : names) {
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) {
      co_return make_error(ErrorCode::kNotFound, "{} is not a directory", entry.path());
    }
    if (name == "..") {
      if (entry.path() == "/") co_return Error{ErrorCode::kNotFound, "the path leaves the store"};
      entry = make_directory_entry(get_parent_path(entry.path()));
    } else if (!name.empty() && name != ".") {
      CO_ASSIGN_OR_RETURN(entry, co_await look_up_entry(join_path(entry.path(), name), trail));
      if (entry.type() != pb::ENTRY_TYPE_SYMLINK) continue;
      Result<pb::Entry> target = co_await resolve_link(entry, trail);
      trail.ends_with_link = &name == &names.back();
      CO_ASSIGN_OR_RETURN(entry, std::move(target));
    }
  }
  co_return entry;
}

Task<Result<pb::Entry>> LinkResolver::look_up_entry(std::string path, LinkTrail& trail) {
  if (known_directories_.contains(path)) co_return make_directory_entry(path);
  if (const Status status = validate_path(path); !status.is_ok()) {
    co_return Error{ErrorCode::kNotFound, status.get_error().message};
  }
  Result<pb::Entry> entry = co_await client_.look_up_entry(path);
  if (is_for_listing_ && entry.has_error(ErrorCode::kPrimaryUnreachable)) {
    if (co_await is_unlisted_at_primary(path)) co_return make_error(ErrorCode::kNotFound, "{} is not listed", path);
  }
  if (entry.has_error(ErrorCode::kNotReplicated)) {
    pb::ResolveAtPrimary::Request request;
    request.set_path(path);
    CO_ASSIGN_OR_RETURN(const auto response, co_await client_.call_site<pb::ResolveAtPrimary>(request));
    entry = response.entry();
    trail.has_unreplicated_entry = true;
  }
  if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY) known_directories_.insert(std::move(path));
  co_return entry;
}

// The listing of a diverged dataset fails. A site whose primary was lost does not list the names that it never got.
Task<bool> LinkResolver::is_unlisted_at_primary(std::string path) {
  const ListRequest request{
      .path = std::string(get_parent_path(path)), .name_prefix = std::string(get_base_name(path)), .limit = 1};
  const auto page = co_await client_.list_directory(request);
  const pb::ClusterMap& map = client_.get_view().get_map();
  if (!page.is_ok() || !is_primary_site(map.role()) || map.has_lost_primary()) co_return false;
  co_return page->entries().empty() ? !page->has_more() : page->entries(0).path() != path;
}

}  // namespace paldera::s3
