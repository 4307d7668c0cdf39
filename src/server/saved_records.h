#pragma once

#include <deque>
#include <filesystem>

#include "io/event_loop.h"
#include "server/node.h"

namespace paldera {

// Version 0 if the state directory has no map of the site with `settings`. Blocks.
pb::ClusterMap read_saved_map(const std::filesystem::path& state_directory, const pb::SiteSettings& settings);

// Keeps the revoked keys and the newest cluster map in the state directory, because a recovery of etcd from a minority
// of its directories can lack them. A file that cannot be written or read is skipped: every server has a copy.
class SavedRecords {
 public:
  // Reads the files, and blocks meanwhile. From then on `node` refuses the revoked keys, and stores them in etcd again.
  // The RPC server must stop serving before the event loop runs again after this object is destroyed.
  SavedRecords(EventLoop& loop, Node& node, std::filesystem::path state_directory);

  // Version 0 if there is none.
  const pb::ClusterMap& get_map() const { return map_; }

 private:
  // Returns when `key` is synced, or after two failure timeouts.
  Task<void> save_revocation(pb::AccessKey key);
  Task<void> watch_map();
  // One task makes all writes, so that a hung directory blocks only one worker thread.
  Task<void> write_files();

  EventLoop& loop_;
  Node& node_;
  std::filesystem::path state_directory_;
  pb::ClusterMap map_;
  std::deque<pb::AccessKey> unsaved_keys_;
  std::uint64_t saved_key_count_ = 0;
  Condition key_saved_;
  Condition has_work_;
  TaskGroup tasks_;
};

}  // namespace paldera
