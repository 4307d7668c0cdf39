#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/device.h"
#include "io/runtime.h"
#include "proto/chunkstore.pb.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

struct ChunkStoreOptions {
  std::vector<std::string> flash_paths;
  std::vector<std::string> capacity_paths;
  DeviceWrapper wrap_disk;  // If set, the chunk transfers of each disk go through the device that it returns.
  Duration scrub_period = std::chrono::days(14);
  // For reconfigure_devices(): the operator allows the next blank block device at this path to be formatted. A blank
  // block device at any other path is failed.
  std::string replaced_path;
  // The site that the server's state directory names, or 0. It decides if the devices name different sites.
  std::uint64_t presumed_site_id = 0;
};

struct LocalChunk {
  ChunkId chunk_id;
  DeviceId device_id{};  // Its disk once it has drained, else its flash device.
  pb::Tier tier = pb::TIER_FLASH;
  std::uint64_t length = 0;  // Durable bytes.
  bool is_sealed = false;
  bool accepts_appends = false;
  bool is_damaged = false;  // No intact copy remains on this server. Kept until the chunk is deleted.
};

// Cumulative raw bytes of one device since the server started, and its present load.
struct DeviceStatistics {
  DeviceId device_id{};
  std::uint64_t used_bytes = 0;
  std::uint64_t client_read_bytes = 0;
  std::uint64_t repair_read_bytes = 0;
  std::uint64_t repair_write_bytes = 0;
  std::uint64_t drain_write_bytes = 0;
  std::uint64_t scrub_read_bytes = 0;
  double busy_fraction = 0;
  std::uint64_t replication_read_bytes = 0;
  std::uint64_t chunk_count = 0;  // Excludes drained chunks that are cached on flash.
  bool is_evacuating = false;
};

// The chunks of one server on its flash devices and disks. It serves the methods of chunkstore.proto, drains sealed
// data chunks, evicts drained ones from flash, scrubs, and watches its devices. It never decides to delete a chunk.
class ChunkStore {
 public:
  // Recovers the server's devices, at whichever of its paths they are, and formats blank files. Blank block devices are
  // formatted only if the server is new or all its devices are blank. Any other device is failed and untouched.
  // Opening fails, with nothing formatted, if a device has a later format. If the server has no device of its own, it
  // also fails if a device is in use or has another owner, or, for a new server, if one holds unknown data.
  static Task<Result<std::unique_ptr<ChunkStore>>> open(Runtime runtime, ServerId server_id, ClusterView& view,
                                                        KeyRing& key_ring, RpcServer& rpc_server,
                                                        DeviceProvider& device_provider, ChunkStoreOptions options);
  virtual ~ChunkStore() = default;

  virtual std::optional<LocalChunk> find_chunk(ChunkId chunk_id) const = 0;
  // Up to `limit` chunks in id order, from `first_chunk_id` on.
  virtual std::vector<LocalChunk> list_chunks(ChunkId first_chunk_id, std::size_t limit) const = 0;
  virtual Task<Status> seal_chunk(ChunkId chunk_id, std::uint64_t length) = 0;
  virtual Task<Status> delete_chunk(ChunkId chunk_id) = 0;
  // Durably marks every copy of a chunk whose bytes are wrong although its checksums match.
  virtual Task<Status> mark_chunk_damaged(ChunkId chunk_id) = 0;
  // Sets the priority of the further writes of a chunk that is being rebuilt, if it exists.
  virtual void set_repair_margin(ChunkId chunk_id, std::uint32_t margin) = 0;

  // Waits for data chunks that were created, drained, found damaged, lost with their device or stopped accepting
  // appends without a seal, and returns their ids. One consumer.
  virtual Task<std::vector<ChunkId>> take_changed_chunks() = 0;
  // Grows whenever a device fails or is attached.
  virtual std::uint64_t get_device_set_version() const = 0;

  // Attaches the devices that are new in `options`, and closes those that it no longer lists. Changes nothing if a new
  // device is unusable, or if one that would be closed works and is not evacuated (kConflict).
  virtual Task<Status> reconfigure_devices(ChunkStoreOptions options) = 0;
  // Distinguishes sites that were created from one configuration. 0 if no device names a site.
  virtual std::uint64_t get_site_id() const = 0;
  // Writes `site_id` to the devices that name no site, in the background. kInvalidArgument if they name another.
  virtual Status adopt_site_id(std::uint64_t site_id) = 0;
  virtual std::vector<pb::DeviceInfo> get_devices() const = 0;
  virtual std::vector<DeviceStatistics> get_device_statistics() const = 0;
  // Of the last append of file data. Thread-safe.
  virtual TimePoint get_last_ingest_time() const = 0;
  virtual pb::ServerLoad get_load() const = 0;
};

}  // namespace paldera
