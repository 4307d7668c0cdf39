#pragma once

#include "fuse/expected_entries.h"

namespace paldera::mount {

// One open directory: a listing at one sequence number, of which only the current page is in memory.
class DirectoryStream {
 public:
  // Loads the page with the entry at `index`, or the last page if there is no such entry. With `keeps_indexes`,
  // kExpired if a page of a staged directory is read again and has other names.
  Task<Status> seek_entry(Client& client, NodeState directory, std::uint64_t index, bool keeps_indexes);
  // Null if the entry is not in the current page.
  const pb::Entry* find_entry(std::uint64_t index) const;
  // A copy that continues this listing, without the page if that can be read again.
  DirectoryStream make_checkpoint() const;
  const pb::ListDirectory::Response& get_page() const { return page_; }
  std::size_t get_page_entry_count() const { return page_.entries_size(); }

 private:
  ListRequest next_request_;
  pb::ListDirectory::Response page_;
  std::string page_start_after_;
  std::map<std::uint64_t, Checksum> name_checksums_;  // Of the pages without a snapshot, by their first indexes.
  std::uint64_t first_index_ = 0;
  bool has_more_ = true;
  bool has_snapshot_ = false;  // A staged directory has none.
};

}  // namespace paldera::mount
