#include "metadata/service/unreplicated_copies.h"
#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// North publishes a deletion only after this search, so its cost must not depend on the number of other files.
class MoveSearchTest : public ReplicationFixture {
 protected:
  static constexpr std::uint64_t kFileCount = 2000;  // Their keys exceed the cache of a SimulatedStore.

  using MoveTargets = std::map<std::size_t, pb::MoveTarget>;

  static pb::DeletedFile make_source(const pb::Entry& entry, const std::string& path) {
    pb::DeletedFile source;
    *source.mutable_entry() = entry;
    source.mutable_entry()->set_path(path);
    return source;
  }

  MoveTargets search_copies(const std::vector<pb::Entry>& entries) {
    std::vector<pb::DeletedFile> sources;
    sources.reserve(entries.size());
    for (const pb::Entry& entry : entries) sources.push_back(make_source(entry, entry.path()));
    return require_value(run_task(
        metadata::search_site_for_copies(primary_->get_view(), primary_->get_router(), sources, "", get_deadline())));
  }

  void withdraw_acknowledgement(Client& server, const std::string& dataset_path) {
    pb::Mutate::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(server.get_settings(), dataset_path)));
    pb::Mutation& mutation = *request.add_mutations();
    mutation.set_client_id(world_.get_random().generate_uint64());
    mutation.set_request_serial(1);
    mutation.set_dataset_path(dataset_path);
    mutation.mutable_acknowledge_events()->set_allows_rewind(true);
    const auto response = require_value(run_task(server.get_router().call_leader<pb::Mutate>(request, get_deadline())));
    EXPECT_EQ(response.results(0).status().code(), 0) << response.results(0).status().message();
  }

  // The keys of the unacknowledged closes and renames of files that are not purged, each with `dataset_path`.
  std::multimap<metadata::MoveKey, std::string> scan_backlog(Client& server, const std::string& dataset_path) {
    pb::ReadEvents::Request request;
    request.set_dataset_path(dataset_path);
    request.set_from_sequence(require_value(run_task(read_dataset(server, dataset_path))).remote_safe_sequence() + 1);
    request.set_limit(1000);
    const pb::ReadEvents::Response page = require_value(run_task(server.read_local_events(request)));
    std::multimap<std::uint64_t, metadata::MoveKey> keys;  // By file id.
    for (const pb::Event& event : page.events()) {
      if (event.type() == pb::EVENT_TYPE_FILE || (event.type() == pb::EVENT_TYPE_RENAME && event.size() == 0)) {
        keys.emplace(event.file_id(), metadata::make_move_key(event));
      }
      if (event.type() == pb::EVENT_TYPE_PURGE) keys.erase(event.file_id());
    }
    std::multimap<metadata::MoveKey, std::string> copies;
    for (const auto& [file_id, key] : keys) copies.emplace(key, dataset_path);
    return copies;
  }

  std::uint64_t count_scanned_keys() {
    SimulatedSite& site = cluster_.get_primary();
    std::uint64_t key_count = 0;
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      key_count += site.get_server(index).get_host().get_store().get_scanned_key_count();
    }
    return key_count;
  }

  // Writes kFileCount unreplicated files, and returns the number of keys that the search for the last one scans.
  std::uint64_t measure_search() {
    cluster_.set_wan_cut(true);
    pb::Entry target;
    for (std::uint64_t index = 0; index < kFileCount; ++index) target = put_file(fmt::format("/a/p/many/{}", index), 8);
    world_.run_for(10s);  // The changes reach the stores.
    pb::DeletedFile source;
    *source.mutable_entry() = target;
    source.mutable_entry()->set_path("/a/p/other/source");
    source.set_deletion_unix_ns(target.creation_unix_ns());
    const std::uint64_t initial_key_count = count_scanned_keys();
    auto targets = require_value(run_task(
        metadata::search_site_for_copies(primary_->get_view(), primary_->get_router(), {source}, "", get_deadline())));
    EXPECT_EQ(targets[0].path(), target.path());
    return count_scanned_keys() - initial_key_count;
  }
};

TEST_F(MoveSearchTest, SearchDoesNotScanOtherStagedFiles) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/a/p/many"))));
  EXPECT_LT(measure_search(), kFileCount / 2);
}

TEST_F(MoveSearchTest, SearchDoesNotScanTheBacklog) { EXPECT_LT(measure_search(), kFileCount / 2); }

TEST_F(MoveSearchTest, SearchDoesNotScanOtherDatasets) {
  // They are in one shard, so that their records exceed the cache of its leader's store.
  for (std::uint64_t index = 0, dataset_count = 0; dataset_count < kFileCount; ++index) {
    const std::string path = fmt::format("/a/p/d{}", index);
    if (get_dataset_shard(primary_->get_settings(), path) != ShardId{0}) continue;
    put_file(path + "/f", 0);
    ++dataset_count;
  }
  const pb::Entry source = put_file("/a/p/other/source", 8);
  ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_primary(),
                                       [](const pb::SiteStatus& status) { return status.backlog_event_count() == 0; }));
  world_.run_for(10s);
  const std::uint64_t initial_key_count = count_scanned_keys();
  EXPECT_TRUE(search_copies({source}).empty());
  EXPECT_LT(count_scanned_keys() - initial_key_count, kFileCount / 4);
}

// The pages of deletions that replicate after a WAN cut all search at once, also at leaders that have just started.
TEST_F(MoveSearchTest, ConcurrentSearchesShareOneScanOfTheBacklog) {
  constexpr std::size_t kSearchCount = 64;
  measure_search();
  const pb::Entry target = put_file("/a/p/many/last", 8);
  SimulatedSite& site = cluster_.get_primary();
  const std::uint64_t initial_key_count = count_scanned_keys();
  restart_site(site, site.get_configured_map().role(), false);
  const std::vector<pb::DeletedFile> sources{make_source(target, "/a/p/other/source")};
  std::vector<Task<Result<MoveTargets>>> searches;
  searches.reserve(kSearchCount);
  for (std::size_t index = 0; index < kSearchCount; ++index) {
    searches.push_back(
        metadata::search_site_for_copies(primary_->get_view(), primary_->get_router(), sources, "", get_deadline()));
  }
  for (Result<MoveTargets>& targets : run_task(wait_for_all(std::move(searches)))) {
    EXPECT_EQ(require_value(std::move(targets))[0].path(), target.path());
  }
  EXPECT_LT(count_scanned_keys() - initial_key_count, kSearchCount * kFileCount / 4);
}

// Compares the answers with a scan of the unacknowledged events, while files with few distinct contents are written,
// renamed, deleted, restored and purged, the WAN fails, acknowledgements are withdrawn, and the leaders restart.
TEST_F(MoveSearchTest, IndexAgreesWithAScanOfTheBacklog) {
  constexpr std::uint64_t kDatasetCount = 4;
  constexpr std::uint64_t kContentCount = 12;
  Random& random = world_.get_random();
  const auto get_dataset_path = [](std::uint64_t index) { return fmt::format("/a/p/d{}", index); };
  const auto make_content = [](std::uint64_t index) {
    return Buffer::copy_from(as_byte_span(std::string(index, 'x')));
  };
  std::vector<std::string> paths;
  for (std::uint64_t index = 0; index < kDatasetCount; ++index) {
    wait_until_remote_safe(paths.emplace_back(put_file(get_dataset_path(index) + "/first", 100).path()));
  }
  // A user sees no acknowledgement while the primary has no lease from North.
  const std::unique_ptr<Client> server = connect_as_server(cluster_.get_primary());
  std::uint64_t match_count = 0;
  for (int round = 0; round < 30; ++round) {
    cluster_.set_wan_cut(true);
    world_.run_for(5s);
    for (int step = 0; step < 10; ++step) {
      const std::string new_name = fmt::format("/{}-{}", round, step);
      const std::string path = paths[random.generate_uint64() % paths.size()];
      pb::Mutation mutation;
      switch (random.generate_uint64() % 8) {
        case 0:
          mutation.mutable_rename()->set_old_path(path);
          mutation.mutable_rename()->set_new_path(paths.emplace_back(std::string(get_parent_path(path)) + new_name));
          break;
        case 1:
          mutation.mutable_restore_file()->set_path(path);
          break;
        case 2:
          mutation.mutable_purge_files()->set_path(std::string(get_parent_path(path)));
          break;
        case 3:
          mutation.mutable_delete_file()->set_path(paths.back());
          break;
        default:
          paths.push_back(get_dataset_path(random.generate_uint64() % kDatasetCount) + new_name);
          const Buffer content = make_content(random.generate_uint64() % kContentCount);
          ASSERT_TRUE(is_ok(run_task(primary_->put_file(paths.back(), content))));
      }
      // It fails if the path is not in the state that it requires.
      if (mutation.operation_case() != pb::Mutation::OPERATION_NOT_SET) {
        static_cast<void>(run_task(primary_->apply_mutation(mutation)));
      }
      if (step == 5 && round % 4 == 1) withdraw_acknowledgement(*server, std::string(get_parent_path(path)));
      if (step % 3 != 0) continue;

      std::multimap<metadata::MoveKey, std::string> copies;
      for (std::uint64_t index = 0; index < kDatasetCount; ++index) {
        copies.merge(scan_backlog(*server, get_dataset_path(index)));
      }
      std::vector<pb::Entry> sources;
      for (std::uint64_t index = 0; index < kDatasetCount * kContentCount; ++index) {
        pb::Entry& source = sources.emplace_back();
        const std::string& named_path = paths[paths.size() - 1 - index % kDatasetCount];
        source.set_path(fmt::format("{}/{}", get_dataset_path(random.generate_uint64() % kDatasetCount),
                                    get_base_name(named_path)));
        source.set_size(index / kDatasetCount);
        source.set_checksum(compute_checksum(make_content(source.size())));
      }
      const MoveTargets targets = search_copies(sources);
      for (std::size_t index = 0; index < sources.size(); ++index) {
        const auto [begin, end] = copies.equal_range(metadata::make_move_key(sources[index]));
        const bool has_copy = std::any_of(
            begin, end, [&](const auto& copy) { return copy.second != get_parent_path(sources[index].path()); });
        ASSERT_EQ(targets.contains(index), has_copy) << "round=" << round << " step=" << step << " index=" << index;
        match_count += has_copy;
      }
    }
    if (round % 7 == 3) restart_site(cluster_.get_primary(), pb::SITE_ROLE_PRIMARY, false);
    if (round % 3 != 2) continue;
    cluster_.set_wan_cut(false);
    world_.run_for(30s);
  }
  EXPECT_GT(match_count, 100);
}

}  // namespace
}  // namespace paldera
