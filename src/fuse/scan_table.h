#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <ranges>

#include "fuse/node_table.h"

namespace paldera::mount {

// A closed file of an ordinary dataset, as a listing has shown it.
struct ListedFile {
  std::string name;
  NodeAttributes attributes;
  TimePoint fetch_time;             // When the listing was requested.
  std::uint64_t removal_count = 0;  // Of the directory at that time.
};

// The names of a directory up to the sort key `last_key`.
struct ScanPage {
  std::vector<ListedFile> files;
  std::string last_key;
  bool has_more = false;
};

// Detects programs that open the files of a directory in the order of its listing, and decides what to fetch ahead of
// them. A scan is the position of one such program, with the files that follow it. Thread-safe.
class ScanTable {
 public:
  // Nothing is fetched before this many consecutive files have been opened.
  static constexpr std::size_t kMinRunLength = 3;
  static constexpr std::size_t kFirstPageFileCount = 8;
  // The site schedules a listing of this size as a lookup.
  static constexpr std::uint32_t kPageEntryCount = 32;
  // Each has at most two pages, so that all take about 2 MB with short names.
  static constexpr std::size_t kMaxScanCount = 128;

  struct PageRequest {
    std::uint64_t scan_id = 0;
    std::string start_after;
  };

  // For a listing that has begun with `page`.
  void begin_scan(NodeId directory_id, ScanPage page);
  // If the result is set, complete_page() must follow.
  std::optional<PageRequest> record_open(NodeId directory_id, std::string_view name);
  // `page` is unset if the listing has failed.
  void complete_page(NodeId directory_id, std::uint64_t scan_id, std::optional<ScanPage> page);
  // For every lookup. Returns the file if a scan has fetched it ahead, and no earlier lookup has asked for it.
  std::optional<ListedFile> take_file(NodeId directory_id, std::string_view name);
  // For the first read of a file. Returns the following files whose first blocks should be requested now. Those that
  // are requested and not yet opened have at most `max_bytes` together.
  std::vector<ListedFile> record_read(NodeId directory_id, std::string_view name, std::uint64_t block_bytes,
                                      std::uint64_t max_bytes);

 private:
  struct UpcomingFile {
    ListedFile file;
    bool is_looked_up = false;
  };
  struct Scan {
    void append_page(ScanPage page);
    std::deque<UpcomingFile>::iterator find_file(std::string_view name);
    bool is_active() const { return run_length >= kMinRunLength; }

    std::uint64_t id = 0;
    std::uint64_t use_serial = 0;
    std::string opened_name;  // The file that was opened last.
    std::size_t run_length = 0;
    std::deque<UpcomingFile> files;
    std::size_t requested_count = 0;  // The first blocks of this many of `files` have been requested.
    std::string last_key;
    bool has_more = false;
    bool is_listing = false;
  };

  auto get_scans(NodeId directory_id) {
    const auto [begin, end] = scans_.equal_range(directory_id);
    return std::ranges::subrange(begin, end) | std::views::values;
  }

  std::mutex mutex_;
  std::multimap<NodeId, Scan> scans_;  // By directory.
  std::uint64_t last_serial_ = 0;
};

}  // namespace paldera::mount
