#pragma once

#include <list>
#include <map>
#include <mutex>

#include "fuse/directory_stream.h"

namespace paldera::mount {

// An NFS server opens a directory anew for each part of a listing, and seeks to the offset that its client has kept. On
// an exportable mount an offset therefore has the id of its listing, whose state is kept here. Thread-safe.
class RecentListings {
 public:
  RecentListings();

  // Not 0, and below 2^31.
  std::uint32_t allocate_listing_id();
  // Drops the listings that were stored least recently.
  void store_listing(std::uint32_t listing_id, std::uint64_t inode_number, const DirectoryStream& stream);
  std::optional<DirectoryStream> find_listing(std::uint32_t listing_id, std::uint64_t inode_number);

 private:
  struct Listing {
    std::uint32_t id = 0;
    std::uint64_t inode_number = 0;
    DirectoryStream stream;
  };

  void erase_listing(std::list<Listing>::iterator listing);

  std::mutex mutex_;
  std::uint32_t last_id_;
  std::list<Listing> listings_;  // The oldest first.
  std::map<std::uint32_t, std::list<Listing>::iterator> positions_;
  std::size_t entry_count_ = 0;  // In their pages.
};

}  // namespace paldera::mount
