#pragma once

#include <map>

#include "client/client.h"
#include "s3/text_formats.h"

namespace paldera::s3 {

// Where a listing continues: after `key`, with each dataset that contains the key at the sequence number at which the
// earlier pages showed it (I13).
struct ListingCursor {
  std::string key;
  // A dataset is identified by the depth of its path or, if a link led to it, by the checksum of its path.
  std::map<std::uint64_t, std::uint64_t> sequences_by_dataset;

  bool operator==(const ListingCursor&) const = default;
};

// "<key>//<dataset>:<sequence>,...". No key contains "//", so any other text parses as a plain key.
std::string format_cursor(const ListingCursor& cursor);
ListingCursor parse_cursor(std::string_view text);

struct ListingQuery {
  std::string bucket_path;
  std::string prefix;
  std::string delimiter;
  ListingCursor start;
  std::size_t max_item_count = 0;
  bool lists_linked_markers = false;  // An empty directory also has a key below each link that leads to it.

  // Set if the delimiter groups `key`, which starts with the prefix.
  std::optional<std::string> find_common_prefix(const std::string& key) const;
};

struct ListedObject {
  std::string key;
  EntityTag tag;
  UnixSeconds last_modified;
  bool is_alias = false;  // A symbolic link, or a file below one.
  bool is_opaque = false;
};

struct ListingPage {
  std::vector<ListedObject> files;
  std::vector<std::string> common_prefixes;
  std::string next_key;               // With `next`: the first key of the next page.
  std::optional<ListingCursor> next;  // Set if there are more items.
  bool has_directory = false;         // The directory of the prefix exists at this site.
};

// One page of the bucket's keys in bytewise order. It shows only the names that this site has. A symbolic link stands
// for its target, unless that is opaque to `principal`: see opaque_objects.h.
Task<Result<ListingPage>> list_keys(Client& client, std::shared_ptr<const Principal> principal, ListingQuery query);

// True if the directory `entry` at `path` is listed as a key while it is empty.
bool has_directory_marker(const pb::SiteSettings& settings, std::string_view path, const pb::Entry& entry);

}  // namespace paldera::s3
