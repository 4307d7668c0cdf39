#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/file_writer.h"
#include "client/shared_budgets.h"
#include "client/staged_file.h"
#include "client/store_reader.h"
#include "io/runtime.h"
#include "proto/chunkstore.pb.h"
#include "rpc/rpc_client.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

struct ClientOptions {
  // Any of the site's servers; the others are learned from the cluster map.
  std::vector<std::string> seed_addresses;
  // Instead of seeds: reach the site across the WAN, by these addresses only and with TLS.
  std::optional<pb::PeerSite> remote_site;
  Credentials credentials;
  // Bounds the data of open files and of reads in progress.
  std::uint64_t memory_budget_bytes = 512 * kMiB;
  // How long an operation retries without progress before it fails. Throttling is progress.
  Duration operation_timeout = 60s;
  pb::IoClass io_class = pb::IO_CLASS_CLIENT;
  // If set, the client follows the changes of remote_site that this function returns.
  std::function<const pb::PeerSite&()> get_current_remote_site;
  std::function<Duration()> get_round_trip_time;  // As in RpcClientOptions.
  // Servers only: the rows replace stored ones, so they are not subject to admission control.
  bool is_relocation = false;
  // If set, it applies besides memory_budget_bytes, and must outlive the client.
  SharedBudgets* shared_budgets = nullptr;
  // Lookups and listings show a staged file as it was at its last close, or not at all.
  bool hides_open_files = false;
  // connect() also succeeds while no server has read the cluster map from etcd. The role, format and settings are then
  // those of a server's configuration file.
  bool accepts_configured_map = false;
};

// Returns an error if nobody waits for a mutation any more. The mutation is then not sent. `destroyed_entries` are
// those that it would remove or replace, as far as the client has looked them up.
using CallerCheck = std::function<Status(const std::vector<pb::Entry>& destroyed_entries)>;

struct CreateOptions {
  pb::Attributes attributes;
  bool creates_parents = true;
  // Closing over a file with the same bytes succeeds. In a staging dataset it replaces any file that is not open.
  bool accepts_identical = true;
  std::uint64_t relocated_file_id = 0;
  std::uint64_t relocated_staged_id = 0;
  // Called whenever bytes of the file have become durable on k+m servers, with their count.
  std::function<void(std::uint64_t)> on_progress;
  // If the dataset is finished while the file is open, the failing close saves its bytes under `.recovered/`. A caller
  // that still has the bytes can turn this off.
  bool recovers_after_finish = true;
  std::uint64_t inode_number = 0;  // Stored for the mount.
  CallerCheck check_caller;        // Optional. For the close.
};

struct ReservedRows {
  std::uint64_t draft_id = 0;
  std::vector<pb::Extent> extents;  // Each at file offset 0.
};

struct NameState {
  std::optional<pb::Entry> entry;  // Unset if the name is known not to exist.
  Status creation_status;          // For a free name: the error with which a new file would be refused now.
  bool is_staging = false;         // For a free name: it lies in a staging dataset.
};

// The one write path and read path, for one thread. Paths are normalized here. It must outlive its readers and writers.
class Client : public StoreReader {
 public:
  // Returns the next bytes of a file, in order, and an empty buffer at its end.
  using BlockSource = std::function<Task<Result<Buffer>>()>;

  // Fails quickly if the key is wrong or no seed accepts connections.
  static Task<Result<std::unique_ptr<Client>>> connect(Runtime runtime, ClientOptions options);

  // Passes this client's open segments on to other writers. Call it before a clean exit.
  virtual Task<void> release_segments() = 0;

  // Refuses here, as far as is known, what would fail later: a read-only or full site. Does not look the name up.
  virtual Task<Result<std::unique_ptr<FileWriter>>> create_file(std::string path, CreateOptions options) = 0;
  // Creates, writes and closes.
  Task<Result<pb::Entry>> put_file(std::string path, Buffer data, CreateOptions options = {});
  // In a staging dataset. kConflict while another writer has the file.
  virtual Task<Result<std::unique_ptr<StagedFileWriter>>> open_staged_file(std::string path,
                                                                           StagedOpenOptions options) = 0;
  // Needs no round trip: `entry` is that of a staged file, from an earlier response.
  virtual std::unique_ptr<LiveFileReader> open_live_file(pb::Entry entry) = 0;
  // Renews the lease of a draft that another client with this key has saved, for as long as the result exists.
  virtual std::shared_ptr<void> lease_draft(std::string_view dataset_path, std::uint64_t draft_id) = 0;
  // Servers only, in format 2. Stores rows of at most the full size, and keeps their space with one draft, whose lease
  // the caller renews. ApplyEvent can then publish each row as a file.
  virtual Task<Result<ReservedRows>> reserve_rows(std::string dataset_path, std::vector<BufferList> rows) = 0;

  // Succeeds if the closed file `path` has the `size` bytes of `read_block` and is saved; a server compares them with
  // every stored cell, and stores damaged rows again. kAlreadyExists for other bytes. The key that stored the
  // file needs only the write grant. If the result `is_lost`, nothing is saved yet: the caller must publish the bytes
  // with its sequence number as WriteFile.identical_file_id.
  virtual Task<Result<pb::Entry>> confirm_repeated_write(std::string path, std::uint64_t size,
                                                         std::optional<Checksum> checksum, BlockSource read_block) = 0;

  // Reads a saved draft of this key. The caller must not read past its size.
  virtual std::unique_ptr<FileReader> open_draft(std::string path, std::uint64_t draft_id) = 0;
  // Needs no round trip: `entry` and `layout` come from an earlier response.
  virtual std::unique_ptr<FileReader> open_file_with_layout(std::string dataset_path, pb::Entry entry,
                                                            pb::Layout layout) = 0;

  // As look_up_entry(), but kNotFound means only that this site does not have the name.
  virtual Task<Result<pb::Entry>> look_up_local_entry(std::string path) = 0;
  // As look_up_entry(), but a free name is not an error.
  Task<Result<NameState>> look_up_name(std::string path) { return look_up_name_in(std::move(path), std::nullopt); }
  // The same, but kExpired if the directory of `path` is not the expected one. Older servers do not check that.
  virtual Task<Result<NameState>> look_up_name_in(std::string path, std::optional<pb::ExpectedEntry> directory) = 0;

  // Fills in the request id, and the dataset if it is empty and the operation has a path. Batched with other mutations
  // of the same shard and retried; a status other than success is returned as the error.
  virtual Task<Result<pb::MutationResult>> apply_checked_mutation(pb::Mutation mutation, CallerCheck check_caller) = 0;
  Task<Result<pb::MutationResult>> apply_mutation(pb::Mutation mutation) {
    return apply_checked_mutation(std::move(mutation), {});
  }
  Task<Result<pb::Entry>> make_directory(std::string path, bool creates_parents, pb::Attributes attributes = {});
  // As make_directory() without creates_parents. An admin key thereby states that no lost primary had such a dataset.
  Task<Result<pb::Entry>> declare_new_directory(std::string path);
  Task<Result<pb::Entry>> make_symlink(std::string path, std::string target, pb::Attributes attributes = {});
  // Replaces an entry only in a staging dataset, and not with `keeps_target`.
  Task<Result<pb::Entry>> rename_entry(std::string old_path, std::string new_path, bool keeps_target = false);
  // In a staging dataset.
  Task<Result<pb::Entry>> make_hard_link(std::string old_path, std::string new_path);
  Task<Result<pb::Entry>> set_attributes(std::string path, pb::Attributes attributes);
  Task<Status> remove_directory(std::string path);
  Task<Status> delete_file(std::string path);
  // Makes the directory and its parents if necessary. kNotEmpty for an ordinary dataset with entries.
  Task<Status> stage_dataset(std::string dataset_path);
  // For a staging dataset it returns once all files are immutable, and waits for as long as that makes progress.
  Task<Status> finish_dataset(std::string dataset_path, bool is_aborted);

  // As read_events(), but kNotFound means only that this site does not have the dataset.
  virtual Task<Result<pb::ReadEvents::Response>> read_local_events(pb::ReadEvents::Request request) = 0;

  // Calls a method that any server accepts, trying others after a transient error.
  template <typename Method>
  Task<Result<typename Method::Response>> call_site(const typename Method::Request& request) {
    return RpcClient::parse_response<typename Method::Response>(
        call_site_serialized(get_method_id<Method>(), request.SerializeAsString()));
  }
  virtual Task<Result<Reply<Buffer>>> call_site_serialized(MethodId method_id, std::string request) = 0;

  virtual Runtime get_runtime() const = 0;
  // Kept current in the background.
  virtual const ClusterView& get_view() const = 0;
  const pb::SiteSettings& get_settings() const final { return get_view().get_settings(); }
  virtual ShardRouter& get_router() = 0;
};

}  // namespace paldera
