#include "backlog_model/backlog_model.h"

#include <cmath>
#include <deque>
#include <numeric>

#include "chunkstore/disk_queue.h"
#include "chunkstore/read_ahead_cache.h"
#include "rebuild_model/segment_layout.h"
#include "replication/link_shares.h"
#include "replication/transfer_scheduler.h"
#include "replication/worker_loads.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

constexpr std::uint64_t kCellBytes = 256 * kKiB;
constexpr std::uint64_t kRowBytes = kModelDataCount * kCellBytes;
constexpr double kLinkBytesPerSecond = 12.5e9;
constexpr Duration kRoundTripTime = 4ms;
constexpr Duration kNorthWriteTime = 20ms;
constexpr Duration kEventFetchTime = 10ms;
constexpr std::uint64_t kEventsPerFetch = 512;
constexpr Duration kClaimLifetime = 2s;
constexpr Duration kWarmUpTime = 20s;

Task<Status> skip_transfer() { co_return Status{}; }

struct ModelSegment {
  std::uint64_t first_chunk_serial = 0;
  std::array<std::uint32_t, kModelDataCount> disk_indexes{};
  std::uint64_t read_length = kModelChunkBytes;
};

struct ModelFile {
  ModelSegment segment;  // Its read_length is where the file begins.
  std::optional<Promise<bool>> previous_piece;
};

struct ModelDataset {
  ModelDataset(Clock& clock, Random& random, TransferLimits& limits, TransferScheduler::Options options)
      : scheduler(clock, random, limits, std::move(options)) {}

  TransferScheduler scheduler;
  std::vector<ServerId> worker_ids;  // All servers at North but the leader.
  WorkerLoads loads;
};

// A disk's queue and service times, without bytes.
class QueuedDisk {
 public:
  explicit QueuedDisk(Clock& clock) : timer_(clock, kModelDisk), queue_(clock, timer_.get_disk_limits().queue_depth) {}

  Task<Status> run_request(pb::IoClass io_class, DeviceRange range) {
    const bool is_drain = io_class == pb::IO_CLASS_DRAIN;
    return queue_.run_request({io_class}, timer_.delay_transfer(range, is_drain, skip_transfer()),
                              is_drain ? timer_.schedule_copy(range.size) : std::nullopt);
  }
  double get_busy_fraction() const { return queue_.get_busy_fraction(); }

 private:
  DiskTimer timer_;
  DiskQueue queue_;
};

class BacklogModel {
 public:
  explicit BacklogModel(const BacklogOptions& options) : options_(options), world_(options.seed) {
    for (std::uint32_t index = 0; index < kModelServerCount; ++index) {
      caches_.emplace_back(clock_);
      worker_memories_.emplace_back(kWorkerBudgetBytes);
    }
    for (std::uint32_t index = 0; index < kModelDiskCount; ++index) {
      QueuedDisk& disk = disks_.emplace_back(clock_);
      if (options.has_drain) tasks_.spawn_task(run_drain(disk));
      if (options.client_time_fraction > 0) tasks_.spawn_task(run_client_reads(disk));
    }
    for (std::uint32_t index = 0; index < options.dataset_count; ++index) {
      TransferScheduler::Options scheduler_options{kRowBytes, kModelDataCount * kModelChunkBytes, kModelServerCount,
                                                   [this, index] { return claim_allowance_bytes(index); },
                                                   [this] { return !options_.uses_disk_permits; }};
      scheduler_options.get_allowance_factor = [this] { return allowance_factor_; };
      const auto leader_index = static_cast<std::uint32_t>(random_.generate_below(kModelServerCount));
      ModelDataset& dataset =
          datasets_.emplace_back(clock_, random_, north_servers_[leader_index], std::move(scheduler_options));
      for (std::uint32_t count = 1; count < kModelServerCount; ++count) {
        dataset.worker_ids.push_back(ServerId{(leader_index + count) % kModelServerCount});
      }
      tasks_.spawn_task(add_files(dataset));
    }
    tasks_.spawn_task(expire_claims());
    tasks_.spawn_task(update_allowance_factor());
  }

  BacklogResult measure_clearing() {
    world_.run_for(kWarmUpTime);
    replicated_bytes_ = disk_read_bytes_ = disk_read_count_ = drained_bytes_ = 0;
    world_.run_for(options_.duration);
    const double seconds = to_seconds(options_.duration);
    double busy_fraction = 0;
    for (const QueuedDisk& disk : disks_) busy_fraction += disk.get_busy_fraction() / kModelDiskCount;
    return {replicated_bytes_ / seconds,
            disk_read_bytes_ / replicated_bytes_,
            disk_read_bytes_ / disk_read_count_,
            busy_fraction,
            drained_bytes_ / seconds / kModelDiskCount,
            peak_block_count_ * ReadAheadCache::kBlockBytes};
  }

 private:
  // In each of its chunks.
  std::uint64_t get_file_length() const { return divide_rounding_up(options_.file_bytes, kModelDataCount); }
  std::uint64_t allocate_chunk_offset() { return next_chunk_serial_++ * kModelChunkBytes; }

  // As the Drainer: sequential slices, two at a time.
  Task<void> run_drain(QueuedDisk& disk) {
    Semaphore write_limit(2);
    TaskGroup writes;
    for (std::uint64_t offset = allocate_chunk_offset();; offset += kDiskSliceBytes) {
      writes.spawn_task([&, offset, permit = co_await write_limit.acquire_permit()]() -> Task<void> {
        const Status status = co_await disk.run_request(pb::IO_CLASS_DRAIN, {offset, kDiskSliceBytes});
        if (status.is_ok()) drained_bytes_ += kDiskSliceBytes;
      });
    }
  }

  Task<void> run_client_reads(QueuedDisk& disk) {
    const double service_seconds =
        to_seconds(kModelDisk.seek_time) + static_cast<double>(kMiB) / kModelDisk.transfer_bytes_per_second;
    for (TimePoint arrival_time = clock_.get_time();;) {
      arrival_time +=
          from_seconds(-std::log1p(-random_.generate_fraction()) * service_seconds / options_.client_time_fraction);
      co_await clock_.sleep_until(arrival_time);
      std::ignore = co_await disk.run_request(pb::IO_CLASS_CLIENT, {allocate_chunk_offset(), kMiB});
    }
  }

  void open_segment(ModelSegment& segment) {
    std::vector<std::uint32_t> server_indexes(kModelServerCount);
    std::iota(server_indexes.begin(), server_indexes.end(), 0);
    random_.shuffle_elements(server_indexes);
    for (std::uint32_t index = 0; index < kModelDataCount; ++index) {
      segment.disk_indexes[index] = server_indexes[index] * kDisksPerServer + random_.generate_below(kDisksPerServer);
    }
    segment.first_chunk_serial = std::exchange(next_chunk_serial_, next_chunk_serial_ + kModelDataCount);
    segment.read_length = 0;
  }

  // As Volume::read_range(): all slices are queued together.
  Task<Result<BufferList>> read_disk(QueuedDisk& disk, std::uint64_t offset, std::uint64_t length) {
    std::vector<Task<Status>> slices;
    for (std::uint64_t position = 0; position < length; position += kDiskSliceBytes) {
      const std::uint64_t size = std::min(kDiskSliceBytes, length - position);
      slices.push_back(disk.run_request(pb::IO_CLASS_REPLICATION, {offset + position, size}));
    }
    for (const Status& status : co_await wait_for_all(std::move(slices))) CHECK(status.is_ok());
    disk_read_bytes_ += static_cast<double>(length);
    ++disk_read_count_;
    co_return BufferList{unused_bytes_.get_slice(0, length)};
  }

  // Returns the time spent at the chunk's server.
  Task<Duration> read_cells(ModelSegment segment, std::uint32_t chunk_index, std::uint64_t length) {
    const std::uint32_t disk_index = segment.disk_indexes[chunk_index];
    const std::uint64_t chunk_serial = segment.first_chunk_serial + chunk_index;
    const ReadAheadCache::Source source{chunk_serial, round_down(kModelChunkBytes, get_file_length()),
                                        [this, disk_index, chunk_serial](std::uint64_t offset, std::uint64_t size) {
                                          return read_disk(disks_[disk_index], chunk_serial * kModelChunkBytes + offset,
                                                           size);
                                        }};
    ReadAheadCache& cache = caches_[disk_index / kDisksPerServer];
    const TimePoint start_time = clock_.get_time();
    std::ignore = co_await (options_.uses_read_ahead ? cache.read_range(source, segment.read_length, length)
                                                     : source.read_range(segment.read_length, length));
    peak_block_count_ = std::max(peak_block_count_, cache.get_block_count());
    const TimePoint now = clock_.get_time();
    TimePoint& link_idle_time = link_idle_times_[random_.generate_below(link_idle_times_.size())];
    link_idle_time = std::max(link_idle_time, now) + from_seconds(static_cast<double>(length) / kLinkBytesPerSecond);
    co_await clock_.sleep_until(link_idle_time + kRoundTripTime);
    co_return now - start_time;
  }

  // Returns the longest time spent at a chunk's server.
  Task<Duration> read_piece(ModelSegment segment, TransferScheduler::Transfer transfer) {
    segment.read_length += transfer.file_offset / kModelDataCount;
    std::vector<Task<Duration>> reads;
    for (std::uint32_t index = 0; index < kModelDataCount; ++index) {
      reads.push_back(read_cells(segment, index, divide_rounding_up(transfer.size, kModelDataCount)));
    }
    co_return std::ranges::max(co_await wait_for_all(std::move(reads)));
  }

  Task<void> write_piece(std::uint64_t size) {
    co_await clock_.sleep_for(kNorthWriteTime);
    replicated_bytes_ += static_cast<double>(size);
    transferred_bytes_ += static_cast<double>(size);
  }

  // The permit is held until this piece and `previous_piece`, if it is of the same file, are written.
  Task<void> copy_piece(TransferScheduler& scheduler, ModelSegment segment, TransferScheduler::Transfer transfer,
                        [[maybe_unused]] Semaphore::Permit permit, [[maybe_unused]] WorkerLoads::Load load,
                        std::optional<Promise<bool>> previous_piece, Promise<bool> piece_written) {
    scheduler.end_transfer(transfer, co_await read_piece(segment, transfer));
    if (previous_piece) co_await previous_piece->take_value();
    piece_written.set_value(true);
    co_await write_piece(transfer.size);
  }

  // As FileCopier and CopyWorker, with batches of one file.
  bool delegate_piece(ModelDataset& dataset, const ModelSegment& segment, const TransferScheduler::Transfer& transfer,
                      Semaphore::Permit& leader_memory) {
    const bool is_delegable = transfer.size == options_.file_bytes || transfer.size >= kMinDelegatedPartBytes;
    if (!is_delegable || !dataset.loads.is_busy()) return false;
    const std::optional<ServerId> server_id = dataset.loads.choose_server(dataset.worker_ids);
    if (!server_id) return false;
    tasks_.spawn_task([this, &dataset, segment, transfer, worker_index = to_integer(*server_id),
                       permit = std::move(leader_memory),
                       load = dataset.loads.add_load(server_id, transfer.size)]() -> Task<void> {
      Semaphore::Permit memory = co_await worker_memories_[worker_index].acquire_permit(transfer.size);
      const Duration disk_wait = co_await read_piece(segment, transfer);
      co_await write_piece(transfer.size);
      dataset.scheduler.end_transfer(transfer, disk_wait, kNorthWriteTime);
    });
    return true;
  }

  // As LinkShares with equal weights.
  double claim_allowance_bytes(std::uint32_t dataset_index) {
    claim_times_[dataset_index] = clock_.get_time();
    return kSiteAllowanceBytes / static_cast<double>(claim_times_.size());
  }

  Task<void> update_allowance_factor() {
    while (true) {
      const double previous_bytes = transferred_bytes_;
      co_await clock_.sleep_for(1s);
      allowance_factor_ = compute_allowance_factor(transferred_bytes_ - previous_bytes);
    }
  }

  Task<void> expire_claims() {
    while (true) {
      co_await clock_.sleep_for(kClaimLifetime / 4);
      std::erase_if(claim_times_, [&](const auto& entry) { return entry.second + kClaimLifetime < clock_.get_time(); });
    }
  }

  void add_file(ModelDataset& dataset, ModelSegment& segment) {
    const std::uint64_t length = get_file_length();
    if (segment.read_length + length > kModelChunkBytes) open_segment(segment);
    const auto start_piece = [this, &dataset, file = ModelFile{segment}](const TransferScheduler::Transfer& transfer,
                                                                         Semaphore::Permit memory) mutable {
      const Promise<bool> written;
      tasks_.spawn_task(copy_piece(dataset.scheduler, file.segment, transfer, std::move(memory),
                                   dataset.loads.add_load(std::nullopt, transfer.size),
                                   std::exchange(file.previous_piece, written), written));
      return true;
    };
    dataset.scheduler.add_file(segment.first_chunk_serial, options_.file_bytes, start_piece,
                               std::bind_front(&BacklogModel::delegate_piece, this, std::ref(dataset), segment));
    segment.read_length += length;
  }

  // As DatasetReplicator::fetch_events().
  Task<void> add_files(ModelDataset& dataset) {
    std::vector<ModelSegment> segments(options_.writer_count);  // The current one of each writer.
    for (std::uint64_t file_index = 0;; ++file_index) {
      if (file_index % kEventsPerFetch == 0) {
        co_await dataset.scheduler.wait_for_demand();
        co_await clock_.sleep_for(kEventFetchTime);
      }
      add_file(dataset, segments[file_index % segments.size()]);
    }
  }

  BacklogOptions options_;
  SimulatedWorld world_;
  Clock& clock_ = world_.get_clock();
  Random& random_ = world_.get_random();
  Buffer unused_bytes_ = Buffer::allocate(kModelChunkBytes);
  std::deque<QueuedDisk> disks_;
  std::deque<ReadAheadCache> caches_;
  std::array<TransferLimits, kModelServerCount> north_servers_;
  std::deque<Semaphore> worker_memories_;
  std::deque<ModelDataset> datasets_;
  std::array<TimePoint, 2> link_idle_times_{};
  std::uint64_t next_chunk_serial_ = 1;
  std::map<std::uint32_t, TimePoint> claim_times_;
  double allowance_factor_ = 1;
  double transferred_bytes_ = 0;  // Includes the warm-up.
  double replicated_bytes_ = 0;
  double disk_read_bytes_ = 0;
  double disk_read_count_ = 0;
  double drained_bytes_ = 0;
  std::size_t peak_block_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace

BacklogResult run_backlog_model(const BacklogOptions& options) { return BacklogModel(options).measure_clearing(); }

}  // namespace paldera
