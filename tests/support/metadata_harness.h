#pragma once

#include <gmock/gmock.h>

#include "base/path.h"
#include "metadata/metadata_service.h"
#include "metadata/state/mutations.h"
#include "rpc/conversions.h"
#include "support/matchers.h"
#include "support/metadata_mutations.h"
#include "support/server_fixture.h"
#include "topology/datasets.h"

// Simulated sites with chunk stores, shard logs and metadata services, and no manager, repair or replicator.
namespace paldera::metadata {

class RecordingGate final : public AdmissionGate {
 public:
  Task<Result<std::uint64_t>> acquire_bytes(GrantRequest request, Deadline) override {
    CO_RETURN_IF_ERROR(refusal);
    if (wait_for_grant) co_await wait_for_grant();
    charged_bytes += request.requested_bytes;
    co_return request.requested_bytes;
  }
  Task<std::vector<pb::WriteRefusal>> list_refusals(Duration, Deadline) override {
    co_return std::vector<pb::WriteRefusal>{};
  }
  void return_bytes(const std::string&, std::uint64_t size_bytes, bool) override { charged_bytes -= size_bytes; }

  Status refusal;
  std::function<Task<void>()> wait_for_grant;
  std::uint64_t charged_bytes = 0;
};

struct MetadataServer {
  MetadataServer(SimulatedWorld& world, SimulatedEtcd& etcd, const pb::ClusterMap& map, ServerId server_id,
                 AdmissionGate& gate)
      : fixture(world, etcd, map, server_id) {
    SimulatedHost& host = fixture.get_host();
    ChunkStoreOptions options;
    host.get_devices().create_medium(options.flash_paths.emplace_back("flash"), 64 * kMiB);
    chunk_store = require_value(world.run_task(
        ChunkStore::open(fixture.get_runtime(), fixture.get_server_id(), fixture.get_view(), fixture.get_key_ring(),
                         fixture.get_rpc_server(), host.get_devices(), options)));
    router = ShardRouter::create(fixture.get_runtime(), fixture.get_rpc_client(), fixture.get_view());
    service = MetadataService::create(
        {fixture.get_runtime(), fixture.get_server_id(), fixture.get_view(), fixture.get_key_ring(),
         fixture.get_rpc_server(), fixture.get_rpc_client(), fixture.get_coordinator()},
        *chunk_store, host.get_store(), *router, gate);
  }
  ~MetadataServer() {
    fixture.get_rpc_server().stop_serving();
    service->get_shard_host().stop_replicas();
  }

  ServerFixture fixture;
  std::unique_ptr<ChunkStore> chunk_store;
  std::unique_ptr<ShardRouter> router;
  std::unique_ptr<MetadataService> service;
};

struct MetadataSite {
  static constexpr std::uint32_t kServerCount = 8;

  MetadataSite(SimulatedWorld& simulated_world, const std::string& name, pb::SiteRole role)
      : world(simulated_world), map(make_test_cluster_map(kServerCount, 3, 3, name)) {
    map.set_role(role);
    for (std::uint32_t id = 1; id <= kServerCount; ++id) {
      servers.try_emplace(ServerId{id}, world, etcd, map, ServerId{id}, gate);
    }
    for (auto& [id, server] : servers) server.service->get_shard_host().start_replicas();
    world.run_for(2s);
  }

  void publish_map() {
    map.set_version(map.version() + 1);
    for (auto& [id, server] : servers) server.fixture.get_view().update_map(map);
  }
  void set_role(pb::SiteRole role) {
    map.set_role(role);
    publish_map();
  }
  std::uint32_t get_shard(std::string_view dataset_path) const {
    return to_integer(get_dataset_shard(map.settings(), dataset_path));
  }
  ServerId find_leader(std::string_view dataset_path) {
    for (auto& [id, server] : servers) {
      if (server.service->get_shard_host().find_leader(ShardId{get_shard(dataset_path)}).is_ok()) return id;
    }
    return {};
  }

  SimulatedWorld& world;
  SimulatedEtcd etcd;
  pb::ClusterMap map;
  RecordingGate gate;
  std::map<ServerId, MetadataServer> servers;
};

using Grants = std::vector<std::pair<pb::Permission, std::string>>;

// Calls a site with one key. Methods named start_ return tasks; the others run the world.
class MetadataCaller {
 public:
  explicit MetadataCaller(MetadataSite& site, std::string_view access_key = kAdminAccessKey, const Grants& grants = {})
      : site_(site), view_(site.map), client_id_(site.world.get_random().generate_uint64()) {
    pb::AccessKey key;
    key.set_access_key(std::string(access_key));
    for (const auto& [permission, path_prefix] : grants) {
      pb::Grant& grant = *key.add_grants();
      grant.set_permission(permission);
      grant.set_path_prefix(path_prefix);
    }
    if (!grants.empty()) {
      for (auto& [id, server] : site.servers) server.fixture.get_key_ring().update_key(key);
    }
    const Runtime runtime = site.world.get_host("client").get_runtime();
    rpc_client_ = create_site_rpc_client(runtime, derive_credentials(kTestClusterSecret, access_key), site.map);
    router_ = ShardRouter::create(runtime, *rpc_client_, view_);
  }

  template <typename Method>
  Task<Result<typename Method::Response>> start_call(std::string_view dataset_path, typename Method::Request request) {
    request.set_shard_id(site_.get_shard(dataset_path));
    return router_->call_leader<Method>(request, site_.world.get_clock().get_deadline(30s));
  }
  template <typename Method>
  Result<typename Method::Response> call_method(std::string_view dataset_path, typename Method::Request request = {}) {
    return site_.world.run_task(start_call<Method>(dataset_path, std::move(request)));
  }

  // Fills in the request id and the dataset, unless they are set.
  pb::Mutation complete_mutation(pb::Mutation mutation) {
    if (mutation.client_id() == 0) {
      mutation.set_client_id(client_id_);
      mutation.set_request_serial(++last_serial_);
    }
    if (mutation.dataset_path().empty()) {
      const bool names_directory = mutation.has_remove_directory() || mutation.has_purge_files();
      const auto get_dataset = names_directory ? get_directory_dataset : get_entry_dataset;
      mutation.set_dataset_path(std::string(get_dataset(view_.get_settings(), get_target_path(mutation))));
    }
    return mutation;
  }
  Task<Result<pb::MutationResult>> start_mutation(pb::Mutation mutation) {
    pb::Mutate::Request request;
    *request.add_mutations() = complete_mutation(std::move(mutation));
    CO_ASSIGN_OR_RETURN(auto response, co_await start_call<pb::Mutate>(request.mutations(0).dataset_path(), request));
    CO_RETURN_IF_ERROR(from_proto(response.results(0).status()));
    co_return response.results(0);
  }
  Result<pb::MutationResult> apply_mutation(pb::Mutation mutation) {
    return site_.world.run_task(start_mutation(std::move(mutation)));
  }
  void require_mutations(const std::vector<pb::Mutation>& mutations) {
    for (const pb::Mutation& mutation : mutations) EXPECT_TRUE(is_ok(apply_mutation(mutation)));
  }

  Result<pb::LookUp::Response> look_up_entry(const std::string& path, bool includes_layout = false) {
    pb::LookUp::Request request;
    request.set_path(path);
    request.set_includes_layout(includes_layout);
    return call_method<pb::LookUp>(get_entry_dataset(view_.get_settings(), path), request);
  }
  Result<pb::GetLayout::Response> get_layout(const std::string& dataset_path, std::uint64_t file_id,
                                             std::uint64_t offset = 0) {
    pb::GetLayout::Request request;
    request.set_dataset_path(dataset_path);
    request.set_file_id(file_id);
    request.set_offset(offset);
    return call_method<pb::GetLayout>(dataset_path, request);
  }
  // Reads all pages.
  Result<std::vector<pb::Entry>> list_entries(const std::string& path, std::uint32_t page_size = 0,
                                              std::optional<std::uint64_t> at_sequence = std::nullopt) {
    pb::ListDirectory::Request request;
    request.set_path(path);
    request.set_limit(page_size);
    if (at_sequence) request.set_at_sequence(*at_sequence);
    for (std::vector<pb::Entry> entries;;) {
      ASSIGN_OR_RETURN(const auto page,
                       call_method<pb::ListDirectory>(get_directory_dataset(view_.get_settings(), path), request));
      entries.insert(entries.end(), page.entries().begin(), page.entries().end());
      if (!page.has_more()) return entries;
      request.set_at_sequence(page.at_sequence());
      request.set_start_after(get_sort_key(entries.back()));
    }
  }
  std::vector<std::string> list_sort_keys(const std::string& path) {
    std::vector<std::string> sort_keys;
    for (const pb::Entry& entry : require_value(list_entries(path))) sort_keys.push_back(get_sort_key(entry));
    return sort_keys;
  }

  Task<Result<pb::ReadEvents::Response>> start_event_read(const std::string& dataset_path,
                                                          std::uint64_t from_sequence = 1, Duration wait = {}) {
    pb::ReadEvents::Request request;
    request.set_dataset_path(dataset_path);
    request.set_from_sequence(from_sequence);
    request.set_limit(4096);
    request.set_wait_ns(wait.count());
    request.set_includes_layouts(true);
    return start_call<pb::ReadEvents>(dataset_path, request);
  }
  Result<pb::ReadEvents::Response> read_events(const std::string& dataset_path, std::uint64_t from_sequence = 1) {
    return site_.world.run_task(start_event_read(dataset_path, from_sequence));
  }
  pb::Dataset get_dataset(const std::string& path) { return require_value(read_events(path, UINT64_MAX)).dataset(); }
  pb::ShardSummary get_summary(std::string_view dataset_path) {
    return require_value(call_method<pb::GetShardSummary>(dataset_path)).summary();
  }

  Result<pb::SegmentLocation> open_segment(const std::string& dataset_path) {
    pb::OpenSegment::Request request;
    request.set_dataset_path(dataset_path);
    request.set_client_id(client_id_);
    request.set_request_serial(open_serial_ = ++last_serial_);
    ASSIGN_OR_RETURN(const auto response, call_method<pb::OpenSegment>(dataset_path, request));
    return response.location();
  }
  std::uint64_t open_segment_id(const std::string& dataset_path) {
    return require_value(open_segment(dataset_path)).segment().segment_id();
  }
  // For the segment that was opened last.
  Status release_segment(std::string_view dataset_path, std::uint64_t segment_id, std::uint64_t length, bool seals) {
    pb::ReleaseSegment::Request request;
    request.set_segment_id(segment_id);
    request.set_client_id(client_id_);
    request.set_open_request_serial(open_serial_);
    request.set_length(length);
    request.set_seals(seals);
    return to_status(call_method<pb::ReleaseSegment>(dataset_path, request));
  }

 private:
  static std::string get_sort_key(const pb::Entry& entry) {
    return std::string(get_base_name(entry.path())) + (entry.type() == pb::ENTRY_TYPE_DIRECTORY ? "/" : "");
  }

  MetadataSite& site_;
  ClusterView view_;
  std::uint64_t client_id_;
  std::uint64_t last_serial_ = 0;
  std::uint64_t open_serial_ = 0;
  std::unique_ptr<RpcClient> rpc_client_;
  std::unique_ptr<ShardRouter> router_;
};

inline const std::string kDataset = "/b/p/d";

class MetadataServiceTest : public testing::Test {
 protected:
  SimulatedWorld world_;
  MetadataSite site_{world_, "primary", pb::SITE_ROLE_STANDALONE};
  MetadataCaller admin_{site_};
  MetadataCaller server_{site_, kServerAccessKey};
};

}  // namespace paldera::metadata
