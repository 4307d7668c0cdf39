#include "fsck/fsck.h"

#include "base/semaphore.h"
#include "base/task_group.h"
#include "fsck/checks.h"
#include "replication/dataset_positions.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr std::uint64_t kConcurrentCheckCount = 16;

class Fsck {
 public:
  Fsck(Client& client, const FsckOptions& options)
      : context_{client, options},
        map_(client.get_view().get_map()),
        rpc_client_(RpcClient::create(client.get_runtime(), {options.client_options.credentials})) {}

  Task<FsckCounts> run_checks() {
    for (const ShardId shard_id : list_shards()) {
      co_await start_check(fmt::format("shard {}", shard_id), check_shard_datasets(shard_id));
    }
    for (const pb::ServerInfo& server : map_.servers()) co_await start_check(server.name(), check_server(server));
    if (context_.options.compares_sites) co_await start_check(map_.peer().site_name(), compare_with_peer());
    co_await checks_.join_tasks();
    co_return context_.counts;
  }

 private:
  std::vector<ShardId> list_shards() const {
    std::vector<ShardId> shard_ids;
    for (std::uint32_t index = 0; index < map_.settings().shard_count(); ++index) shard_ids.push_back(ShardId{index});
    return shard_ids;
  }

  Task<void> start_check(std::string subject, Task<Status> check) {
    checks_.spawn_task(finish_check(std::move(subject), std::move(check), co_await slots_.acquire_permit()));
  }

  Task<void> finish_check(std::string subject, Task<Status> check, [[maybe_unused]] Semaphore::Permit slot = {}) const {
    const Status status = co_await check;
    if (!status.is_ok()) co_await context_.report_finding(Severity::kUnchecked, subject, status.get_error().message);
  }

  Task<Status> check_shard_datasets(ShardId shard_id) {
    pb::ListDatasets::Request request;
    request.set_shard_id(to_integer(shard_id));
    return visit_datasets(context_.client, request, [this](const pb::Dataset& dataset) -> Task<Status> {
      // Such a record only marks a diverged or discarded history, and has no events to read.
      if (dataset.state() == pb::DATASET_STATE_REMOVED && dataset.last_sequence() == 0) co_return Status{};
      co_await finish_check(dataset.path(), check_dataset(context_, dataset.path()));
      co_return Status{};
    });
  }

  Task<Status> check_server(const pb::ServerInfo& server) {
    rpc_client_->set_addresses(ServerId{server.server_id()}, {server.address()});
    for (const ShardId shard_id : list_shards()) {
      CO_RETURN_IF_ERROR(co_await check_chunks(context_, *rpc_client_, server, shard_id));
    }
    co_return Status{};
  }

  // After a promotion the histories may differ legitimately.
  Task<Status> compare_with_peer() {
    const bool is_primary = is_primary_site(map_.role());
    if (!is_primary && map_.role() != pb::SITE_ROLE_REPLICA) co_return Status{};
    ClientOptions options = context_.options.client_options;
    options.remote_site = map_.peer();
    CO_ASSIGN_OR_RETURN(const auto peer, co_await Client::connect(context_.client.get_runtime(), std::move(options)));
    Client& primary = is_primary ? context_.client : *peer;
    Client& replica = is_primary ? *peer : context_.client;
    for (const ShardId shard_id : list_shards()) {
      CO_RETURN_IF_ERROR(co_await compare_sites(context_, primary, replica, shard_id));
    }
    co_return Status{};
  }

  FsckContext context_;
  pb::ClusterMap map_;
  std::unique_ptr<RpcClient> rpc_client_;
  Semaphore slots_{kConcurrentCheckCount};
  TaskGroup checks_;
};

}  // namespace

Task<FsckCounts> run_fsck(Client& client, FsckOptions options) {
  Fsck fsck(client, options);
  co_return co_await fsck.run_checks();
}

}  // namespace paldera
