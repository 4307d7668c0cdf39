#pragma once

#include <atomic>
#include <filesystem>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "proto/shardlog.pb.h"
#include "proto/topology.pb.h"

namespace paldera {

// Marks the metadata store and the etcd directory of a state directory with their site, so that no other site uses
// them. The servers of one site may exchange them. The methods block, and may be called on any thread.
class StateIdentity {
 public:
  StateIdentity(std::filesystem::path state_directory, const pb::SiteSettings& settings);

  // See ChunkStore::get_site_id(). Taken from the first directory that has one, until it is confirmed.
  std::uint64_t get_site_id() const { return site_id_; }
  // Call it once the devices or etcd name `site_id`. Before that the configuration may be wrong, so nothing is marked.
  void confirm_site_id(std::uint64_t site_id);

  // kInvalidArgument if `directory` belongs to another site. Otherwise marks it, if it exists and can be written.
  Status claim_directory(const std::filesystem::path& directory);
  Status claim_all_directories();
  // Programs of formats 1 and 2 left no mark.
  bool is_store_marked() const;
  // Renames an unmarked store to `metadata.set-aside`. If that exists, the store was created after the rename, and
  // stays.
  Status set_unmarked_store_aside() const;

 private:
  std::filesystem::path state_directory_;
  std::string owner_;
  std::atomic<std::uint64_t> site_id_ = 0;
  std::atomic<bool> is_confirmed_ = false;
};

// True if `records` have log chunks on `server_id`, and none of them is on one of its `devices`, all of which are
// known.
bool names_only_foreign_devices(std::span<const pb::ShardLogRecord> records, ServerId server_id,
                                std::span<const pb::DeviceInfo> devices);

}  // namespace paldera
