// Offers one running server its share of the campus's chunk traffic, and verifies every byte that it stored.
// tools/measure_one_server.py starts the server and adds shard traffic.
#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/allocator.h"
#include "base/checksum.h"
#include "base/semaphore.h"
#include "io/event_loop.h"
#include "proto/chunkstore.pb.h"
#include "rpc/conversions.h"
#include "rpc/rpc_client.h"
#include "server/site_config.h"

namespace paldera {
namespace {

constexpr std::uint64_t kCellBytes = divide_rounding_up(2 * kMiB, 10);  // Of a 2 MiB file at 10+4.
constexpr std::uint64_t kChunkCellCount = 160;
constexpr std::uint64_t kPipelinedCellCount = 16;
constexpr std::uint64_t kDistinctCellCount = 251;
// The campus drains 28 of 45 GB/s. The other chunks are deleted unsealed, so that flash has a steady state.
constexpr std::uint64_t kDrainedChunksOfEight = 5;
// A rebuild writes a tenth of what it reads.
constexpr std::uint64_t kChunksPerRebuiltChunk = 26;
constexpr Duration kCallTimeout = 60s;
constexpr Duration kFullRetryDelay = 2ms;
// No shard has this id, so no reconciler touches the chunks.
constexpr ShardId kUnusedShardId{kMaxShardCount - 1};

// The cells of a chunk that one kind of reader reads. Together the kinds cover the chunk.
struct ReadKind {
  const char* name;
  pb::IoClass io_class;
  std::uint64_t first_cell;
  std::uint64_t end_cell;
  std::uint64_t cells_per_call;
};
constexpr std::array kReadKinds{ReadKind{"replication", pb::IO_CLASS_REPLICATION, 0, 64, 4},
                                ReadKind{"analysis", pb::IO_CLASS_CLIENT, 64, 100, 1},
                                ReadKind{"repair", pb::IO_CLASS_REPAIR, 100, kChunkCellCount, 5}};

struct LoadOptions {
  std::string config_path;
  std::size_t server_index = 0;
  std::size_t thread_count = 8;
  std::size_t writers_per_thread = 3;
  double warm_up_seconds = 5;
  double measured_seconds = 60;
  double cell_bytes_per_second = 0;
  std::uint64_t retained_bytes = 0;
};

struct Cell {
  Buffer bytes;
  Checksum checksum = 0;
};

struct SharedLoad {
  LoadOptions options;
  SiteConfig site;
  SiteSecrets secrets;
  std::vector<Cell> cells;
  std::atomic<std::uint64_t> next_serial = 1;
  std::atomic<std::uint64_t> appended_bytes = 0;
  std::atomic<std::uint64_t> refused_bytes = 0;  // Sent in vain, because a tier was full.
  std::array<std::atomic<std::uint64_t>, kReadKinds.size()> read_bytes{};
  std::atomic<std::uint64_t> error_count = 0;
  std::atomic<bool> is_ending = false;
};

// The connections of one detector host, one server at North and one peer server.
class LoadThread {
 public:
  LoadThread(SharedLoad& load, Runtime runtime)
      : load_(load),
        clock_(runtime.clock),
        server_(load.site.servers.at(load.options.server_index)),
        key_ring_(clock_, load.secrets.cluster_secrets, load.site.settings.site_name()),
        user_client_(RpcClient::create(runtime, {key_ring_.get_credentials(kAdminAccessKey)})),
        server_client_(RpcClient::create(runtime, {key_ring_.get_credentials(kServerAccessKey)})),
        wan_client_(RpcClient::create(
            runtime, {key_ring_.get_credentials(kServerAccessKey), load.secrets.cluster_tls.ca_certificate})) {
    user_client_->set_addresses(server_.id, {server_.address});
    server_client_->set_addresses(server_.id, {server_.address});
    wan_client_->set_addresses(server_.id, server_.wan_addresses);
  }

  Task<void> run_writers() {
    TaskGroup writers;
    for (std::size_t index = 0; index < load_.options.writers_per_thread; ++index) {
      writers.spawn_task([this]() -> Task<void> { record_outcome(co_await run_writer()); });
    }
    co_await writers.join_tasks();
    co_await readers_.join_tasks();
    for (const ChunkId chunk_id : drained_chunks_) record_outcome(co_await retire_chunk(chunk_id));
  }

 private:
  void record_outcome(const Status& status) {
    if (status.is_ok()) return;
    fmt::print(stderr, "{}\n", status.get_error().message);
    ++load_.error_count;
  }

  const Cell& get_cell(ChunkId chunk_id, std::uint64_t index) const {
    return load_.cells[(get_segment_serial(chunk_id.segment_id) * 97 + index) % kDistinctCellCount];
  }

  template <typename Request>
  Request make_request(ChunkId chunk_id) const {
    Request request;
    *request.mutable_chunk_id() = to_proto(chunk_id);
    if constexpr (requires { request.capability(); }) {
      pb::Capability& capability = *request.mutable_capability();
      capability.set_segment_id(to_integer(chunk_id.segment_id));
      capability.set_end_offset(kChunkCellCount * kCellBytes);
      capability.set_is_writable(true);
      key_ring_.sign_capability(capability, **key_ring_.find_principal(kAdminAccessKey));
    }
    return request;
  }

  template <typename Method>
  Task<Status> call_as_server(typename Method::Request request) {
    while (true) {
      const auto response = co_await server_client_->call_method<Method>(server_.id, request, get_call_deadline());
      if (!response.has_error(ErrorCode::kFull)) co_return to_status(response);
      co_await clock_.sleep_for(kFullRetryDelay);
    }
  }

  Deadline get_call_deadline() const { return clock_.get_deadline(kCallTimeout); }

  Task<void> pace_appends(std::uint64_t size_bytes) {
    const LoadOptions& options = load_.options;
    if (options.cell_bytes_per_second == 0) co_return;
    const TimePoint due_time = next_append_time_;
    next_append_time_ +=
        from_seconds(static_cast<double>(size_bytes * options.thread_count) / options.cell_bytes_per_second);
    co_await clock_.sleep_until(due_time);
  }

  Task<Status> append_cells(ChunkId chunk_id, bool is_repair) {
    auto request = make_request<pb::AppendChunk::Request>(chunk_id);
    RpcClient& client = is_repair ? *server_client_ : *user_client_;
    for (std::uint64_t next_cell = 0; next_cell < kChunkCellCount;) {
      const std::uint64_t end_cell = std::min(next_cell + kPipelinedCellCount, kChunkCellCount);
      if (!is_repair) co_await pace_appends((end_cell - next_cell) * kCellBytes);
      std::vector<Task<Result<Reply<pb::AppendChunk::Response>>>> calls;
      for (std::uint64_t index = next_cell; index < end_cell; ++index) {
        const Cell& cell = get_cell(chunk_id, index);
        request.set_offset(index * kCellBytes);
        request.set_checksum(cell.checksum);
        calls.push_back(client.call_with_payload<pb::AppendChunk>(server_.id, request,
                                                                  {get_call_deadline(), Lane::kBulk, {cell.bytes}}));
      }
      for (const auto& reply : co_await wait_for_all(std::move(calls))) {
        if (reply.has_error(ErrorCode::kFull)) {
          load_.refused_bytes += (end_cell - next_cell) * kCellBytes;
          co_await clock_.sleep_for(kFullRetryDelay);
          break;
        }
        CO_RETURN_IF_ERROR(reply);
        ++next_cell;
        if (!is_repair) load_.appended_bytes += kCellBytes;
      }
    }
    co_return Status{};
  }

  Task<Result<ChunkId>> write_chunk(bool is_repair) {
    const ChunkId chunk_id{make_data_segment_id(kUnusedShardId, load_.next_serial++)};
    auto creation = make_request<pb::CreateChunk::Request>(chunk_id);
    creation.set_tier(is_repair ? pb::TIER_CAPACITY : pb::TIER_FLASH);
    creation.set_is_repair(is_repair);
    creation.set_margin(3);
    CO_RETURN_IF_ERROR(co_await call_as_server<pb::CreateChunk>(creation));
    CO_RETURN_IF_ERROR(co_await append_cells(chunk_id, is_repair));
    co_return chunk_id;
  }

  Task<Status> seal_chunk(ChunkId chunk_id) {
    auto request = make_request<pb::SealChunk::Request>(chunk_id);
    request.set_length(kChunkCellCount * kCellBytes);
    return call_as_server<pb::SealChunk>(request);
  }

  Task<Status> read_cells(ChunkId chunk_id, std::size_t kind_index, std::uint64_t first_cell) {
    const ReadKind& kind = kReadKinds.at(kind_index);
    auto request = make_request<pb::ReadChunk::Request>(chunk_id);
    request.set_offset(first_cell * kCellBytes);
    request.set_length(kind.cells_per_call * kCellBytes);
    request.set_io_class(kind.io_class);
    request.set_margin(3);
    RpcClient& client = *std::array{wan_client_.get(), user_client_.get(), server_client_.get()}.at(kind_index);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call_with_payload<pb::ReadChunk>(
                                              server_.id, request, {get_call_deadline(), Lane::kBulk}));
    const std::string_view bytes = reply.payload.as_string_view();
    for (std::uint64_t index = 0; index < kind.cells_per_call; ++index) {
      if (bytes.size() != request.length() || bytes.substr(index * kCellBytes, kCellBytes) !=
                                                  get_cell(chunk_id, first_cell + index).bytes.as_string_view()) {
        co_return make_error(ErrorCode::kChecksumMismatch, "cell {} of chunk {} has wrong bytes", first_cell + index,
                             chunk_id);
      }
    }
    load_.read_bytes.at(kind_index) += bytes.size();
    co_return Status{};
  }

  Task<Status> read_as_kind(ChunkId chunk_id, std::size_t kind_index) {
    const ReadKind& kind = kReadKinds.at(kind_index);
    std::vector<Task<Status>> reads;
    for (std::uint64_t cell = kind.first_cell; cell < kind.end_cell; cell += kind.cells_per_call) {
      reads.push_back(read_cells(chunk_id, kind_index, cell));
    }
    for (const Status& status : co_await wait_for_all(std::move(reads))) CO_RETURN_IF_ERROR(status);
    co_return Status{};
  }

  // A drained chunk has left flash by now, so the rebuild's reads verify its copy on disk.
  Task<Status> retire_chunk(ChunkId chunk_id) {
    CO_RETURN_IF_ERROR(co_await read_as_kind(chunk_id, 2));
    co_return co_await call_as_server<pb::DeleteChunk>(make_request<pb::DeleteChunk::Request>(chunk_id));
  }

  Task<Status> use_chunk(ChunkId chunk_id, bool is_drained) {
    if (is_drained) CO_RETURN_IF_ERROR(co_await seal_chunk(chunk_id));
    CO_RETURN_IF_ERROR(co_await read_as_kind(chunk_id, 0));
    CO_RETURN_IF_ERROR(co_await read_as_kind(chunk_id, 1));
    if (!is_drained) co_return co_await retire_chunk(chunk_id);
    drained_chunks_.push_back(chunk_id);
    const std::uint64_t retained_bytes =
        drained_chunks_.size() * kChunkCellCount * kCellBytes * load_.options.thread_count;
    if (retained_bytes <= load_.options.retained_bytes) co_return Status{};
    const ChunkId oldest_id = drained_chunks_.front();
    drained_chunks_.pop_front();
    co_return co_await retire_chunk(oldest_id);
  }

  Task<Status> run_writer() {
    while (!load_.is_ending) {
      const std::uint64_t chunk_number = ++chunk_count_;
      const bool is_repair = chunk_number % kChunksPerRebuiltChunk == 0;
      CO_ASSIGN_OR_RETURN(const ChunkId chunk_id, co_await write_chunk(is_repair));
      const bool is_drained = is_repair || chunk_number * kDrainedChunksOfEight % 8 < kDrainedChunksOfEight;
      // Readers that fall behind slow the writers, which keeps the mix constant.
      readers_.spawn_task([=, this, permit = co_await reader_limit_.acquire_permit()]() -> Task<void> {
        record_outcome(co_await use_chunk(chunk_id, is_drained));
      });
    }
    co_return Status{};
  }

  SharedLoad& load_;
  Clock& clock_;
  const ServerConfig& server_;
  KeyRing key_ring_;
  std::unique_ptr<RpcClient> user_client_;
  std::unique_ptr<RpcClient> server_client_;
  std::unique_ptr<RpcClient> wan_client_;
  std::uint64_t chunk_count_ = 0;
  TimePoint next_append_time_ = clock_.get_time();
  std::deque<ChunkId> drained_chunks_;
  Semaphore reader_limit_{load_.options.writers_per_thread};
  TaskGroup readers_;
};

nlohmann::json sample_counters(const SharedLoad& load) {
  nlohmann::json counters{{"cell_bytes", load.appended_bytes.load()},
                          {"refused_bytes", load.refused_bytes.load()},
                          {"error_count", load.error_count.load()}};
  for (std::size_t index = 0; index < kReadKinds.size(); ++index) {
    counters[std::string(kReadKinds.at(index).name) + "_bytes"] = load.read_bytes.at(index).load();
  }
  return counters;
}

// Prints the counters as a line of JSON at the start and the end of the measurement, and after the last verification.
Status run_load(SharedLoad& load) {
  ASSIGN_OR_RETURN(load.site, load_site_config(load.options.config_path));
  ASSIGN_OR_RETURN(load.secrets, load_site_secrets(load.site.security));
  SeededRandom random(std::random_device{}());
  while (load.cells.size() < kDistinctCellCount) {
    const Buffer bytes = Buffer::copy_from(random.generate_bytes(kCellBytes));
    load.cells.push_back({bytes, compute_checksum(bytes)});
  }
  std::vector<std::jthread> threads;
  while (threads.size() < load.options.thread_count) {
    threads.emplace_back([&load] {
      const std::unique_ptr<EventLoop> loop = EventLoop::create();
      LoadThread thread(load, loop->get_runtime());
      loop->run_task(thread.run_writers());
    });
  }
  for (const double seconds : {load.options.warm_up_seconds, load.options.measured_seconds}) {
    std::this_thread::sleep_for(from_seconds(seconds));
    fmt::print("{}\n", sample_counters(load).dump());
    std::fflush(stdout);
  }
  load.is_ending = true;
  threads.clear();
  fmt::print("{}\n", sample_counters(load).dump());
  return {};
}

}  // namespace
}  // namespace paldera

int main(int argument_count, char** arguments) {
  using namespace paldera;
  configure_allocator();
  SharedLoad load;
  LoadOptions& options = load.options;
  CLI::App app("Offers one server its share of the campus's chunk traffic.");
  app.add_option("site_config", options.config_path, "The server's site.toml")->required();
  app.add_option("--server-index", options.server_index, "Position of the server in that file");
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", options.warm_up_seconds, "Seconds before the measurement");
  app.add_option("--duration", options.measured_seconds, "Seconds of the measurement");
  app.add_option("--rate", options.cell_bytes_per_second, "Bytes of cells per second; 0: as many as possible");
  app.add_option("--retained-bytes", options.retained_bytes, "Drained bytes that are kept; more than flash holds")
      ->required();
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = run_load(load);
  if (!status.is_ok()) fmt::print(stderr, "{}\n", status.get_error().message);
  return status.is_ok() && load.error_count == 0 ? 0 : 1;
}
