// Generated and field-mutated requests of keys without the admin grant, from their acceptance to every replica and to
// North. --gtest_random_seed=N selects other seeds.
#include <gmock/gmock.h>

#include <deque>

#include "fsck/fsck.h"
#include "shardlog/store_layout.h"
#include "simulation/replication_fixture.h"
#include "simulation/request_fuzzing/request_workload.h"

namespace paldera {
namespace {

constexpr int kSeedCount = 32;
constexpr int kOperationsPerKey = 400;
constexpr Duration kSettleTimeout = 5min;
constexpr Duration kRecordLostInterval = 1min;

struct KeyProfile {
  std::vector<pb::Permission> permissions;
  std::string grant_prefix;
  std::vector<std::string> dataset_paths;
};

std::vector<KeyProfile> list_key_profiles() {
  using enum pb::Permission;
  const std::vector<std::string> dataset_paths{"/b/p/d0", "/b/p/d1", "/b/p/d2"};
  return {{{PERMISSION_READ, PERMISSION_WRITE, PERMISSION_DELETE}, "/b/p", dataset_paths},
          {{PERMISSION_READ, PERMISSION_WRITE, PERMISSION_DELETE}, "/b/p", dataset_paths},
          {{PERMISSION_WRITE}, "/b/p", dataset_paths},
          {{PERMISSION_READ, PERMISSION_WRITE, PERMISSION_DELETE}, "/b/p/d1", {"/b/p/d1"}},
          {{PERMISSION_WRITE}, "/b/absent", {}}};
}

class RequestProperty : public ReplicationFixture, public testing::WithParamInterface<int> {
 protected:
  static std::uint64_t get_seed() { return std::uint64_t{kSeedCount} * GTEST_FLAG_GET(random_seed) + GetParam(); }

  RequestProperty()
      : ReplicationFixture({.seed = get_seed(),
                            .server_count = 6,
                            .data_chunk_count = 2,
                            .adjust_settings = [](pb::SiteSettings& settings) {
                              settings.set_shard_count(2);
                              settings.set_chunk_size_bytes(64 * kKiB);
                              settings.set_retention_ns(Duration(get_seed() % 2 == 0 ? 5s : 1h).count());
                            }}) {}

  std::string create_key(const KeyProfile& profile) {
    pb::CreateKey::Request request;
    for (const pb::Permission permission : profile.permissions) {
      pb::Grant& grant = *request.mutable_key()->add_grants();
      grant.set_permission(permission);
      grant.set_path_prefix(profile.grant_prefix);
    }
    const std::string access_key =
        require_value(run_task(primary_->call_site<pb::CreateKey>(request))).key().access_key();
    world_.run_for(3s);
    return access_key;
  }

  // A WAN cut keeps vacated names pending, and a restart makes a replica apply the log again.
  void run_workloads() {
    const Runtime runtime = world_.get_host("visitor").get_runtime();
    std::deque<MutatingCaller> callers;
    std::deque<RequestWorkload> workloads;
    for (const KeyProfile& profile : list_key_profiles()) {
      const std::string access_key = create_key(profile);
      auto& primary = callers.emplace_back(runtime, cluster_.get_primary(), access_key, mutator_, random_, statistics_);
      auto& north = callers.emplace_back(runtime, cluster_.get_north(), access_key, mutator_, random_, statistics_);
      if (request_types_.empty()) request_types_ = run_task(list_user_request_types(cluster_.get_primary(), primary));
      workloads.emplace_back(primary, north, mutator_, random_,
                             RequestWorkload::Options{profile.dataset_paths, profile.grant_prefix, request_types_});
    }
    TaskGroup tasks;
    int operation_count = 0;
    for (RequestWorkload& workload : workloads) {
      tasks.spawn_task([&]() -> Task<void> {
        for (int index = 0; index < kOperationsPerKey; ++index, ++operation_count) co_await workload.run_operation();
      });
    }
    ASSERT_TRUE(world_.run_until([&] { return operation_count >= 2 * kOperationsPerKey; }));
    SimulatedServer& server = cluster_.get_primary().get_server(random_.generate_below(6));
    cluster_.set_wan_cut(true);
    server.kill_process();
    world_.run_for(3s);
    server.start_process();
    cluster_.set_wan_cut(false);
    ASSERT_TRUE(world_.run_until([&] { return tasks.get_task_count() == 0; }, 1h));
  }

  std::map<std::string, pb::Dataset> list_datasets(Client& client) {
    std::map<std::string, pb::Dataset> datasets;
    pb::ListDatasets::Request request;
    for (; request.shard_id() < client.get_settings().shard_count(); request.set_shard_id(request.shard_id() + 1)) {
      const auto page =
          require_value(run_task(client.get_router().call_leader<pb::ListDatasets>(request, get_deadline())));
      EXPECT_FALSE(page.has_more());
      for (const pb::Dataset& dataset : page.datasets()) datasets[dataset.path()] = dataset;
    }
    return datasets;
  }

  // A writer can commit checksums or rows that it has not stored, and its dataset then waits for the operator.
  void record_unreadable_files(Client& server, const pb::Dataset& dataset) {
    pb::ReadEvents::Request request;
    request.set_dataset_path(dataset.path());
    request.set_from_sequence(dataset.remote_safe_sequence() + 1);
    request.set_limit(4096);
    const auto response = require_value(run_task(primary_->read_local_events(request)));
    for (const pb::Event& event : response.events()) {
      if (event.size() == 0 || event.file_id() != event.sequence()) continue;
      const auto reader = run_task(server.open_file_by_id(dataset.path(), event.sequence()));
      if (!reader.is_ok() || (*reader)->get_entry().is_lost() || is_readable(**reader)) continue;
      pb::Mutation mutation;
      mutation.set_dataset_path(dataset.path());
      mutation.mutable_record_lost_file()->set_file_id(event.sequence());
      EXPECT_TRUE(is_ok(run_task(primary_->apply_mutation(mutation))));
    }
  }

  // Skips the holes, which can have 1 TiB.
  bool is_readable(FileReader& reader) {
    const auto ranges = run_task(reader.list_data_ranges(0, reader.get_entry().size()));
    if (!ranges.is_ok()) return false;
    Checksum checksum = 0;
    std::uint64_t offset = 0;
    for (const DataRange& range : *ranges) {
      const Result<BufferList> buffers = run_task(reader.read_range(range.offset, range.size));
      if (!buffers.is_ok()) return false;
      checksum = compute_checksum(*buffers, extend_checksum_with_zeros(checksum, range.offset - offset));
      offset = range.offset + range.size;
    }
    return extend_checksum_with_zeros(checksum, reader.get_entry().size() - offset) == reader.get_entry().checksum();
  }

  void expect_equal_histories() {
    const std::unique_ptr<Client> server = connect_as_server(cluster_.get_primary());
    const auto is_replicated = [](const pb::SiteStatus& status) { return status.backlog_event_count() == 0; };
    // A finished dataset publishes a recovered draft only after North has caught up, so one pass can miss a file.
    bool has_backlog = true;
    for (Duration elapsed{}; has_backlog && elapsed < kSettleTimeout; elapsed += kRecordLostInterval) {
      for (const auto& [path, dataset] : list_datasets(*primary_)) record_unreadable_files(*server, dataset);
      has_backlog = !cluster_.wait_for_status(cluster_.get_primary(), is_replicated, kRecordLostInterval);
    }
    EXPECT_FALSE(has_backlog);
    std::map<std::string, pb::Dataset> copies = list_datasets(*north_);
    for (const auto& [path, dataset] : list_datasets(*primary_)) {
      EXPECT_EQ(copies[path].last_digest(), dataset.last_digest()) << dataset.ShortDebugString();
    }
  }

  void expect_drained_site(SimulatedSite& site) {
    const auto is_drained = [](const pb::SiteStatus& status) { return status.undrained_bytes() == 0; };
    if (cluster_.wait_for_status(site, is_drained, kSettleTimeout)) return;
    std::string chunk_descriptions;
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      for (const LocalChunk& chunk : site.get_server(index).get_node()->get_chunk_store().list_chunks({}, 100'000)) {
        if (chunk.tier != pb::TIER_FLASH || is_log_segment(chunk.chunk_id.segment_id)) continue;
        chunk_descriptions += fmt::format("\nchunk_id={} length={} is_sealed={} is_damaged={}", chunk.chunk_id,
                                          chunk.length, chunk.is_sealed, chunk.is_damaged);
      }
    }
    ADD_FAILURE() << site.get_name() << " has undrained segments; its chunks on flash:" << chunk_descriptions;
  }

  // A replica that is outvoted would have set its store aside.
  void expect_equal_replicas(SimulatedSite& site) {
    for (std::uint32_t shard_index = 0; shard_index < primary_->get_settings().shard_count(); ++shard_index) {
      const auto has_equal_states = [&] {
        std::set<std::string> states;
        for (const pb::ShardLogRecord record = site.get_shard_record(ShardId{shard_index});
             const std::uint32_t server_id : record.replica_ids()) {
          const SimulatedStore& store = site.get_server(ServerId{server_id}).get_host().get_store();
          states.insert(require_value(shardlog::load_stored_position(store, ShardId{shard_index})).SerializeAsString());
        }
        return states.size() == 1;
      };
      EXPECT_TRUE(world_.run_until(has_equal_states, 1min)) << site.get_name() << " shard_id=" << shard_index;
    }
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      EXPECT_TRUE(is_ok(site.get_server(index).get_exit_status()));
      EXPECT_THAT(site.get_server(index).get_host().get_store().list_set_aside_stores(), testing::IsEmpty());
    }
  }

  void expect_accepted_requests() {
    const RequestCounts& mutations = statistics_.methods["paldera.pb.Mutate"];
    EXPECT_GE(mutations.accepted_count, mutations.sent_count / 5);
    EXPECT_GE(statistics_.mutated_mutations.accepted_count, statistics_.mutated_mutations.sent_count / 10);
    EXPECT_GE(statistics_.mutated_mutations.sent_count, kOperationsPerKey / 2);
    int accepted_method_count = 0;
    for (const auto* type : request_types_) {
      const std::string& name = type->containing_type()->full_name();
      const RequestCounts& counts = statistics_.methods[name];
      accepted_method_count += counts.accepted_count > 0;
      RecordProperty(name, fmt::format("{} of {} accepted", counts.accepted_count, counts.sent_count));
    }
    EXPECT_GE(accepted_method_count, 20);
    RecordProperty("mutated_mutations", fmt::format("{} of {} accepted", statistics_.mutated_mutations.accepted_count,
                                                    statistics_.mutated_mutations.sent_count));
  }

  SeededRandom random_{get_seed()};
  FieldMutator mutator_{random_};
  RequestStatistics statistics_;
  std::vector<const google::protobuf::Descriptor*> request_types_;
};

TEST_P(RequestProperty, AcceptedRequestsLeaveReplicasEqualAndOtherDatasetsReplicating) {
  put_file("/b/other/d/before", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/d2"))));
  ASSERT_NO_FATAL_FAILURE(run_workloads());
  world_.run_for(70s);  // The leases of the remaining drafts end.
  expect_accepted_requests();

  std::vector<std::string> ungranted_paths{"/b/other/d/after", "/b/other/new/f", "/b/new/d/f", "/c/p/d/f"};
  for (const std::string& path : ungranted_paths) {
    put_file(path, 1000);
    wait_until_remote_safe(path);
    EXPECT_TRUE(is_ok(check_file(*north_, path)));
  }
  expect_equal_histories();
  for (const auto& site : cluster_.get_sites()) {
    expect_drained_site(*site);
    expect_equal_replicas(*site);
  }
  // A key can make its own files unreadable, with a wrong checksum or a row that it never appended. Any other error
  // is a failure, and the files outside its grants are read afterwards.
  const auto report_finding = [](Finding finding) -> Task<void> {
    if (finding.severity == Severity::kError && !finding.message.starts_with("the extents have checksum") &&
        finding.message.find("intact chunks and needs") == std::string::npos) {
      ADD_FAILURE() << finding.subject << ": " << finding.message;
    }
    co_return;
  };
  run_task(run_fsck(*primary_, {cluster_.get_primary().make_client_options(), true, report_finding}));
  ungranted_paths.emplace_back("/b/other/d/before");
  for (const std::string& path : ungranted_paths) {
    EXPECT_TRUE(is_ok(check_file(*primary_, path)));
    EXPECT_TRUE(is_ok(check_file(*north_, path)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RequestProperty, testing::Range(0, kSeedCount));

}  // namespace
}  // namespace paldera
