#include "fuse/recent_listings.h"

#include <random>

namespace paldera::mount {
namespace {

// Of listings and entries together, which take about 10 MB.
constexpr std::size_t kMaxItemCount = 32768;

}  // namespace

// An offset from an earlier mount process should name no listing.
RecentListings::RecentListings() : last_id_(std::random_device()()) {}

std::uint32_t RecentListings::allocate_listing_id() {
  const std::lock_guard lock(mutex_);
  return last_id_ = last_id_ % INT32_MAX + 1;
}

void RecentListings::erase_listing(std::list<Listing>::iterator listing) {
  entry_count_ -= listing->stream.get_page_entry_count();
  positions_.erase(listing->id);
  listings_.erase(listing);
}

void RecentListings::store_listing(std::uint32_t listing_id, std::uint64_t inode_number,
                                   const DirectoryStream& stream) {
  Listing listing{listing_id, inode_number, stream.make_checkpoint()};
  const std::lock_guard lock(mutex_);
  if (const auto previous = positions_.find(listing_id); previous != positions_.end()) erase_listing(previous->second);
  entry_count_ += listing.stream.get_page_entry_count();
  positions_[listing_id] = listings_.insert(listings_.end(), std::move(listing));
  while (listings_.size() + entry_count_ > kMaxItemCount) erase_listing(listings_.begin());
}

std::optional<DirectoryStream> RecentListings::find_listing(std::uint32_t listing_id, std::uint64_t inode_number) {
  const std::lock_guard lock(mutex_);
  const auto found = positions_.find(listing_id);
  if (found == positions_.end() || found->second->inode_number != inode_number) return std::nullopt;
  return found->second->stream;
}

}  // namespace paldera::mount
