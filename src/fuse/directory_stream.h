#pragma once

#include "fuse/expected_entries.h"

namespace paldera::mount {

// One open directory: a listing at one sequence number, of which only the current page is in memory.
class DirectoryStream {
 public:
  // Loads the page with the entry at `index`, or the last page if there is no such entry.
  Task<Status> seek_entry(Client& client, NodeState directory, std::uint64_t index);
  // Null if the entry is not in the current page.
  const pb::Entry* find_entry(std::uint64_t index) const;

 private:
  ListRequest next_request_;
  pb::ListDirectory::Response page_;
  std::uint64_t first_index_ = 0;
  bool has_more_ = true;
  bool has_snapshot_ = false;  // A staged directory has none.
};

}  // namespace paldera::mount
