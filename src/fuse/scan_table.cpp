#include "fuse/scan_table.h"

#include <algorithm>

namespace paldera::mount {

void ScanTable::Scan::append_page(ScanPage page) {
  for (ListedFile& file : page.files) files.push_back({std::move(file)});
  if (!page.last_key.empty()) last_key = std::move(page.last_key);
  has_more = page.has_more;
}

std::deque<ScanTable::UpcomingFile>::iterator ScanTable::Scan::find_file(std::string_view name) {
  return std::ranges::find(files, name, [](const UpcomingFile& next) -> auto& { return next.file.name; });
}

void ScanTable::begin_scan(NodeId directory_id, ScanPage page) {
  if (page.files.size() <= kMinRunLength) return;
  const std::lock_guard lock(mutex_);
  const auto [begin, end] = scans_.equal_range(directory_id);
  auto replaced = std::find_if(begin, end, [](const auto& item) { return item.second.opened_name.empty(); });
  if (replaced != end) {
    scans_.erase(replaced);
  } else if (scans_.size() >= kMaxScanCount) {
    // The listings of find(1) replace each other, and no scan that is still fetching.
    scans_.erase(std::ranges::min_element(scans_, {}, [&](const auto& item) {
      const Scan& scan = item.second;
      return std::pair(scan.is_active() && !scan.files.empty(), scan.use_serial);
    }));
  }
  ++last_serial_;
  scans_.emplace(directory_id, Scan{.id = last_serial_, .use_serial = last_serial_})
      ->second.append_page(std::move(page));
}

std::optional<ScanTable::PageRequest> ScanTable::record_open(NodeId directory_id, std::string_view name) {
  const std::lock_guard lock(mutex_);
  // The open belongs to the scan in which it skips the fewest files.
  Scan* scan = nullptr;
  std::size_t skipped_count = 0;
  bool is_reopened = false;
  for (Scan& candidate : get_scans(directory_id)) {
    is_reopened |= candidate.opened_name == name;
    const auto file = candidate.find_file(name);
    if (file == candidate.files.end()) continue;
    // If the open fails with ESTALE, the kernel's next lookup must reach the site.
    file->is_looked_up = true;
    const std::size_t index = file - candidate.files.begin();
    if (scan == nullptr || index < skipped_count) std::tie(scan, skipped_count) = std::pair(&candidate, index);
  }
  if (is_reopened && (scan == nullptr || skipped_count > 0)) return std::nullopt;
  if (scan == nullptr) {
    // Another program's opens do not disturb an active scan, which fetches only when it advances.
    for (Scan& other : get_scans(directory_id)) other.run_length = other.is_active() ? other.run_length : 0;
    return std::nullopt;
  }
  scan->files.erase(scan->files.begin(), scan->files.begin() + static_cast<std::ptrdiff_t>(skipped_count + 1));
  scan->requested_count -= std::min(scan->requested_count, skipped_count + 1);
  scan->run_length = skipped_count == 0 ? scan->run_length + 1 : 1;
  scan->opened_name = name;
  scan->use_serial = ++last_serial_;
  if (!scan->is_active() || !scan->has_more || scan->is_listing || scan->files.size() > kPageEntryCount) {
    return std::nullopt;
  }
  scan->is_listing = true;
  return PageRequest{scan->id, scan->last_key};
}

void ScanTable::complete_page(NodeId directory_id, std::uint64_t scan_id, std::optional<ScanPage> page) {
  const std::lock_guard lock(mutex_);
  for (Scan& scan : get_scans(directory_id)) {
    if (scan.id != scan_id) continue;
    scan.is_listing = false;
    if (page) scan.append_page(*std::move(page));
    return;
  }
}

std::optional<ListedFile> ScanTable::take_file(NodeId directory_id, std::string_view name) {
  const std::lock_guard lock(mutex_);
  std::optional<ListedFile> result;
  for (Scan& scan : get_scans(directory_id)) {
    const auto next = scan.find_file(name);
    if (next == scan.files.end() || std::exchange(next->is_looked_up, true)) continue;
    if (scan.is_active() && next == scan.files.begin()) result = next->file;
  }
  return result;
}

std::vector<ListedFile> ScanTable::record_read(NodeId directory_id, std::string_view name, std::uint64_t block_bytes,
                                               std::uint64_t max_bytes) {
  const std::lock_guard lock(mutex_);
  std::vector<ListedFile> files;
  for (Scan& scan : get_scans(directory_id)) {
    if (scan.opened_name != name || !scan.is_active()) continue;
    const std::size_t max_count = std::min({2 * scan.run_length, std::size_t{kPageEntryCount}, scan.files.size()});
    std::size_t count = 0;
    for (std::uint64_t size = 0; count < max_count; ++count) {
      size += std::min(scan.files[count].file.attributes.size, block_bytes);
      if (size > max_bytes) break;
    }
    // Requests that are sent together share one read check at the site, which an open would wait for.
    if (scan.requested_count > count / 2) continue;
    for (; scan.requested_count < count; ++scan.requested_count) files.push_back(scan.files[scan.requested_count].file);
  }
  return files;
}

}  // namespace paldera::mount
