#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/semaphore.h"
#include "client/site_connection.h"

namespace paldera {

// A validated part of a file's layout: every extent that overlaps [begin_offset, end_offset).
struct LayoutPage {
  // The extents from the first one that ends after `offset`.
  std::span<const pb::Extent* const> find_extents(std::uint64_t offset) const;

  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  TimePoint fetch_time;
  pb::Layout layout;
  std::map<std::uint64_t, const pb::SegmentLocation*> segments;
};

// Holds a few pages of one file's layout, and fetches others on demand.
class LayoutCache {
 public:
  // `request` names the file or the draft. A page is accepted only from a file with these three values.
  LayoutCache(SiteConnection& site, pb::GetLayout::Request request, std::uint64_t file_size, Checksum file_checksum,
              std::int64_t creation_unix_ns = 0)
      : site_(site),
        request_(std::move(request)),
        file_size_(file_size),
        file_checksum_(file_checksum),
        creation_unix_ns_(request_.has_staged() ? 0 : creation_unix_ns) {}

  const std::string& get_dataset_path() const { return request_.dataset_path(); }
  bool is_draft() const { return request_.draft_id() != 0; }

  Result<std::shared_ptr<const LayoutPage>> add_page(std::uint64_t begin_offset, pb::Layout layout);
  // `offset` must be less than the file's size.
  Task<Result<std::shared_ptr<const LayoutPage>>> get_page(std::uint64_t offset);
  // Succeeds only if the file's checksum proves that the range has no extent. A reader of a draft expects no hole.
  Task<Status> prove_hole(std::uint64_t begin_offset, std::uint64_t end_offset);
  // Also drops the older pages that overlap it.
  void invalidate_page(const std::shared_ptr<const LayoutPage>& page);
  void invalidate_pages() { pages_.clear(); }

 private:
  struct Hole {
    std::uint64_t begin_offset;
    std::uint64_t end_offset;
  };

  std::shared_ptr<const LayoutPage> find_page(std::uint64_t offset) const;
  bool is_same_file(const pb::Entry& entry) const;
  bool is_proven_hole(std::uint64_t begin_offset, std::uint64_t end_offset) const;
  // Reads the whole layout. Fails unless its extents, with zeros between them, have the file's checksum.
  Task<Result<std::vector<Hole>>> list_holes();

  SiteConnection& site_;
  pb::GetLayout::Request request_;
  std::uint64_t file_size_;
  Checksum file_checksum_;
  std::int64_t creation_unix_ns_;                        // 0: not compared.
  std::deque<std::shared_ptr<const LayoutPage>> pages_;  // Newest first.
  Semaphore fetch_mutex_{1};
  // They outlive the pages, because a page that is fetched again may come from a replica that has lost an extent.
  std::vector<Hole> proven_holes_;
  Semaphore proof_mutex_{1};
};

}  // namespace paldera
