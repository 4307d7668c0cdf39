#pragma once

#include <functional>
#include <string>

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Scans a shard's keys for one request, and lets the event loop run after every few of them.
class SlicedScanner {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  SlicedScanner(const ShardSession& session, Deadline deadline) : session_(session), deadline_(deadline) {}

  Task<Status> scan_range(std::string begin, std::string end, Visitor visitor);

 private:
  const ShardSession& session_;
  Deadline deadline_;
  std::size_t scanned_key_count_ = 0;
};

}  // namespace paldera::metadata
