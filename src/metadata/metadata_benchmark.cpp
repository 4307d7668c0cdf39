// Measures one shard replica on RocksDB, without the log and the network. The store lies under $TMPDIR.
#include <benchmark/benchmark.h>

#include <array>

#include "io/rocksdb_store.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/metadata_state_machine.h"
#include "shardlog/replica_store.h"
#include "support/metadata_mutations.h"
#include "support/server_fixture.h"
#include "support/temporary_directory.h"

namespace paldera::metadata {
namespace {

const std::string kDatasetPath = "/beamline/proposal/dataset";
constexpr std::uint64_t kFilesPerSegment = 100000;
constexpr std::uint32_t kCellBytes = 205;  // A 2 KiB file at 10+4.

// A dataset whose files all lie in one directory.
class BenchmarkShard {
 public:
  BenchmarkShard() {
    pb::MetadataCommand command;
    command.add_operations()->mutable_create_dataset()->set_path(kDatasetPath);
    apply_command(serialize_command(command));
  }

  static std::string get_file_path(std::uint64_t index) {
    // Interleaves 56 writers, so that names do not arrive in order.
    return fmt::format("{}/raw/writer{:02}_{:09}.cbf", kDatasetPath, index % 56, index / 56);
  }

  std::string make_close_command(std::int64_t close_count) {
    pb::MetadataCommand command;
    const std::uint64_t client_index = random_.generate_below(last_serials_.size());
    for (; close_count > 0; --close_count, ++file_count_) {
      if (file_count_ % kFilesPerSegment == 0) add_segment(command);
      pb::Extent extent =
          make_extent(0, 1 + file_count_ / kFilesPerSegment, file_count_ % kFilesPerSegment * kCellBytes, kCellBytes);
      extent.set_length(2 * kKiB);
      extent.clear_cell_checksums();
      for (int index = 0; index < 14; ++index) extent.add_cell_checksums(random_.generate_uint64());
      pb::Mutation& mutation = *command.add_operations()->mutable_apply_mutation()->mutable_mutation();
      mutation = make_close(get_file_path(file_count_), 2 * kKiB, random_.generate_uint64(), {extent});
      mutation.set_dataset_path(kDatasetPath);
      mutation.set_client_id(1 + client_index);
      mutation.set_request_serial(last_serials_[client_index] += 2);  // Half of its mutations go to other shards.
    }
    return serialize_command(command);
  }

  void apply_command(std::string_view command) { CHECK(replica_.apply_commands({&command, 1}, ++position_).is_ok()); }
  const KeyValueReader& get_state() const { return replica_.get_state(); }
  pb::DatasetRecord read_dataset() const {
    auto record = read_record<pb::DatasetRecord>(get_state(), make_key(Table::kDataset, kDatasetPath));
    CHECK(record && record->dataset().file_count() == file_count_);
    return *record;
  }
  void fill_dataset(std::uint64_t file_count) {
    while (file_count_ < file_count) apply_command(make_close_command(250));
  }

 private:
  static void add_segment(pb::MetadataCommand& command) {
    pb::Operation::AssignSegment& assignment = *command.add_operations()->mutable_assign_segment();
    for (std::uint32_t server_id = 1; server_id <= 14; ++server_id) assignment.add_server_ids(server_id);
    assignment.set_dataset_path(kDatasetPath);
    assignment.set_chunk_size_bytes(256 * kMiB);
  }
  static std::string serialize_command(pb::MetadataCommand& command) {
    command.set_format_version(kProgramFormatVersion);
    return command.SerializeAsString();
  }

  TemporaryDirectory directory_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<KeyValueStore> store_ = *open_rocksdb_store(*loop_, directory_.get_path(), 256 * kMiB);
  ClusterView view_{make_test_cluster_map(16, 10, 4)};
  MetadataStateMachine machine_{view_, [](ShardId, const CommandEffects&) {}};
  shardlog::BucketCache cache_{store_->get_user_cache_bytes()};
  shardlog::ReplicaStore replica_{*store_, cache_, machine_, ShardId{0}};
  SeededRandom random_{1};
  std::array<std::uint64_t, 8> last_serials_{};
  std::uint64_t file_count_ = 0;
  std::uint64_t position_ = 0;
};

// The benchmarks run in the order of growing size and share the files.
BenchmarkShard& get_filled_shard(const benchmark::State& state) {
  static BenchmarkShard shard;
  shard.fill_dataset(state.range(0));
  return shard;
}

void measure_closes(benchmark::State& state) {
  BenchmarkShard& shard = get_filled_shard(state);
  std::vector<std::string> commands;
  while (std::ssize(commands) < state.max_iterations) commands.push_back(shard.make_close_command(state.range(1)));
  auto command = commands.begin();
  for (auto _ : state) shard.apply_command(*command++);
  shard.read_dataset();
  state.SetItemsProcessed(state.iterations() * state.range(1));
}

void measure_lookups(benchmark::State& state) {
  BenchmarkShard& shard = get_filled_shard(state);
  const pb::DatasetRecord dataset = shard.read_dataset();
  const DatasetReader reader(shard.get_state(), dataset);
  SeededRandom random(2);
  for (auto _ : state) {
    CHECK(reader.find_entry(BenchmarkShard::get_file_path(random.generate_below(state.range(0)))).is_ok());
  }
}

void measure_listing_pages(benchmark::State& state) {
  BenchmarkShard& shard = get_filled_shard(state);
  const pb::DatasetRecord dataset = shard.read_dataset();
  const DatasetReader reader(shard.get_state(), dataset);
  const std::uint64_t directory_id = *reader.find_directory(kDatasetPath + "/raw", kLatestSequence);
  std::string start_after;
  std::int64_t entry_count = 0;
  for (auto _ : state) {
    const DirectoryPage page = reader.read_directory_page(directory_id, "", start_after, kLatestSequence, 1000);
    start_after = page.resume_after.value_or("");
    entry_count += std::ssize(page.records);
  }
  state.SetItemsProcessed(entry_count);
}

[[maybe_unused]] const bool kIsRegistered = [] {
  for (const std::int64_t file_count : {100'000, 1'000'000, 10'000'000}) {
    for (const std::int64_t batch_size : {1, 16}) {
      benchmark::RegisterBenchmark("close", measure_closes)
          ->ArgNames({"files", "per_command"})
          ->Args({file_count, batch_size})
          ->Iterations(100'000 / batch_size);
    }
    benchmark::RegisterBenchmark("look_up", measure_lookups)->ArgName("files")->Arg(file_count);
    benchmark::RegisterBenchmark("list_page", measure_listing_pages)->ArgName("files")->Arg(file_count);
  }
  return true;
}();

}  // namespace
}  // namespace paldera::metadata
