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

  // While this is false, the store gets no mark. It is false for an unmarked store until its shard records have been
  // compared with a cluster map.
  bool is_store_verified() const { return is_store_verified_; }
  void set_store_verified(bool is_verified) { is_store_verified_ = is_verified; }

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
  std::atomic<bool> is_store_verified_ = true;
};

// True if `records` have log chunks on `server_id`, and none of them is on one of its `devices`, all of which are
// known.
bool names_only_foreign_devices(std::span<const pb::ShardLogRecord> records, ServerId server_id,
                                std::span<const pb::DeviceInfo> devices);
// True if `records` have log chunks, none of them is on a device of `map`, and `map` lists devices for each of their
// servers that it has.
bool names_no_device_of_map(std::span<const pb::ShardLogRecord> records, const pb::ClusterMap& map);

}  // namespace paldera
