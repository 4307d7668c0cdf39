#pragma once

#include <set>

#include "client/client.h"
#include "s3/text_formats.h"

namespace paldera::s3 {

// The symbolic links that were followed to reach an entry.
struct LinkTrail {
  std::vector<std::string> link_paths;
  UnixSeconds last_modified;            // Of the newest link.
  bool is_remote_safe = true;           // All links are.
  bool has_unreplicated_entry = false;  // At a replica or promoted site: a name on the way did not come by replication.

  bool has_links() const { return !link_paths.empty(); }
  // True if a walk of the directory `path` would reach one of the links again.
  bool is_cyclic(std::string_view path) const;
  // An object is no older than the links that lead to it.
  UnixSeconds get_last_modified(const pb::Entry& file) const;
};

// The object of a link that is not followed. GET fails for it. Clients send no request for an empty object, so it has
// the size that lstat() reports.
EntityTag get_unresolved_link_tag(const pb::Entry& link);

// Resolves paths as a file system does whose root is that of the store, with the grants of the client's key. A replica
// site asks the primary for the names that it lacks. It caches directories, so use it for one request only.
//
// S3 clients take a resolved link for an independent copy, and then delete or replace what it depends on. So a link is
// not followed for a `reader` that may write or delete the link, its target, or an entry below the target.
class LinkResolver {
 public:
  // A null `reader` follows every link, for a caller that returns no object.
  // With `is_for_listing`, a name is absent if a primary does not list it, even one that may have been rolled back.
  LinkResolver(Client& client, std::shared_ptr<const Principal> reader, bool is_for_listing = false)
      : client_(client), reader_(std::move(reader)), is_for_listing_(is_for_listing) {}

  // These return a file or a directory, and extend `trail`, also if they fail. kUnresolvedLink if a link's target does
  // not exist, lies outside the store or needs too many links, or if the link is not followed for the reader.
  Task<Result<pb::Entry>> resolve_path(std::string path, LinkTrail& trail);
  Task<Result<pb::Entry>> resolve_link(pb::Entry link, LinkTrail& trail);
  // The entry at `path` itself, which can be a link.
  Task<Result<pb::Entry>> resolve_parent_and_look_up(std::string path);

 private:
  Status check_read_only(const pb::Entry& link, std::string_view path) const;
  Task<Result<pb::Entry>> resolve_relative_path(std::string directory, std::string relative_path, LinkTrail& trail);
  Task<Result<pb::Entry>> look_up_entry(std::string path, LinkTrail& trail);
  Task<bool> is_unlisted_at_primary(std::string path);

  Client& client_;
  std::shared_ptr<const Principal> reader_;
  bool is_for_listing_;
  std::set<std::string> known_directories_;
};

}  // namespace paldera::s3
