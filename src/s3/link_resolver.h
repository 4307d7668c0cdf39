#pragma once

#include <set>

#include "client/client.h"
#include "s3/text_formats.h"

namespace paldera::s3 {

// The symbolic links that were followed to reach an entry.
struct LinkTrail {
  std::vector<std::string> link_paths;
  std::vector<std::string> file_link_paths;  // Those of the links that lead to a file, or to nothing that can be read.
  UnixSeconds last_modified;                 // Of the newest link.
  bool is_remote_safe = true;                // All links are.
  bool has_unreplicated_entry = false;  // At a replica or promoted site: a name on the way did not come by replication.
  bool starts_with_staged_link = false;
  bool ends_with_link = false;  // The last name of the path is a link.

  bool has_links() const { return !link_paths.empty(); }
  // True if a walk of the directory `path` would reach one of the links again.
  bool is_cyclic(std::string_view path) const;
  // An object is no older than the links that lead to it.
  UnixSeconds get_last_modified(const pb::Entry& file) const;
};

// Resolves paths as a file system does whose root is that of the store, with the grants of the client's key. A replica
// site asks the primary for the names that it lacks. It caches directories, so use it for one request only.
class LinkResolver {
 public:
  // With `is_for_listing`, a name is absent if a primary does not list it, even one that may have been rolled back.
  explicit LinkResolver(Client& client, bool is_for_listing = false)
      : client_(client), is_for_listing_(is_for_listing) {}

  // These return a file or a directory, and extend `trail`, also if they fail. kUnresolvedLink if a link's target does
  // not exist, lies outside the store or needs too many links.
  Task<Result<pb::Entry>> resolve_path(std::string path, LinkTrail& trail);
  Task<Result<pb::Entry>> resolve_link(pb::Entry link, LinkTrail& trail);

 private:
  Task<Result<pb::Entry>> resolve_relative_path(std::string directory, std::string relative_path, LinkTrail& trail);
  Task<Result<pb::Entry>> look_up_entry(std::string path, LinkTrail& trail);
  Task<bool> is_unlisted_at_primary(std::string path);

  Client& client_;
  bool is_for_listing_;
  std::set<std::string> known_directories_;
};

}  // namespace paldera::s3
