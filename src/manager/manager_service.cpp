#include "manager/manager_service.h"

#include "base/checksum.h"
#include "base/log.h"
#include "manager/heartbeat_sender.h"
#include "manager/site_manager.h"
#include "rpc/audited_method.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kMaxStatusTimeout = 60s;

bool may_see_beamline(const Principal& principal, const std::string& beamline_name) {
  return std::ranges::any_of(principal.get_key().grants(), [&](const pb::Grant& grant) {
    return grant.path_prefix() == "/" || get_beamline_name(grant.path_prefix()) == beamline_name;
  });
}

bool may_write_in_beamline(const Principal& principal, const std::string& beamline_name) {
  return principal.has_permission(pb::PERMISSION_WRITE, "/" + beamline_name) ||
         std::ranges::any_of(principal.get_key().grants(), [&](const pb::Grant& grant) {
           return get_beamline_name(grant.path_prefix()) == beamline_name &&
                  principal.has_permission(pb::PERMISSION_WRITE, grant.path_prefix());
         });
}

template <typename Beamline>
void remove_hidden_beamlines(google::protobuf::RepeatedPtrField<Beamline>& beamlines, const Principal& principal) {
  const auto is_hidden = [&](const Beamline& beamline) { return !may_see_beamline(principal, beamline.name()); };
  beamlines.erase(std::remove_if(beamlines.begin(), beamlines.end(), is_hidden), beamlines.end());
}

template <typename Proposal>
void remove_hidden_proposals(google::protobuf::RepeatedPtrField<Proposal>& proposals, const Principal& principal) {
  const auto is_hidden = [&](const Proposal& proposal) { return !principal.has_overlapping_grant(proposal.path()); };
  proposals.erase(std::remove_if(proposals.begin(), proposals.end(), is_hidden), proposals.end());
}

void remove_hidden_status(pb::SiteStatus& status, const Principal& principal) {
  remove_hidden_beamlines(*status.mutable_beamlines(), principal);
  remove_hidden_proposals(*status.mutable_proposals(), principal);
  auto& datasets = *status.mutable_held_back_datasets();
  const auto is_hidden = [&](const auto& dataset) {
    return !principal.has_permission(pb::PERMISSION_READ, dataset.path());
  };
  datasets.erase(std::remove_if(datasets.begin(), datasets.end(), is_hidden), datasets.end());
  if (principal.has_permission(pb::PERMISSION_ADMIN, "/")) return;
  for (pb::ServerStatus& server : *status.mutable_servers()) {
    for (pb::DeviceStatus& device : *server.mutable_devices()) device.mutable_info()->clear_path();
  }
}

void remove_hidden_map_entries(pb::ClusterMap& map, const Principal& principal) {
  remove_hidden_beamlines(*map.mutable_settings()->mutable_beamlines(), principal);
  if (map.has_proposals()) remove_hidden_proposals(*map.mutable_proposals()->mutable_refusals(), principal);
  if (principal.has_permission(pb::PERMISSION_ADMIN, "/")) return;
  for (pb::ServerInfo& server : *map.mutable_servers()) {
    for (pb::DeviceInfo& device : *server.mutable_devices()) device.clear_path();
  }
}

Status mark_devices_failed(pb::ClusterMap& map, const pb::DeclareDevicesDead::Request& request) {
  const auto server = std::ranges::find(*map.mutable_servers(), request.server_id(), &pb::ServerInfo::server_id);
  if (server == map.mutable_servers()->end()) {
    return make_unknown_server_error(ServerId{request.server_id()});
  }
  if (server->state() != pb::SERVER_STATE_DOWN) {
    return make_error(ErrorCode::kConflict, "server {} is not down, so it reports its own devices", server->name());
  }
  for (const std::uint64_t device_id : request.device_ids()) {
    const auto device = std::ranges::find(*server->mutable_devices(), device_id, &pb::DeviceInfo::device_id);
    if (device == server->mutable_devices()->end()) {
      return make_error(ErrorCode::kNotFound, "server {} has no device {}", server->name(), DeviceId{device_id});
    }
    device->set_is_failed(true);
  }
  return {};
}

class ManagerServiceImpl final : public ManagerService {
 public:
  ManagerServiceImpl(Dependencies dependencies, ChunkStore& chunk_store, ShardRouter& router)
      : dependencies_(dependencies),
        router_(router),
        heartbeat_(dependencies.runtime.clock),
        map_store_(dependencies.runtime, dependencies.server_id, dependencies.view, dependencies.rpc_server,
                   dependencies.rpc_client, dependencies.coordinator),
        key_store_(dependencies.runtime, dependencies.view, dependencies.key_ring, dependencies.rpc_server,
                   dependencies.rpc_client, dependencies.coordinator, [this] { heartbeat_.request_execution(); }),
        election_(dependencies.runtime, dependencies.server_id, dependencies.incarnation, dependencies.view,
                  dependencies.rpc_client, dependencies.coordinator, map_store_, key_store_),
        prober_(dependencies.runtime, dependencies.server_id, dependencies.view, election_),
        gate_(dependencies.runtime.clock, heartbeat_, [&chunk_store] { return chunk_store.get_load(); }),
        sender_(dependencies.runtime, dependencies.server_id, dependencies.incarnation, dependencies.view,
                {chunk_store, map_store_, key_store_, election_, prober_, gate_.get_pacer(), history_}) {
    register_methods();
    tasks_.spawn_task(key_store_.run_reload_loop());
    dependencies.key_ring.set_refresh_function([this] { return key_store_.wait_for_reload(); });
  }

  ~ManagerServiceImpl() override { dependencies_.key_ring.set_refresh_function({}); }

  AdmissionGate& get_admission_gate() override { return gate_; }
  void add_manager_task(ManagerTask function) override { manager_tasks_.push_back(std::move(function)); }

  void start_service(HeartbeatSources sources) override { tasks_.spawn_task(join_and_serve(std::move(sources))); }

  void stop_service() override {
    tasks_.cancel_tasks();
    site_manager_.reset();
  }

  Task<Status> wait_for_stored_map() override { return map_store_.join_site(); }

  Task<Status> change_map(MapStore::MapChange change, Deadline deadline) override {
    CO_RETURN_IF_ERROR(co_await map_store_.change_map(std::move(change), deadline));
    heartbeat_.request_execution();
    co_return Status{};
  }

  void update_configured_map(pb::ClusterMap configured_map) override {
    map_store_.update_configured_map(std::move(configured_map));
  }

  std::int64_t get_key_revision() const override { return key_store_.get_revision(); }

  std::uint64_t compute_key_digest() const override { return key_store_.compute_digest(); }

  Task<Status> merge_keys(std::vector<pb::AccessKey> keys, Deadline deadline) override {
    return key_store_.merge_keys(std::move(keys), deadline);
  }
  void set_revocation_saver(RevocationSaver save_revocation) override {
    key_store_.set_revocation_saver(std::move(save_revocation));
  }
  Task<void> restore_revocations(std::vector<pb::AccessKey> keys) override {
    return key_store_.restore_revocations(std::move(keys));
  }
  void set_peer_revocation(PeerRevocation revoke_at_peer) override {
    key_store_.set_peer_revocation(std::move(revoke_at_peer));
  }

 private:
  void register_methods() {
    RpcServer& server = dependencies_.rpc_server;
    server.register_method<pb::SendHeartbeat>(Access::kServer, bind_handler(&ManagerServiceImpl::handle_heartbeat));
    server.register_method<pb::ProbeServer>(Access::kServer, bind_handler(&ManagerServiceImpl::handle_probe));
    server.register_method<pb::GetManagerStatus>(Access::kServer,
                                                 bind_handler(&ManagerServiceImpl::get_manager_status));
    server.register_method<pb::GetStatus>(Access::kAnyKey, bind_handler(&ManagerServiceImpl::get_status));
    server.register_method<pb::GetClusterMap>(Access::kAnyKey, bind_handler(&ManagerServiceImpl::get_cluster_map));
    server.register_method<pb::ReportWriterActivity>(Access::kAnyKey,
                                                     bind_handler(&ManagerServiceImpl::report_writer_activity));
    server.register_method<pb::GetBacklog>(Access::kServer, bind_handler(&ManagerServiceImpl::get_backlog));
    register_audited_method<pb::DeclareDevicesDead>(server, bind_handler(&ManagerServiceImpl::declare_devices_dead));
  }

  template <typename Response, typename Request>
  std::function<Task<Response>(CallContext&, Request)> bind_handler(
      Task<Response> (ManagerServiceImpl::*handler)(CallContext&, Request)) {
    return std::bind_front(handler, this);
  }

  Task<void> join_and_serve(HeartbeatSources sources) {
    if (!(co_await map_store_.join_site()).is_ok()) co_return;
    tasks_.spawn_task(track_down_times(dependencies_.runtime.clock, dependencies_.view, down_times_));
    tasks_.spawn_task(election_.run_election_loop());
    tasks_.spawn_task(prober_.run_probe_loop());
    tasks_.spawn_task(sender_.run_heartbeat_loop(std::move(sources), heartbeat_));
    for (;;) {
      follow_election();
      co_await election_.get_change_condition().wait();
    }
  }

  void follow_election() {
    const std::int64_t term = election_.get_manager().term();
    if (site_manager_ && site_manager_->get_term() != term) {
      log_info("no longer the manager: server_id={} took over", election_.get_manager().server_id());
      site_manager_.reset();
    }
    if (!site_manager_ && election_.is_manager()) {
      log_info("became the manager: term={}", term);
      site_manager_ = std::make_unique<SiteManager>(dependencies_.runtime.clock, dependencies_.server_id,
                                                    dependencies_.view, dependencies_.key_ring, router_, map_store_,
                                                    key_store_, election_, history_, down_times_, manager_tasks_);
    }
    heartbeat_.request_execution();
  }

  static Error make_not_manager_error() { return {ErrorCode::kNotLeader, "this server is not the manager"}; }

  Task<Result<pb::SendHeartbeat::Response>> handle_heartbeat(CallContext&, pb::SendHeartbeat::Request request) {
    if (!site_manager_ || site_manager_->get_term() != request.term()) co_return make_not_manager_error();
    co_return site_manager_->handle_heartbeat(request);
  }

  Task<Result<pb::ProbeServer::Response>> handle_probe(CallContext&, pb::ProbeServer::Request request) {
    election_.observe_manager(request.manager());
    if (request.requests_heartbeat()) heartbeat_.request_execution();
    pb::ProbeServer::Response response;
    *response.mutable_manager() = election_.get_manager();
    response.set_is_manager_responsive(election_.is_manager_responsive());
    response.set_secret_generation(dependencies_.key_ring.get_secrets().current.generation);
    co_return response;
  }

  Task<Result<pb::GetManagerStatus::Response>> get_manager_status(CallContext&, pb::GetManagerStatus::Request request) {
    if (!site_manager_) co_return make_not_manager_error();
    pb::GetManagerStatus::Response response;
    CO_ASSIGN_OR_RETURN(*response.mutable_status(), co_await site_manager_->request_status(std::move(request)));
    co_return response;
  }

  Task<Result<pb::GetStatus::Response>> get_status(CallContext& call, pb::GetStatus::Request request) {
    Clock& clock = dependencies_.runtime.clock;
    const Deadline deadline = std::min(call.deadline, clock.get_deadline(kMaxStatusTimeout));
    pb::GetManagerStatus::Request manager_request;
    manager_request.set_includes_devices(request.includes_devices());
    manager_request.set_includes_history(request.includes_history());
    for (;;) {
      auto reply = co_await election_.call_manager<pb::GetManagerStatus>(manager_request, deadline);
      if (reply.is_ok()) {
        pb::GetStatus::Response response;
        *response.mutable_status() = std::move(*reply->mutable_status());
        remove_hidden_status(*response.mutable_status(), *call.principal);
        co_return response;
      }
      const Duration retry_delay = dependencies_.view.get_failure_timeout() / 10;
      if (!is_transient(reply.get_error().code) || clock.get_deadline(2 * retry_delay) >= deadline) {
        co_return add_context(reply.get_error(), "the site's manager does not answer");
      }
      co_await clock.sleep_for(retry_delay);
    }
  }

  Task<Result<pb::ReportWriterActivity::Response>> report_writer_activity(CallContext& call,
                                                                          pb::ReportWriterActivity::Request request) {
    for (pb::WriterActivity& activity : *request.mutable_beamlines()) {
      if (!may_write_in_beamline(*call.principal, activity.beamline_name())) continue;
      // The map lists a beamline only after its first file. Sharing the empty name bounds what a caller can add.
      if (find_beamline_settings(dependencies_.view.get_settings(), activity.beamline_name()) == nullptr)
        activity.clear_beamline_name();
      sender_.add_writer_activity(activity);
    }
    co_return pb::ReportWriterActivity::Response();
  }

  Task<Result<pb::GetBacklog::Response>> get_backlog(CallContext& call, pb::GetBacklog::Request request) {
    if (!site_manager_) {
      if (request.is_forwarded()) co_return make_not_manager_error();
      request.set_is_forwarded(true);
      co_return co_await election_.call_manager<pb::GetBacklog>(request, call.deadline);
    }
    const auto& summaries = site_manager_->get_shard_summaries();
    if (summaries.size() < dependencies_.view.get_settings().shard_count()) {
      co_return make_error(ErrorCode::kUnavailable, "only {} shards have reported to the manager", summaries.size());
    }
    pb::GetBacklog::Response response;
    for (const auto& [shard_id, summary] : summaries) {
      response.set_backlog_bytes(response.backlog_bytes() + summary.backlog_bytes());
      response.set_backlog_event_count(response.backlog_event_count() + summary.backlog_event_count());
    }
    co_return response;
  }

  Task<Result<pb::GetClusterMap::Response>> get_cluster_map(CallContext& call, pb::GetClusterMap::Request request) {
    pb::GetClusterMap::Response response;
    for (pb::WriteRefusal& refusal : co_await gate_.list_refusals({}, call.deadline)) {
      if (refusal.beamline_name().empty() || may_see_beamline(*call.principal, refusal.beamline_name())) {
        *response.add_refusals() = std::move(refusal);
      }
    }
    const pb::ClusterMap& map = dependencies_.view.get_map();
    response.set_refusal_digest(get_map_digest());
    if (!request.has_known_version() || request.known_version() != map.version() ||
        (request.has_known_refusal_digest() && request.known_refusal_digest() != response.refusal_digest())) {
      *response.mutable_map() = map;
      remove_hidden_map_entries(*response.mutable_map(), *call.principal);
    }
    co_return response;
  }

  Checksum get_map_digest() {
    const ClusterView& view = dependencies_.view;
    const std::pair state(view.get_map().version(), view.get_refusal_digest());
    if (std::exchange(digested_map_state_, state) != state) {
      map_digest_ = compute_checksum(as_byte_span(view.get_map().SerializeAsString()));
    }
    return map_digest_;
  }

  Task<Result<pb::DeclareDevicesDead::Response>> declare_devices_dead(CallContext& call,
                                                                      pb::DeclareDevicesDead::Request request) {
    const auto change = [&](pb::ClusterMap& map) { return mark_devices_failed(map, request); };
    CO_RETURN_IF_ERROR(co_await change_map(change, call.deadline));
    log_info("{} devices of server_id={} were declared dead", request.device_ids_size(), request.server_id());
    co_return pb::DeclareDevicesDead::Response();
  }

  Dependencies dependencies_;
  ShardRouter& router_;
  CoalescedOperation heartbeat_;
  SiteHistory history_;
  DownTimes down_times_;
  MapStore map_store_;
  KeyStore key_store_;
  Election election_;
  PeerProber prober_;
  ServerGate gate_;
  HeartbeatSender sender_;
  std::optional<std::pair<std::uint64_t, std::uint64_t>> digested_map_state_;  // Its version and refusal digest.
  Checksum map_digest_ = 0;
  std::vector<ManagerTask> manager_tasks_;
  std::unique_ptr<SiteManager> site_manager_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<ManagerService> ManagerService::create(Dependencies dependencies, ChunkStore& chunk_store,
                                                       ShardRouter& router) {
  return std::make_unique<ManagerServiceImpl>(dependencies, chunk_store, router);
}

}  // namespace paldera
