#include "server/run_server.h"

#include "base/allocator.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "io/core_count.h"
#include "io/etcd_coordinator.h"
#include "io/file_device.h"
#include "io/io_loops.h"
#include "io/loop_thread.h"
#include "io/memory_release.h"
#include "io/rocksdb_store.h"
#include "io/tcp_sockets.h"
#include "s3/gateway.h"
#include "security/audit_log.h"
#include "server/bounded_audit_log.h"
#include "server/certificate_expiry.h"
#include "server/etcd_policy.h"
#include "server/etcd_quorum_guard.h"
#include "server/loop_count.h"
#include "server/process_service.h"
#include "server/secret_check.h"
#include "server/state_space_monitor.h"
#include "status/status_server.h"

namespace paldera {
namespace {

// The kernel can hold the devices of a killed process for a moment, until its last I/O has completed.
constexpr Duration kDeviceReleaseTimeout = 3s;
constexpr Duration kVolumePollInterval = 250ms;
constexpr int kAuditTimeoutFactor = 20;  // In failure timeouts, like the timeout of a device.

enum class ServerExit { kStop, kRestart };

struct ServerSetup {
  const ServerInvocation& invocation;
  const ServerInputs& inputs;
  const SiteConfig& site;
  const ServerConfig& server;
  const SiteSecrets& secrets;
};

EtcdClientOptions make_etcd_client_options(const ServerSetup& setup) {
  EtcdClientOptions options{.tls = setup.secrets.cluster_tls,
                            .suspicion_delay = Duration(setup.site.settings.failure_timeout_ns()) / 5};
  // The client searches in this order until it knows the members, which racks spread over the whole list.
  const std::vector<ServerId> member_ids = choose_initial_etcd_members(
      make_configured_map(setup.site, ""),
      get_etcd_member_count(setup.site.settings.parity_chunk_count(), setup.site.servers.size()));
  for (const bool is_member : {true, false}) {
    for (const ServerConfig& server : setup.site.servers) {
      if ((std::ranges::count(member_ids, server.id) > 0) != is_member) continue;
      options.addresses.push_back(server.etcd_client_address);
    }
  }
  return options;
}

std::optional<std::chrono::sys_seconds> find_first_certificate_expiry(const SiteSecrets& secrets) {
  const auto cluster_expiry = find_certificate_expiry(secrets.cluster_tls);
  const auto gateway_expiry = find_certificate_expiry(secrets.s3_tls);
  return gateway_expiry && (!cluster_expiry || gateway_expiry < cluster_expiry) ? gateway_expiry : cluster_expiry;
}

// Null if the server has no gateway.
Result<std::unique_ptr<s3::Gateway>> start_gateway(EventLoop& loop, Node& node, const ServerSetup& setup) {
  if (setup.server.s3_address.empty()) return nullptr;
  s3::GatewayLimits limits = setup.site.s3_limits;
  limits.connection_count = limit_connection_count(limits.connection_count);
  return s3::Gateway::start(loop, node.get_key_ring(),
                            {.address = setup.server.s3_address,
                             .tls = setup.secrets.s3_tls,
                             .seed_addresses = {setup.server.address},
                             .cluster_secrets = setup.secrets.cluster_secrets,
                             .read_bytes_per_second = setup.site.s3_read_bytes_per_second,
                             .limits = std::move(limits)});
}

// Null if the server has no status_address.
Result<std::unique_ptr<StatusServer>> start_status_server(EventLoop& loop, Node& node, const ServerSetup& setup) {
  if (setup.server.status_address.empty()) return nullptr;
  return StatusServer::start(loop, node.get_server_id(), node.get_view(), node.get_key_ring(), node.get_rpc_server(),
                             node.get_rpc_client(), node.get_chunk_store(), setup.server.status_address,
                             setup.secrets.s3_tls);
}

Task<Result<std::unique_ptr<Node>>> start_node(NodeEnvironment environment, NodeOptions options) {
  Clock& clock = environment.runtime.clock;
  const Deadline deadline = clock.get_deadline(kDeviceReleaseTimeout);
  while (true) {
    Result<std::unique_ptr<Node>> node = co_await Node::start(environment, options);
    if (!node.has_error(ErrorCode::kConflict) || clock.get_time() > deadline) co_return node;
    co_await clock.sleep_for(200ms);
  }
}

Error make_foreign_store_error(const ServerConfig& server) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the metadata store in {} belongs to another site: its shard logs name other devices than those of "
                    "server {} and its site; give the server its own or an empty state_directory",
                    server.state_directory.string(), server.name);
}

// Refuses what this server alone can tell from its own store. A store that cannot be read is replaced, and proves
// nothing.
Task<Status> check_unmarked_store(Node& node, const ServerConfig& server, StateIdentity& identity) {
  const Result<std::vector<pb::ShardLogRecord>> records = co_await node.read_shard_records();
  if (!records.is_ok() || std::ranges::all_of(*records, [](const auto& record) { return record.chain().empty(); })) {
    identity.set_store_verified(true);
    co_return Status{};
  }
  const ChunkStore& chunk_store = node.get_chunk_store();
  const bool has_log_chunks = !chunk_store.list_chunks(ChunkId{make_log_segment_id(ShardId{0}, 0)}, 1).empty();
  const pb::ClusterMap saved_map = read_saved_map(server.state_directory, node.get_view().get_settings());
  const bool is_foreign =
      (has_log_chunks && names_only_foreign_devices(*records, server.id, chunk_store.get_devices())) ||
      (saved_map.version() != 0 && names_no_device_of_map(*records, saved_map));
  co_return is_foreign ? make_foreign_store_error(server) : Status{};
}

// Compares an unmarked store with the map from etcd, and marks it.
Task<Status> verify_store(EventLoop& loop, const ServerConfig& server, std::shared_ptr<StateIdentity> identity,
                          Node& node) {
  if (identity->is_store_verified()) co_return Status{};
  const Result<std::vector<pb::ShardLogRecord>> records = co_await node.read_shard_records();
  if (records.is_ok() && names_no_device_of_map(*records, node.get_view().get_map())) {
    co_return make_foreign_store_error(server);
  }
  identity->set_store_verified(true);
  auto mark_store = [identity, directory = server.state_directory / "metadata"] {
    return identity->claim_directory(directory);
  };
  co_return co_await loop.run_blocking(std::move(mark_store));
}

bool has_all_devices(const ServerConfig& server) {
  return std::ranges::all_of(server.flash_devices, is_existing_path) &&
         std::ranges::all_of(server.capacity_devices, is_existing_path);
}

// A server with neither a device nor a store would create its state under the mount point of a late volume.
Task<void> wait_for_volumes(Clock& clock, const ServerConfig& server) {
  const auto has_volume = [&] {
    return is_existing_path(server.state_directory / "metadata") ||
           std::ranges::any_of(server.flash_devices, is_existing_path) ||
           std::ranges::any_of(server.capacity_devices, is_existing_path);
  };
  if (!has_volume()) log_error("server {} waits, because none of its devices exists", server.name);
  while (!has_volume()) co_await clock.sleep_for(kVolumePollInterval);
}

// Runs until it fails, is cancelled or is asked to restart.
Task<Status> serve_node(EventLoop& loop, ServerSetup setup) {
  const Runtime runtime = loop.get_runtime();
  co_await wait_for_volumes(runtime.clock, setup.server);
  // Before the server listens, and again below if too few servers answer.
  auto secret_check =
      std::make_unique<SecretCheck>(runtime, setup.site, setup.server.id, setup.secrets.cluster_secrets);
  CO_ASSIGN_OR_RETURN(const bool has_secret_agreement, co_await secret_check->compare_secrets());
  // The devices serve without it. A new server fails when it stores its bootstrap nonce.
  std::ignore = create_host_directories(setup.server.state_directory);
  const auto identity = std::make_shared<StateIdentity>(setup.server.state_directory, setup.site.settings);
  const auto claim_directory = std::bind_front(&StateIdentity::claim_directory, identity);
  CO_RETURN_IF_ERROR(identity->claim_all_directories());
  // A new server has no store of its own. One whose other volumes are not mounted yet has.
  if (has_all_devices(setup.server) && has_only_blank_devices(setup.server)) {
    CO_RETURN_IF_ERROR(identity->set_unmarked_store_aside());
  }
  identity->set_store_verified(identity->is_store_marked());
  // Before the store opens. The monitor repeats it after a failure.
  std::ignore = adjust_state_reserve(setup.server.state_directory, setup.site.metadata_memory_bytes);
  FileAuditLog audit_file(loop, setup.server.state_directory / "audit.log");
  BoundedAuditLog audit_log(runtime.clock, audit_file, get_text_audit_log(),
                            kAuditTimeoutFactor * Duration(setup.site.settings.failure_timeout_ns()));
  EventLoop& store_loop = runtime.io_loops.get_loop_count() > 0 ? loop.start_owner_loop("metadata") : loop;
  CO_ASSIGN_OR_RETURN(const auto store, open_rocksdb_store(store_loop, setup.server.state_directory / "metadata",
                                                           setup.site.metadata_memory_bytes, claim_directory));
  CO_ASSIGN_OR_RETURN(const auto etcd_member, EtcdMember::open(loop, setup.site, setup.server));
  etcd_member->set_directory_check(claim_directory);
  CO_ASSIGN_OR_RETURN(const auto etcd_client, EtcdClient::create(loop, make_etcd_client_options(setup)));
  EtcdCoordinator coordinator(*etcd_client, runtime);
  CoordinatorGate gate(runtime.clock, coordinator);
  CO_ASSIGN_OR_RETURN(const auto device_provider, create_file_device_provider(loop));
  NodeEnvironment environment{runtime, *device_provider, *store, gate, audit_log};
  if (&store_loop != &loop) {
    environment.metadata_loop.emplace(store_loop, std::bind_front(call_synchronously, std::ref(store_loop)));
  }
  NodeOptions options = make_node_options(setup.inputs);
  options.chunk_store.presumed_site_id = identity->get_site_id();
  options.verify_store = std::bind_front(verify_store, std::ref(loop), std::cref(setup.server), identity);
  CO_ASSIGN_OR_RETURN(const auto node, co_await start_node(environment, std::move(options)));
  if (!identity->is_store_verified()) CO_RETURN_IF_ERROR(co_await check_unmarked_store(*node, setup.server, *identity));
  if (const std::uint64_t site_id = node->get_chunk_store().get_site_id(); site_id != 0) {
    identity->confirm_site_id(site_id);
    CO_RETURN_IF_ERROR(identity->claim_all_directories());
  }
  etcd_client->set_cluster_id(identity->get_site_id());

  // The components beside the node start here, and are destroyed before it. A front end finds its address in
  // setup.server (s3_address, status_address) and its certificate in setup.secrets.s3_tls.
  SavedRecords saved_records(loop, *node, setup.server.state_directory);
  EtcdSupervisor etcd_supervisor(node->get_runtime().clock, node->get_view(), node->get_rpc_server(),
                                 node->get_rpc_client(), coordinator, *etcd_client, *etcd_member, setup.site,
                                 setup.server);
  EtcdRecovery etcd_recovery({loop, *node, *etcd_member, etcd_supervisor, saved_records, setup.inputs, *identity});
  EtcdQuorumGuard etcd_guard({loop, *node, *etcd_client, *etcd_member, etcd_supervisor, etcd_recovery, gate, identity});
  coordinator.get_agreement().set_outlier_handler(std::bind_front(&EtcdSupervisor::report_outlier, &etcd_supervisor));
  const std::optional<std::chrono::sys_seconds> certificate_expiry = find_first_certificate_expiry(setup.secrets);
  node->set_load_source([&](pb::ServerLoad& load) {
    if (certificate_expiry) {
      const auto now = std::chrono::floor<std::chrono::seconds>(runtime.clock.get_wall_time());
      load.set_certificate_remaining_days(std::chrono::floor<std::chrono::days>(*certificate_expiry - now).count());
    }
    load.set_lacks_etcd_quorum(etcd_supervisor.has_lost_quorum());
    load.set_has_etcd_space_alarm(etcd_supervisor.has_space_alarm());
  });
  ProcessService process_service(loop, *node, etcd_supervisor, setup.invocation, setup.inputs);
  // Requests in progress hold locks of the components above.
  const ScopeExit stop_serving([&] {
    node->get_rpc_server().stop_serving();
    node->set_load_source({});
    coordinator.get_agreement().set_outlier_handler({});
  });
  CO_ASSIGN_OR_RETURN(const auto gateway, start_gateway(loop, *node, setup));
  CO_ASSIGN_OR_RETURN(const auto status_server, start_status_server(loop, *node, setup));

  log_info("server {} of site {} listens on {}", setup.server.name, setup.site.settings.site_name(),
           setup.server.address);
  const Promise<Status> outcome;
  TaskGroup tasks;
  tasks.spawn_task(monitor_state_space(loop, *node, setup.server.state_directory, setup.site.metadata_memory_bytes));
  tasks.spawn_task([&]() -> Task<void> { outcome.set_value(co_await node->wait_for_fatal_error()); });
  tasks.spawn_task([&]() -> Task<void> {
    if (!has_secret_agreement) {
      if (Status status = co_await secret_check->wait_for_agreement(); !status.is_ok()) outcome.set_value(status);
    }
    secret_check.reset();
  });
  tasks.spawn_task([&]() -> Task<void> {
    co_await process_service.wait_for_restart_request();
    outcome.set_value({});
  });
  co_return co_await outcome.take_value();
}

Task<Result<ServerExit>> serve_until_terminated(EventLoop& loop, ServerSetup setup) {
  const Promise<Result<ServerExit>> outcome;
  TaskGroup tasks;
  tasks.spawn_task(run_memory_release(loop.get_runtime().clock));
  tasks.spawn_task([&]() -> Task<void> {
    co_await loop.wait_for_termination_signal();
    log_info("server {} stops on a signal", setup.server.name);
    outcome.set_value(ServerExit::kStop);
  });
  tasks.spawn_task([&]() -> Task<void> {
    const Status status = co_await serve_node(loop, setup);
    outcome.set_value(status.is_ok() ? Result<ServerExit>(ServerExit::kRestart) : status.get_error());
  });
  co_return co_await outcome.take_value();
}

Result<ServerExit> run_until_exit(const ServerInvocation& invocation) {
  ASSIGN_OR_RETURN(const ServerInputs inputs, load_server_inputs(invocation));
  const ServerConfig& server = inputs.get_server();
  FileDescriptor pid_lock;
  if (!server.pid_file.empty()) {
    ASSIGN_OR_RETURN(pid_lock, lock_pid_file(server.pid_file));
  }
  prepare_daemon_process();
  disable_huge_heap_pages();
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  loop->start_io_loops(choose_io_loop_count(inputs.site, server, count_usable_cores()));
  return loop->run_task(serve_until_terminated(*loop, {invocation, inputs, inputs.site, server, inputs.secrets}));
}

}  // namespace

Status run_server(const std::filesystem::path& config_path, const std::string& server_name) {
  const ServerInvocation invocation{get_invoked_program_path(), config_path, server_name};
  ASSIGN_OR_RETURN(const ServerExit exit, run_until_exit(invocation));
  if (exit == ServerExit::kStop) return {};
  log_info("server {} restarts from {}", server_name, invocation.program.string());
  return replace_process(invocation.get_arguments());
}

Status check_server(const std::filesystem::path& config_path, const std::string& server_name) {
  ASSIGN_OR_RETURN(const ServerInputs inputs, load_server_inputs({{}, config_path, server_name}));
  RETURN_IF_ERROR(find_etcd_program());
  ASSIGN_OR_RETURN(const auto tls_context, create_tls_context(inputs.secrets.cluster_tls));
  if (SSL_CTX_build_cert_chain(tls_context->native_handle(), SSL_BUILD_CHAIN_FLAG_UNTRUSTED) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the certificate {} has expired, or was not issued by an authority of {}",
                      inputs.site.security.certificate_file.string(), inputs.site.security.ca_file.string());
  }
  return to_status(create_tls_context(inputs.secrets.s3_tls));
}

}  // namespace paldera
