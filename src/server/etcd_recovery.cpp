#include "server/etcd_recovery.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <cstdio>

#include "base/log.h"
#include "base/scope_exit.h"
#include "io/etcd_coordinator.h"
#include "io/host_and_port.h"
#include "io/tcp_sockets.h"
#include "rpc/audited_method.h"
#include "server/etcd_contents.h"
#include "topology/etcd_member_count.h"

namespace paldera {
namespace {

using std::filesystem::path;

// Shorter than the default timeout of the operator's client, which must live to try the next server.
constexpr Duration kCopyStartTimeout = 30s;
constexpr Duration kCopyReadTimeout = 60s;
constexpr Duration kCopyProbeTimeout = 1s;
constexpr Duration kSnapshotPollInterval = 100ms;
// In failure timeouts.
constexpr int kEvidenceTimeoutFactor = 4;
constexpr int kVerificationEvidenceTimeoutFactor = 2;
constexpr int kVerificationReadTimeoutFactor = 8;
constexpr int kRecoverySettleFactor = 40;
constexpr int kFailureReplayFactor = 8;
constexpr std::size_t kChunkListPageSize = 256;
constexpr const char* kRecoveryKey = "etcd/recovery";

// The same host with a port that is free now.
Result<std::string> choose_private_address(EventLoop& loop, const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort target, parse_host_and_port(address));
  boost::system::error_code error;
  TcpAcceptor acceptor(loop.get_io_context());
  acceptor.open(boost::asio::ip::tcp::v4(), error);
  if (!error) acceptor.bind({boost::asio::ip::address_v4::loopback(), 0}, error);
  const std::uint16_t port = error ? 0 : acceptor.local_endpoint(error).port();
  if (error) return make_error(ErrorCode::kIoError, "cannot find a free port: {}", error.message());
  return format_host_and_port(target.host, port);
}

Status copy_directory(const path& source, const path& state_directory) {
  RETURN_IF_ERROR(remove_host_tree(state_directory));
  RETURN_IF_ERROR(create_host_directories(state_directory));
  std::error_code error;
  std::filesystem::copy(source, state_directory / "etcd", std::filesystem::copy_options::recursive, error);
  if (error) return make_error(ErrorCode::kIoError, "cannot copy {}: {}", source.string(), error.message());
  return {};
}

// Afterwards `copy_directory` holds the previous directory.
Status exchange_directories(const path& directory, const path& copy_directory) {
  ASSIGN_OR_RETURN(const FileDescriptor parent, open_host_file(directory.parent_path(), O_RDONLY));
  if (::syncfs(parent.get()) != 0 ||
      ::renameat2(AT_FDCWD, directory.c_str(), AT_FDCWD, copy_directory.c_str(), RENAME_EXCHANGE) != 0 ||
      ::syncfs(parent.get()) != 0) {
    return make_errno_error("replace", directory);
  }
  return {};
}

// A snapshot is named TERM-INDEX.snap, with 16 hexadecimal digits each.
std::int64_t find_newest_snapshot_index(const path& data_directory) {
  std::int64_t newest_index = 0;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/snap", ignored)) {
    const std::string stem = entry.path().stem();
    std::int64_t index = 0;
    if (entry.path().extension() != ".snap") continue;
    std::from_chars(stem.data() + stem.find('-') + 1, stem.data() + stem.size(), index, 16);
    newest_index = std::max(newest_index, index);
  }
  return newest_index;
}

// The copy of a damaged directory exits, and that of a learner never elects itself.
Task<Status> wait_for_copy(Clock& clock, EtcdMember& copy, EtcdClient& client) {
  const Deadline deadline = clock.get_deadline(kCopyStartTimeout);
  while (copy.is_running() && clock.get_time() < deadline) {
    const auto reply = co_await client.call_cluster(kEtcdRangeTarget, make_etcd_probe_request(),
                                                    clock.get_deadline(kCopyProbeTimeout));
    if (reply.is_ok()) co_return Status{};
    co_await clock.sleep_for(kSnapshotPollInterval);
  }
  co_return Error{ErrorCode::kIoError, "etcd does not start from a copy of its directory"};
}

// --force-new-cluster drops the log entries after the stored commit index, although the database may contain them. A
// member that replayed that log would get other revisions. After a later snapshot, members receive the database
// instead.
Task<Status> force_snapshot(Clock& clock, EtcdClient& client, Coordinator& coordinator, ServerConfig server,
                            Deadline deadline) {
  // This write also shows that the copy applies new entries.
  CO_RETURN_IF_ERROR(co_await overwrite_entry(coordinator, kRecoveryKey, server.name, deadline));
  CO_ASSIGN_OR_RETURN(const nlohmann::json status,
                      co_await client.call_member(server.etcd_client_address, "/v3/maintenance/status",
                                                  nlohmann::json::object(), deadline));
  std::int64_t snapshot_index = get_json_integer(status, "raftIndex");
  // A snapshot counts once the log records it. The writes that cause the second one sync the record of the first.
  for (int snapshot_count = 0; snapshot_count < 2;) {
    CO_RETURN_IF_ERROR(co_await overwrite_entry(coordinator, kRecoveryKey, server.name, deadline));
    co_await clock.sleep_for(kSnapshotPollInterval);
    const std::int64_t index = find_newest_snapshot_index(server.state_directory / "etcd");
    if (index <= snapshot_index) continue;
    snapshot_index = index;
    ++snapshot_count;
  }
  co_return co_await overwrite_entry(coordinator, kRecoveryKey, server.name, deadline);
}

}  // namespace

EtcdRecovery::EtcdRecovery(Components components) : components_(components), node_(components.node) {
  node_.get_rpc_server().register_method<pb::GetEtcdEvidence>(
      Access::kServer,
      [this](CallContext&, pb::GetEtcdEvidence::Request request) -> Task<Result<pb::GetEtcdEvidence::Response>> {
        pb::GetEtcdEvidence::Response response;
        CO_ASSIGN_OR_RETURN(*response.mutable_evidence(), co_await collect_own_evidence(request.includes_records()));
        co_return response;
      });
  register_audited_method<pb::RecoverEtcd>(
      node_.get_rpc_server(),
      [this](CallContext& call, pb::RecoverEtcd::Request request) -> Task<Result<pb::RecoverEtcd::Response>> {
        const ServerId server_id{request.server_id()};
        if (server_id == node_.get_server_id()) {
          CO_RETURN_IF_ERROR(
              co_await recover_cluster(request.allows_update() ? Cause::kOperatorWithUpdate : Cause::kOperator));
          co_return pb::RecoverEtcd::Response();
        }
        const auto response =
            co_await node_.get_rpc_client().call_method<pb::RecoverEtcd>(server_id, request, call.deadline);
        if (!response.has_error(ErrorCode::kUnavailable)) co_return response;
        co_return Error{ErrorCode::kConflict, "it must run: " + response.get_error().message};
      });
}

Task<Result<pb::EtcdEvidence>> EtcdRecovery::collect_own_evidence(bool includes_records) {
  CO_ASSIGN_OR_RETURN(std::vector<pb::ShardLogRecord> records, co_await node_.read_shard_records());
  // The server's own store got its mark together with the devices, so this one may have another site's revisions.
  if (!components_.identity.is_store_verified() && node_.get_chunk_store().get_site_id() != 0) {
    std::ranges::fill(records, pb::ShardLogRecord());
  }
  pb::EtcdEvidence evidence;
  *evidence.mutable_state() = components_.supervisor.get_host_state();
  evidence.set_is_recovering(is_checking_ || node_.get_runtime().clock.get_time() < recovery_end_time_);
  evidence.set_map_version(node_.get_view().get_map().version());
  evidence.set_key_revision(node_.get_key_revision());
  const ChunkStore& chunk_store = node_.get_chunk_store();
  for (const pb::DeviceInfo& device : chunk_store.get_devices()) {
    if (device.tier() == pb::TIER_FLASH && !device.is_failed()) evidence.add_working_flash_ids(device.device_id());
  }
  evidence.set_saved_map_version(components_.saved_records.get_map().version());
  if (includes_records) *evidence.mutable_saved_map() = components_.saved_records.get_map();
  for (const pb::ShardLogRecord& record : records) {
    pb::EtcdEvidence::Shard& shard = *evidence.add_shards();
    shard.set_revision(record.revision());
    if (includes_records) *shard.mutable_record() = record;
  }
  for (ChunkId first_id{make_log_segment_id(ShardId{0}, 0)};;) {
    const std::vector<LocalChunk> chunks = chunk_store.list_chunks(first_id, kChunkListPageSize);
    for (const LocalChunk& chunk : chunks) {
      const auto index = static_cast<int>(to_integer(get_segment_shard(chunk.chunk_id.segment_id)));
      if (index >= evidence.shards_size()) continue;
      pb::EtcdEvidence::Shard& shard = *evidence.mutable_shards(index);
      const std::uint64_t epoch = get_segment_serial(chunk.chunk_id.segment_id);
      shard.set_newest_chunk_epoch(std::max(shard.newest_chunk_epoch(), epoch));
      if (chunk.is_sealed) shard.set_newest_sealed_epoch(std::max(shard.newest_sealed_epoch(), epoch));
      // Later generations are copies of closed log segments. A damaged chunk may have had any length.
      if (chunk.chunk_id.generation > 0 || (chunk.length == 0 && !chunk.is_damaged)) continue;
      shard.set_newest_written_epoch(std::max(shard.newest_written_epoch(), epoch));
    }
    if (chunks.size() < kChunkListPageSize) co_return evidence;
    first_id = chunks.back().chunk_id;
  }
}

Task<Status> EtcdRecovery::collect_site_evidence(SiteEvidence& evidence, Duration timeout, bool includes_records) {
  const Deadline deadline = node_.get_runtime().clock.get_deadline(timeout);
  const auto servers = node_.get_view().get_map().servers();
  pb::GetEtcdEvidence::Request request;
  request.set_includes_records(includes_records);
  std::vector<Task<Result<pb::GetEtcdEvidence::Response>>> calls;
  for (const pb::ServerInfo& server : servers) {
    calls.push_back(
        node_.get_rpc_client().call_method<pb::GetEtcdEvidence>(ServerId{server.server_id()}, request, deadline));
  }
  Status status;
  for (int index = 0; const auto& response : co_await wait_for_all(std::move(calls))) {
    const pb::ServerInfo& server = servers[index++];
    if (response.is_ok() && !components_.supervisor.is_foreign_host(response->evidence().state())) {
      evidence[ServerId{server.server_id()}] = response->evidence();
    } else if (response.is_ok()) {
      status = make_error(ErrorCode::kConflict,
                          "{} has the volumes of another installation of the site, with site_id={:016x}", server.name(),
                          response->evidence().state().site_id());
    } else if (status.is_ok()) {
      status = make_error(ErrorCode::kConflict,
                          "every server must run, if necessary with blank devices, but {} does not answer: {}",
                          server.name(), response.get_error().message);
    }
  }
  co_return status;
}

Result<std::unique_ptr<EtcdClient>> EtcdRecovery::create_member_client(const std::string& address) {
  return EtcdClient::create(components_.loop, {.addresses = {address}, .tls = components_.inputs.secrets.cluster_tls});
}

Task<Status> EtcdRecovery::verify_own_member(bool needs_most_servers) {
  const ClusterView& view = node_.get_view();
  SiteEvidence evidence;
  const Status replies =
      co_await collect_site_evidence(evidence, kVerificationEvidenceTimeoutFactor * view.get_failure_timeout());
  if (needs_most_servers && !replies.is_ok() &&
      std::cmp_less(evidence.size() + view.get_settings().parity_chunk_count(), view.get_map().servers_size())) {
    co_return make_error(ErrorCode::kUnavailable, "only {} servers reply", evidence.size());
  }
  CO_ASSIGN_OR_RETURN(const auto client, create_member_client(components_.inputs.get_server().etcd_client_address));
  EtcdCoordinator coordinator(*client, node_.get_runtime());
  const Deadline deadline =
      node_.get_runtime().clock.get_deadline(kVerificationReadTimeoutFactor * view.get_failure_timeout());
  const Result<EtcdContents> contents =
      co_await read_etcd_contents(*client, coordinator, view.get_settings().shard_count(), deadline);
  if (contents.is_ok()) co_return check_no_update_is_lost(evidence, *contents);
  // A value that is damaged or has a later format is no sign of a rollback, and the reader of its key reports it.
  co_return contents.has_error(ErrorCode::kTimeout) ? to_status(contents) : Status{};
}

// The bounds cover a file that is damaged.
std::size_t EtcdRecovery::get_saved_voter_count() const {
  const pb::ClusterMap& map = node_.get_view().get_map();
  return std::min({components_.member.get_saved_voter_count(), static_cast<std::size_t>(map.servers_size()),
                   get_etcd_member_count(map.settings().parity_chunk_count(), SIZE_MAX)});
}

bool EtcdRecovery::can_omit_silent_server(const SiteEvidence& evidence) const {
  const pb::ClusterMap& map = node_.get_view().get_map();
  std::vector<ServerId> silent_ids;
  for (const pb::ServerInfo& server : map.servers()) {
    if (!evidence.contains(ServerId{server.server_id()})) silent_ids.push_back(ServerId{server.server_id()});
  }
  const std::size_t min_voter_count = std::max(
      get_saved_voter_count(),
      std::min<std::size_t>(get_min_etcd_member_count(map.settings().parity_chunk_count()), map.servers_size()));
  return silent_ids.size() == 1 &&
         can_recover_without_server(evidence, node_.get_server_id(), silent_ids.front(), min_voter_count);
}

Task<Status> EtcdRecovery::recover_cluster(Cause cause) {
  const Semaphore::Permit permit = co_await recovery_mutex_.acquire_permit();
  Clock& clock = node_.get_runtime().clock;
  if (clock.get_time() < recovery_end_time_) co_return Status{};
  if (cause != Cause::kStaleQuorum && cause == failed_cause_ && clock.get_time() < failure_end_time_) {
    co_return last_failure_;
  }
  if (!components_.member.get_state().has_directory())
    co_return Error{ErrorCode::kNotFound, "it has no etcd directory"};
  // Set before the others are asked, so that of two concurrent recoveries at least one sees the other.
  is_checking_ = true;
  const ScopeExit end_check([this] { is_checking_ = false; });
  SiteEvidence evidence;
  const ClusterView& view = node_.get_view();
  const Status replies = co_await collect_site_evidence(evidence, kEvidenceTimeoutFactor * view.get_failure_timeout(),
                                                        cause == Cause::kOperatorWithUpdate);
  if (!replies.is_ok() &&
      (cause != Cause::kStaleQuorum || clock.get_time() < failure_end_time_ || !can_omit_silent_server(evidence))) {
    co_return replies;
  }
  // A site that has shrunk can have more voters than it would create.
  const std::size_t member_count =
      std::max(get_etcd_member_count(view.get_settings().parity_chunk_count(), view.get_map().servers_size()),
               get_saved_voter_count());
  CO_RETURN_IF_ERROR(check_quorum_is_lost(evidence, node_.get_server_id(), member_count));

  const bool has_other_directory = std::ranges::any_of(evidence, [&](const auto& entry) {
    const pb::EtcdHostState& state = entry.second.state();
    return entry.first != node_.get_server_id() && state.has_directory() && !state.is_stale();
  });
  components_.supervisor.suspend_supervision();
  Status status = co_await replace_directory(std::move(evidence), cause);
  components_.supervisor.resume_supervision();
  if (status.is_ok()) {
    recovery_end_time_ = clock.get_deadline(kRecoverySettleFactor * node_.get_view().get_failure_timeout());
  }
  if (!status.is_ok() && !replies.is_ok() && !has_other_directory) {
    // The silent server may have a better directory, so the caller must not conclude that all are stale.
    status = add_context(replies.get_error(), status.get_error().message);
  }
  // The caller must not repeat a failed attempt as if it had not been made.
  last_failure_ = !status.is_ok() && is_transient(status.get_error().code)
                      ? Status(Error{ErrorCode::kIoError, status.get_error().message})
                      : status;
  failed_cause_ = cause;
  if (!status.is_ok())
    failure_end_time_ = clock.get_deadline(kFailureReplayFactor * node_.get_view().get_failure_timeout());
  co_return last_failure_;
}

Task<Result<EtcdContents>> EtcdRecovery::read_forced_copy(ServerConfig server, const SiteEvidence* update_source) {
  EventLoop& loop = components_.loop;
  CO_ASSIGN_OR_RETURN(server.etcd_client_address, choose_private_address(loop, server.etcd_client_address));
  CO_ASSIGN_OR_RETURN(server.etcd_peer_address, choose_private_address(loop, server.etcd_peer_address));
  CO_ASSIGN_OR_RETURN(const auto copy, EtcdMember::open(loop, components_.inputs.site, server));
  CO_RETURN_IF_ERROR(co_await copy->force_new_cluster());
  CO_ASSIGN_OR_RETURN(const auto client, create_member_client(server.etcd_client_address));
  EtcdCoordinator coordinator(*client, node_.get_runtime());
  CO_RETURN_IF_ERROR(co_await wait_for_copy(node_.get_runtime().clock, *copy, *client));
  const Deadline deadline = node_.get_runtime().clock.get_deadline(kCopyReadTimeout);
  const std::uint32_t shard_count = node_.get_view().get_settings().shard_count();
  if (update_source != nullptr) {
    CO_ASSIGN_OR_RETURN(const EtcdContents contents,
                        co_await read_etcd_contents(*client, coordinator, shard_count, deadline));
    CO_ASSIGN_OR_RETURN(EtcdUpdate update, plan_etcd_update(*update_source, contents));
    CO_RETURN_IF_ERROR(co_await apply_etcd_update(coordinator, std::move(update), kRecoveryKey, deadline));
  }
  CO_RETURN_IF_ERROR(co_await force_snapshot(node_.get_runtime().clock, *client, coordinator, server, deadline));
  CO_RETURN_IF_ERROR(co_await verify_key_records(coordinator, deadline));
  co_return co_await read_etcd_contents(*client, coordinator, shard_count, deadline);
}

Task<Status> EtcdRecovery::replace_directory(SiteEvidence evidence, Cause cause) {
  ServerConfig copy_server = components_.inputs.get_server();
  const path directory = copy_server.state_directory / "etcd";
  copy_server.state_directory /= "etcd-recovery";
  const path copy_state = copy_server.state_directory;
  co_await components_.member.stop_process();
  CO_RETURN_IF_ERROR(co_await components_.loop.run_blocking([=] { return copy_directory(directory, copy_state); }));
  const SiteEvidence* const update_source = cause == Cause::kOperatorWithUpdate ? &evidence : nullptr;
  CO_ASSIGN_OR_RETURN(const EtcdContents contents, co_await read_forced_copy(copy_server, update_source));
  CO_RETURN_IF_ERROR(cause != Cause::kStaleQuorum ? check_contents_are_current(evidence, contents)
                                                  : check_no_update_is_lost(evidence, contents));
  CO_RETURN_IF_ERROR(
      co_await components_.loop.run_blocking([=] { return exchange_directories(directory, copy_state / "etcd"); }));
  log_warning("started a new etcd cluster from {}; its previous contents are in {}", directory.string(),
              copy_state.string());
  co_return co_await components_.member.start_from_directory();
}

}  // namespace paldera
