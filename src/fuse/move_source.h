#pragma once

#include <mutex>
#include <string>
#include <unordered_map>

#include "fuse/node_attributes.h"

namespace paldera::mount {

// A file or tree that one process has failed to rename. mv(1) then copies it, and removes whatever it
// has by then. This records each entry's version before the copy, so that only those are removed. Thread-safe.
class MoveSource {
 public:
  explicit MoveSource(std::string path) : path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }

  // The process is about to copy this version.
  void record_entry(std::string_view path, const NodeAttributes& attributes);
  // Returns whether the listing precedes the copy, so that its entries must be recorded.
  bool begin_listing(std::string_view path, const NodeAttributes& attributes);
  // The process copies this version, and therefore no other one of `path`.
  void record_open(std::string_view path, const NodeAttributes& attributes);
  bool permits_removal(std::string_view path, const NodeAttributes& attributes) const;

 private:
  struct Version {
    std::uint64_t inode_number = 0;
    std::uint64_t staged_version = 0;
    bool is_listed = false;
  };

  bool has_version(std::string_view path, const NodeAttributes& attributes) const;

  const std::string path_;
  mutable std::mutex mutex_;
  bool has_listing_ = false;
  std::unordered_map<std::size_t, Version> versions_;  // By the hash of the path.
};

}  // namespace paldera::mount
