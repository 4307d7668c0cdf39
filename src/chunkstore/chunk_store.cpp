#include "chunkstore/chunk_store.h"

#include <atomic>

#include "chunkstore/drainer.h"
#include "chunkstore/flash_copy.h"
#include "chunkstore/read_ahead_cache.h"
#include "chunkstore/read_throttle.h"
#include "chunkstore/space_policy.h"
#include "io/io_loops.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMaxReadBytes = 64 * kMiB;
constexpr std::size_t kClientReadAheadBlockCount = 32;

SpaceClass get_space_class(ChunkId chunk_id, bool is_repair) {
  if (is_log_segment(chunk_id.segment_id)) return SpaceClass::kLog;
  return is_repair ? SpaceClass::kRepair : SpaceClass::kIngest;
}

IoPriority get_write_priority(const Chunk& chunk) {
  return {chunk.is_repair ? pb::IO_CLASS_REPAIR : pb::IO_CLASS_CLIENT, chunk.margin};
}

// Keeps `volume` alive even if it is detached.
Task<Status> commit_volume(VolumePointer volume) { co_return co_await volume->commit_writes(); }

class LocalChunkStore final : public ChunkStore {
 public:
  LocalChunkStore(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server,
                  DeviceProvider& device_provider, const ChunkStoreOptions& options)
      : runtime_(runtime),
        view_(view),
        key_ring_(key_ring),
        rpc_server_(rpc_server),
        devices_(runtime, server_id, view, device_provider, options, table_),
        space_(server_id, view, devices_, table_),
        replication_read_ahead_(runtime.clock),
        client_read_ahead_(runtime.clock, kClientReadAheadBlockCount),
        read_throttle_(runtime.clock, [&io_loops = runtime.io_loops] { return io_loops.get_busy_fraction(); }) {}

  Task<Status> start_serving() {
    CO_RETURN_IF_ERROR(co_await devices_.open_devices());
    drainer_.emplace(runtime_, devices_, table_, space_);
    register_handler<pb::CreateChunk>(Access::kServer, &LocalChunkStore::handle_create);
    register_handler<pb::AppendChunk>(Access::kAnyKey, &LocalChunkStore::handle_append);
    register_handler<pb::ReadChunk>(Access::kAnyKey, &LocalChunkStore::handle_read);
    register_handler<pb::SealChunk>(Access::kServer, &LocalChunkStore::handle_seal);
    register_handler<pb::DeleteChunk>(Access::kServer, &LocalChunkStore::handle_delete);
    register_handler<pb::FenceChunk>(Access::kServer, &LocalChunkStore::handle_fence);
    register_handler<pb::CheckChunks>(Access::kServer, &LocalChunkStore::handle_check);
    co_return Status{};
  }

  std::optional<LocalChunk> find_chunk(ChunkId chunk_id) const override {
    const auto found = table_.get_chunks().find(chunk_id);
    if (found == table_.get_chunks().end()) return std::nullopt;
    return found->second.description;
  }

  std::vector<LocalChunk> list_chunks(ChunkId first_chunk_id, std::size_t limit) const override {
    std::vector<LocalChunk> chunks;
    for (auto entry = table_.get_chunks().lower_bound(first_chunk_id);
         entry != table_.get_chunks().end() && chunks.size() < limit; ++entry) {
      chunks.push_back(entry->second.description);
    }
    return chunks;
  }

  Task<Status> seal_chunk(ChunkId chunk_id, std::uint64_t length) override {
    // The seal writes blocks, so it continues if the caller is cancelled.
    const Promise<Status> outcome;
    tasks_.spawn_task([=, this]() -> Task<void> { outcome.set_value(co_await run_seal(chunk_id, length)); });
    co_return co_await outcome.take_value();
  }

  void set_repair_margin(ChunkId chunk_id, std::uint32_t margin) override {
    if (Chunk* chunk = table_.find_chunk(chunk_id)) chunk->margin = margin;
  }

  Task<Status> delete_chunk(ChunkId chunk_id) override {
    table_.delete_chunk(chunk_id);
    // An eviction or a concurrent call may have deleted a copy on any volume. If a volume fails and later
    // returns with the copy, the chunk is reported and deleted again.
    std::vector<Task<Status>> commits;
    for (const pb::Tier tier : {pb::TIER_FLASH, pb::TIER_CAPACITY}) {
      for (const VolumePointer& volume : devices_.get_volumes(tier)) {
        if (volume->has_uncommitted_deletion()) commits.push_back(commit_volume(volume));
      }
    }
    co_await wait_for_all(std::move(commits));
    co_return Status{};
  }

  Task<Status> mark_chunk_damaged(ChunkId chunk_id) override {
    Chunk* chunk = table_.find_chunk(chunk_id);
    if (chunk == nullptr) co_return make_missing_chunk_error(chunk_id);
    const std::array copies{chunk->flash_copy, chunk->disk_copy};
    for (const CopyPointer& copy : copies) {
      if (copy) copy->mark_damaged();
    }
    table_.refresh_chunk(*chunk);
    for (const CopyPointer& copy : copies) {
      if (copy) CO_RETURN_IF_ERROR(co_await copy->get_volume().commit_writes());
    }
    co_return Status{};
  }

  Task<std::vector<ChunkId>> take_changed_chunks() override { return table_.take_changed_chunks(); }
  std::uint64_t get_device_set_version() const override { return devices_.get_version(); }
  Task<Status> reconfigure_devices(ChunkStoreOptions options) override {
    return devices_.reconfigure_devices(std::move(options));
  }
  std::uint64_t get_site_id() const override { return devices_.get_site_id(); }
  Status adopt_site_id(std::uint64_t site_id) override { return devices_.adopt_site_id(site_id); }
  std::vector<pb::DeviceInfo> get_devices() const override { return devices_.describe_devices(); }
  std::vector<DeviceStatistics> get_device_statistics() const override { return devices_.get_statistics(); }
  TimePoint get_last_ingest_time() const override { return last_ingest_time_; }
  pb::ServerLoad get_load() const override { return space_.get_load(); }

 private:
  template <typename Method>
  using Outcome = Task<Result<typename Method::Response>>;

  template <typename Method>
  void register_handler(Access access,
                        Outcome<Method> (LocalChunkStore::*handler)(CallContext&, typename Method::Request)) {
    rpc_server_.register_method<Method>(access, [this, handler](CallContext& call, typename Method::Request request) {
      return (this->*handler)(call, std::move(request));
    });
  }

  Result<Chunk*> create_chunk(const pb::CreateChunk::Request& request) {
    const ChunkId chunk_id = from_proto(request.chunk_id());
    const bool may_use_disk = request.is_repair() && !is_log_segment(chunk_id.segment_id);
    if (request.tier() != pb::TIER_FLASH && (request.tier() != pb::TIER_CAPACITY || !may_use_disk)) {
      return make_error(ErrorCode::kInvalidArgument, "chunk {} with is_repair={} cannot be created with tier={}",
                        chunk_id, request.is_repair(), static_cast<int>(request.tier()));
    }
    ASSIGN_OR_RETURN(const VolumePointer volume, space_.choose_volume(request.tier(), DeviceId{request.device_id()},
                                                                      get_space_class(chunk_id, request.is_repair())));
    const CopyMetadata metadata{chunk_id, runtime_.random.generate_uint64()};
    const CopyPointer copy = volume->is_flash() ? CopyPointer(std::make_shared<FlashCopy>(volume, metadata))
                                                : std::make_shared<DiskCopy>(volume, metadata);
    volume->register_copy(copy->get_metadata());
    Chunk& chunk = table_.create_chunk(copy);
    chunk.is_repair = request.is_repair();
    chunk.margin = request.margin();
    if (view_.get_map().role() == pb::SITE_ROLE_PRIMARY && !request.is_repair() &&
        chunk_id.index < view_.get_settings().data_chunk_count()) {
      chunk.replicated_length = 0;
    }
    return &chunk;
  }

  Outcome<pb::CreateChunk> handle_create(CallContext& /*call*/, pb::CreateChunk::Request request) {
    const ChunkId chunk_id = from_proto(request.chunk_id());
    Chunk* chunk = table_.find_chunk(chunk_id);
    if (chunk == nullptr) {
      CO_ASSIGN_OR_RETURN(chunk, create_chunk(request));
    } else if (!chunk->accepts_appends()) {
      co_return make_error(ErrorCode::kSealed, "chunk {} exists and accepts no appends", chunk_id);
    } else if (chunk->get_primary_copy()->get_appended_length() > 0) {
      co_return make_error(ErrorCode::kAlreadyExists, "chunk {} exists and is not empty", chunk_id);
    }
    const CopyPointer copy = chunk->get_primary_copy();
    CO_RETURN_IF_ERROR(co_await copy->get_volume().commit_writes());
    pb::CreateChunk::Response response;
    response.set_device_id(to_integer(copy->get_volume().get_device_id()));
    co_return response;
  }

  Task<Status> complete_append(CopyPointer copy, PreparedWrite write, IoPriority priority) {
    Status status = co_await copy->complete_append(std::move(write), priority);
    if (Chunk* chunk = table_.find_chunk(copy->get_metadata().chunk_id)) {
      if (status.has_error(ErrorCode::kFull) && chunk->get_primary_copy() == copy) chunk->is_open = false;
      table_.refresh_chunk(*chunk);
    }
    co_return status;
  }

  Outcome<pb::AppendChunk> handle_append(CallContext& call, pb::AppendChunk::Request request) {
    const ChunkId chunk_id = from_proto(request.chunk_id());
    const std::uint64_t size = call.request_payload.size();
    CO_RETURN_IF_ERROR(key_ring_.check_capability(request.capability(), *call.principal,
                                                  to_integer(chunk_id.segment_id), request.offset(), size, true));
    Chunk* chunk = table_.find_chunk(chunk_id);
    if (chunk == nullptr) co_return make_missing_chunk_error(chunk_id);
    if (!chunk->accepts_appends()) co_return make_error(ErrorCode::kSealed, "chunk {} accepts no appends", chunk_id);
    if (chunk->is_repair && !call.principal->is_server()) {
      co_return make_error(ErrorCode::kPermissionDenied, "only servers may append to repair chunk {}", chunk_id);
    }
    const CopyPointer copy = chunk->get_primary_copy();
    if (request.offset() != copy->get_appended_length()) {
      co_return make_error(ErrorCode::kConflict, "the append has offset={}, but chunk {} has length={}",
                           request.offset(), chunk_id, copy->get_appended_length());
    }
    CO_RETURN_IF_ERROR(space_.admit_bytes(copy->get_volume(), get_space_class(chunk_id, chunk->is_repair), size,
                                          copy->get_growth_bytes(size)));
    CO_ASSIGN_OR_RETURN(PreparedWrite write, copy->prepare_append(call.request_payload, request.checksum(),
                                                                  std::move(call.request_checksums)));
    if (get_space_class(chunk_id, chunk->is_repair) == SpaceClass::kIngest) {
      last_ingest_time_ = runtime_.clock.get_time();
      drainer_->record_ingest(size);
      read_throttle_.record_ingest();
    }
    table_.refresh_chunk(*chunk);
    CO_RETURN_IF_ERROR(co_await complete_append(copy, std::move(write), get_write_priority(*chunk)));
    co_return pb::AppendChunk::Response{};
  }

  Task<Result<ChunkData>> read_with_read_ahead(CopyPointer copy, std::uint64_t offset, std::uint64_t length,
                                               pb::IoClass io_class, LoopTag loop_tag) {
    const auto read_range = [this, copy, io_class](std::uint64_t begin,
                                                   std::uint64_t size) -> Task<Result<BufferList>> {
      CO_ASSIGN_OR_RETURN(ChunkData data, co_await table_.read_copy(copy, begin, size, {{io_class}}));
      co_return std::move(data.buffers);
    };
    const CopyMetadata& metadata = copy->get_metadata();
    const bool is_client = io_class == pb::IO_CLASS_CLIENT;
    const ReadAheadCache::Source source{metadata.nonce, metadata.length, read_range,
                                        !is_client || copy->record_client_read(offset, length)};
    ReadAheadCache& cache = is_client ? client_read_ahead_ : replication_read_ahead_;
    ChunkData data;
    CO_ASSIGN_OR_RETURN(data.buffers, co_await cache.read_range(source, offset, length));
    // One block from the disk completes many reads at once. The cache has the window of the null device id.
    const std::optional<DeviceId> device_id = is_client ? std::optional(DeviceId{}) : std::nullopt;
    const ReadThrottle::Permit permit = co_await read_throttle_.acquire_permit(loop_tag, device_id, length);
    data.checksum = co_await runtime_.io_loops.run_function(
        describe_io_work(data.buffers), [buffers = data.buffers] { return compute_checksum(buffers); });
    co_return data;
  }

  Task<Result<ChunkData>> start_read(const pb::ReadChunk::Request& request, ReadOptions options, Deadline deadline,
                                     pb::Tier& tier) {
    const ChunkId chunk_id = from_proto(request.chunk_id());
    Task<Result<ChunkData>> read = table_.read_chunk(chunk_id, request.offset(), request.length(), options, &tier);
    const Chunk* chunk = table_.find_chunk(chunk_id);
    if (chunk == nullptr || chunk->flash_copy) return read;
    const LocalChunk& description = chunk->description;
    const pb::IoClass io_class = options.priority.io_class;
    const bool reads_ahead =
        io_class == pb::IO_CLASS_REPLICATION || (io_class == pb::IO_CLASS_CLIENT && request.allows_read_ahead());
    if (reads_ahead && description.is_sealed && !description.is_damaged && request.offset() <= description.length &&
        request.length() <= description.length - request.offset()) {
      tier = pb::TIER_CAPACITY;
      read = read_with_read_ahead(chunk->disk_copy, request.offset(), request.length(), io_class, options.loop_tag);
    }
    // A read that waits for a disk leaves the queue when its caller has stopped waiting.
    return run_with_deadline(runtime_.clock, deadline, std::move(read));
  }

  // Disks have their own scheduler, repair and replication their own limits, and a takeover waits for the log's reads.
  std::optional<DeviceId> find_throttled_device(ChunkId chunk_id, pb::IoClass io_class) {
    const Chunk* chunk = table_.find_chunk(chunk_id);
    if (io_class != pb::IO_CLASS_CLIENT || is_log_segment(chunk_id.segment_id) || chunk == nullptr ||
        !chunk->flash_copy || chunk->flash_copy->get_volume().is_slow()) {
      return std::nullopt;
    }
    return chunk->flash_copy->get_volume().get_device_id();
  }

  Outcome<pb::ReadChunk> handle_read(CallContext& call, pb::ReadChunk::Request request) {
    const ChunkId chunk_id = from_proto(request.chunk_id());
    CO_RETURN_IF_ERROR(key_ring_.check_capability(request.capability(), *call.principal,
                                                  to_integer(chunk_id.segment_id), request.offset(), request.length(),
                                                  false));
    if (request.length() > kMaxReadBytes) {
      co_return make_error(ErrorCode::kLimitExceeded, "length={} exceeds {}", request.length(), kMaxReadBytes);
    }
    if (request.device_id() != 0) {
      const Chunk* chunk = table_.find_chunk(chunk_id);
      if (chunk != nullptr && chunk->description.device_id != DeviceId{request.device_id()}) {
        co_return make_error(ErrorCode::kNotFound, "chunk {} is not on device {}", chunk_id,
                             DeviceId{request.device_id()});
      }
    }
    // Even an empty payload has the tag of its connection's loop.
    ReadOptions options{.needs_checksum = true, .loop_tag = call.request_payload.get_loop_tag()};
    if (call.principal->is_server() && pb::IoClass_IsValid(request.io_class())) {
      options.priority = {request.io_class(), request.margin()};
    }
    const ReadThrottle::Permit permit = co_await read_throttle_.acquire_permit(
        options.loop_tag, find_throttled_device(chunk_id, options.priority.io_class), request.length());
    pb::Tier tier = pb::TIER_FLASH;
    const TimePoint start_time = runtime_.clock.get_time();
    CO_ASSIGN_OR_RETURN(ChunkData data, co_await start_read(request, options, call.deadline, tier));
    if (options.priority.io_class == pb::IO_CLASS_REPLICATION) {
      table_.record_replication_read(chunk_id, request.offset() + request.length());
    }
    call.response_payload = std::move(data.buffers);
    pb::ReadChunk::Response response;
    response.set_checksum(data.checksum);
    response.set_tier(tier);
    if (tier == pb::TIER_CAPACITY) response.set_disk_wait_ns((runtime_.clock.get_time() - start_time).count());
    co_return response;
  }

  Task<Status> run_seal(ChunkId chunk_id, std::uint64_t length) {
    Chunk* chunk = table_.find_chunk(chunk_id);
    if (chunk == nullptr) co_return make_missing_chunk_error(chunk_id);
    chunk->is_open = false;
    const IoPriority priority = get_write_priority(*chunk);
    std::vector<CopyPointer> copies{chunk->flash_copy, chunk->disk_copy};
    std::erase(copies, nullptr);
    bool is_intact = false;
    std::optional<Error> space_error;
    for (const CopyPointer& copy : copies) {
      if (!(co_await copy->finish_appends(priority)).is_ok()) continue;
      copy->mark_sealed(length);
      if (copy == copies.back()) table_.refresh_chunk(chunk_id);
      const Status status = co_await copy->get_volume().commit_writes();
      if (copy->get_metadata().is_damaged) continue;
      is_intact |= status.is_ok();
      if (status.has_error(ErrorCode::kFull)) space_error = status.get_error();
    }
    table_.refresh_chunk(chunk_id);
    if (is_intact) co_return Status{};
    if (space_error) co_return *space_error;
    co_return make_error(ErrorCode::kDataLoss, "chunk {} is damaged or shorter than length={}", chunk_id, length);
  }

  Outcome<pb::SealChunk> handle_seal(CallContext& /*call*/, pb::SealChunk::Request request) {
    CO_RETURN_IF_ERROR(co_await run_seal(from_proto(request.chunk_id()), request.length()));
    co_return pb::SealChunk::Response{};
  }

  Outcome<pb::DeleteChunk> handle_delete(CallContext& /*call*/, pb::DeleteChunk::Request request) {
    CO_RETURN_IF_ERROR(co_await delete_chunk(from_proto(request.chunk_id())));
    co_return pb::DeleteChunk::Response{};
  }

  Outcome<pb::FenceChunk> handle_fence(CallContext& /*call*/, pb::FenceChunk::Request request) {
    using Response = pb::FenceChunk::Response;
    const ChunkId chunk_id = from_proto(request.chunk_id());
    Chunk* chunk = table_.find_chunk(chunk_id);
    DeviceId device_id{request.device_id()};
    CopyPointer copy;
    Response response;
    if (chunk != nullptr) {
      chunk->is_open = false;
      table_.refresh_chunk(*chunk);
      if (device_id == DeviceId{}) device_id = chunk->description.device_id;
      if (device_id == chunk->description.device_id) copy = chunk->get_primary_copy();
      response.set_state(chunk->is_continuous ? Response::STATE_CONTINUOUS : Response::STATE_RESTARTED);
    }
    if (copy && (co_await copy->wait_for_appends()).is_ok()) {
      if (request.seals()) CO_RETURN_IF_ERROR(co_await run_seal(chunk_id, copy->get_metadata().length));
      response.set_is_sealed(copy->get_metadata().is_sealed);
      response.set_length(copy->get_metadata().length);
    } else {
      const bool is_missing = !copy && (device_id == DeviceId{} || devices_.find_volume(device_id));
      response.set_state(is_missing ? Response::STATE_MISSING : Response::STATE_DEVICE_DEAD);
    }
    co_return response;
  }

  Outcome<pb::CheckChunks> handle_check(CallContext& /*call*/, pb::CheckChunks::Request request) {
    pb::CheckChunks::Response response;
    for (const pb::ChunkId& chunk_id : request.chunk_ids()) {
      const Chunk* chunk = table_.find_chunk(from_proto(chunk_id));
      response.add_is_open(chunk != nullptr && chunk->accepts_appends());
    }
    co_return response;
  }

  Runtime runtime_;
  ClusterView& view_;
  KeyRing& key_ring_;
  RpcServer& rpc_server_;
  ChunkTable table_;
  DeviceSet devices_;
  SpacePolicy space_;
  // Separate, so that a client never waits for a block that is queued at the priority of replication.
  ReadAheadCache replication_read_ahead_;
  ReadAheadCache client_read_ahead_;
  ReadThrottle read_throttle_;
  std::atomic<TimePoint> last_ingest_time_ = TimePoint::min();
  std::optional<Drainer> drainer_;
  TaskGroup tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<ChunkStore>>> ChunkStore::open(Runtime runtime, ServerId server_id, ClusterView& view,
                                                           KeyRing& key_ring, RpcServer& rpc_server,
                                                           DeviceProvider& device_provider, ChunkStoreOptions options) {
  auto store =
      std::make_unique<LocalChunkStore>(runtime, server_id, view, key_ring, rpc_server, device_provider, options);
  CO_RETURN_IF_ERROR(co_await store->start_serving());
  co_return std::move(store);
}

}  // namespace paldera
