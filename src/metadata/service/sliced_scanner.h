#pragma once

#include <functional>
#include <string>

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Scans a shard's keys for one request, and waits for a read turn after every few of them.
class SlicedScanner {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  SlicedScanner(const ShardSession& session, const CallContext& call) : session_(session), call_(call) {}

  Task<Status> scan_range(std::string begin, std::string end, Visitor visitor);
  // Counts `key_count` keys that the caller reads by itself, and waits for the next turn if this one is used up.
  Task<Status> count_keys(std::size_t key_count);

 private:
  const ShardSession& session_;
  const CallContext& call_;
  std::size_t scanned_key_count_ = 0;
};

}  // namespace paldera::metadata
