#pragma once

#include <algorithm>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "proto/namespace.pb.h"

namespace paldera {

// What a writer knew about a staged file at its close. The next writer of that version then reads nothing to append.
struct ClosedFile {
  struct Row {
    std::uint64_t index = 0;
    std::uint32_t length = 0;
    Checksum checksum = 0;
  };

  std::string dataset_path;
  std::uint64_t staged_id = 0;
  std::uint64_t version = 0;
  Checksum checksum = 0;
  std::vector<Row> rows;
  std::vector<std::uint64_t> fragment_offsets;
  Buffer last_row;

  std::uint64_t get_memory_bytes() const {
    return last_row.size() + rows.size() * sizeof(Row) + fragment_offsets.size() * sizeof(std::uint64_t);
  }
};

// The staged files that one client has reopened and closed last.
class ClosedFileCache {
 public:
  explicit ClosedFileCache(std::uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void add_file(ClosedFile file) {
    used_bytes_ += files_.emplace_back(std::move(file)).get_memory_bytes();
    for (; used_bytes_ > capacity_bytes_ || files_.size() > kMaxFileCount; files_.pop_front()) {
      used_bytes_ -= files_.front().get_memory_bytes();
    }
  }
  // Removes the file, and returns it if it has the version of `entry`.
  std::optional<ClosedFile> take_file(std::string_view dataset_path, const pb::Entry& entry) {
    const auto found = std::ranges::find_if(files_, [&](const ClosedFile& file) {
      return file.staged_id == entry.staged().staged_id() && file.dataset_path == dataset_path;
    });
    if (found == files_.end()) return std::nullopt;
    used_bytes_ -= found->get_memory_bytes();
    ClosedFile file = std::move(*found);
    files_.erase(found);
    if (file.version != entry.staged().version() || file.checksum != entry.checksum()) return std::nullopt;
    return file;
  }

 private:
  static constexpr std::size_t kMaxFileCount = 64;

  const std::uint64_t capacity_bytes_;
  std::uint64_t used_bytes_ = 0;
  std::list<ClosedFile> files_;  // The oldest first.
};

}  // namespace paldera
