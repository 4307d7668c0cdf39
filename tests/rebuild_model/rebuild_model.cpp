#include "rebuild_model/rebuild_model.h"

#include <algorithm>
#include <queue>
#include <set>

#include "rebuild_model/flash_model.h"
#include "rebuild_model/piggyback_code.h"

namespace paldera {
namespace {

constexpr TimePoint kStartTime{1h};
constexpr double kUserDataFraction = double{kModelDataCount} / kModelChunkCount;

std::uint32_t get_server_id(std::uint32_t disk) { return disk / kDisksPerServer + 1; }

pb::ChunkLocation make_location(std::uint32_t disk) {
  pb::ChunkLocation location;
  location.set_server_id(get_server_id(disk));
  location.set_device_id(disk + 1);
  location.set_tier(pb::TIER_CAPACITY);
  return location;
}

pb::Segment make_segment(std::uint64_t segment_id, const Stripe& stripe, std::uint64_t length,
                         const std::vector<bool>& is_disk_failed) {
  pb::Segment segment;
  segment.set_segment_id(segment_id);
  segment.set_length(length);
  segment.set_is_sealed(true);
  for (const std::uint16_t disk : stripe) {
    (*segment.add_chunks() = make_location(disk)).set_is_damaged(is_disk_failed[disk]);
  }
  return segment;
}

std::vector<ServerHealth> make_health(const SegmentLayout& layout, const std::vector<bool>& is_disk_failed) {
  std::vector<ServerHealth> servers(kModelServerCount);
  for (std::uint32_t disk = 0; disk < kModelDiskCount; ++disk) {
    ServerHealth& server = servers[disk / kDisksPerServer];
    server.server_id = ServerId{get_server_id(disk)};
    server.down_since = kStartTime;
    server.devices.push_back(
        {.device_id = DeviceId{disk + 1}, .is_failed = is_disk_failed[disk], .has_space = layout.is_destination[disk]});
  }
  return servers;
}

class RebuildModel {
 public:
  RebuildModel(const SegmentLayout& layout, const RebuildOptions& options, double undisturbed_drain_rate)
      : options_(options),
        undisturbed_drain_rate_(undisturbed_drain_rate),
        scheduler_(options.repair),
        random_(options.seed) {
    inject_failures(layout);
    if (segments_.empty()) {
      for (std::uint32_t disk = 0; disk < kModelDiskCount; ++disk) get_disk(disk);
    }
  }

  RebuildResult run_rebuild() {
    RebuildResult result{.critical_segment_count = count_critical_segments()};
    const std::size_t damaged_count = unrepaired_segment_ids_.size();
    start_repairs();
    TimePoint sample_time = now_;
    while (!events_.empty() && now_ < kStartTime + options_.time_limit && !is_finished_) {
      const auto [time, disk] = events_.top();
      events_.pop();
      if (time != event_times_[disk]) continue;
      now_ = time;
      const std::optional<std::uint64_t> task_id = advance_disk(disk);
      if (task_id) finish_transfer(*task_id, disk);
      if (now_ < sample_time) continue;
      sample_flash();
      sample_time += 10s;
    }
    sample_flash();
    result.deferred_drain_bytes = compute_deferred_drain_bytes();
    result.watermark_time = flash_.get_watermark_time(get_site_drain_rate());
    result.is_complete = is_finished_;
    result.first_repair_fraction =
        1 - static_cast<double>(unrepaired_segment_ids_.size()) / static_cast<double>(damaged_count);
    result.elapsed_time = now_ - kStartTime;
    result.client_p99 = latencies_.get_quantile(0.99);
    result.writing_disk_count = destination_disks_.size();
    summarize_disks(result);
    return result;
  }

 private:
  // Mirrors RepairWorker: one slice is read from all sources while the previous one is written.
  struct Repair {
    RepairTask task;
    std::uint32_t destination_disk = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t slice_bytes = 0;  // Of the last read.
    std::uint32_t pending_read_count = 0;
    bool has_decoded_slice = false;
    bool is_writing = false;
  };

  void inject_failures(const SegmentLayout& layout) {
    const Stripe& stripe = layout.segments.back();
    std::vector<bool> is_disk_failed(kModelDiskCount);
    for (int index = 0; index < options_.failures.disk_count; ++index) is_disk_failed[stripe[index]] = true;
    std::vector<ServerHealth> servers = make_health(layout, is_disk_failed);
    for (int index = 0; index < get_failure_count(); ++index) {
      const std::uint32_t server_index = stripe[index] / kDisksPerServer;
      is_server_affected_[server_index] = true;
      if (index >= options_.failures.disk_count) servers[server_index].state = pb::SERVER_STATE_DOWN;
    }
    scheduler_.update_domains(layout.domains);
    scheduler_.update_health(servers);
    const auto is_unavailable = [&](std::uint16_t disk) {
      return is_disk_failed[disk] || servers[disk / kDisksPerServer].state == pb::SERVER_STATE_DOWN;
    };
    for (const Stripe& segment : layout.segments) {
      if (std::ranges::none_of(segment, is_unavailable)) continue;
      scheduler_.update_segment(make_segment(segments_.size(), segment, options_.workload.chunk_bytes, is_disk_failed),
                                now_);
      if (std::ranges::any_of(segment, [&](std::uint16_t disk) { return is_disk_failed[disk]; })) {
        unrepaired_segment_ids_.insert(segments_.size());
      }
      segments_.push_back(segment);
    }
  }

  int get_failure_count() const { return options_.failures.disk_count + options_.failures.server_count; }

  // User data, on the disks that have not failed.
  double get_site_drain_rate() const {
    const FailureScenario& failures = options_.failures;
    return kUserDataFraction * undisturbed_drain_rate_ *
           (kModelDiskCount - failures.disk_count - failures.server_count * kDisksPerServer);
  }

  double compute_deferred_drain_bytes() const {
    double size_bytes = 0;
    for (std::uint32_t disk = 0; disk < kModelDiskCount; ++disk) {
      if (!disks_[disk]) continue;
      size_bytes += undisturbed_drain_rate_ * to_seconds(now_ - disk_start_times_[disk]) -
                    static_cast<double>(disks_[disk]->get_counters().drain_bytes);
    }
    return kUserDataFraction * size_bytes;
  }

  void sample_flash() {
    flash_.add_sample(now_ - kStartTime,
                      get_site_drain_rate() * to_seconds(now_ - kStartTime) - compute_deferred_drain_bytes());
  }

  std::uint64_t count_critical_segments() const {
    const auto& counts = scheduler_.get_counters().segments_by_margin;
    const auto position = counts.find(static_cast<int>(kModelParityCount) - get_failure_count());
    return position == counts.end() ? 0 : position->second;
  }

  // A disk is modelled from its first use on.
  ModelDisk& get_disk(std::uint32_t disk) {
    if (!disks_[disk]) {
      disks_[disk] = std::make_unique<ModelDisk>(options_.workload, random_, latencies_, now_);
      disk_start_times_[disk] = now_;
      advance_disk(disk);
    }
    return *disks_[disk];
  }

  std::optional<std::uint64_t> advance_disk(std::uint32_t disk) {
    const std::optional<std::uint64_t> task_id = disks_[disk]->advance_to(now_);
    event_times_[disk] = disks_[disk]->get_event_time();
    if (event_times_[disk] != kNoDeadline) events_.emplace(event_times_[disk], disk);
    return task_id;
  }

  void add_transfer(const Repair& repair, std::uint32_t disk, std::uint64_t size, bool is_write) {
    ModelDisk& model = get_disk(disk);
    model.add_repair_transfer(repair.task.task_id, repair.task.request.margin(), size, is_write);
    if (model.is_idle()) advance_disk(disk);
  }

  void start_repairs() {
    scheduler_.update_queue(now_, SIZE_MAX);
    while (std::optional<RepairTask> task = scheduler_.start_task(now_)) {
      Repair& repair = repairs_[task->task_id];
      repair.destination_disk = task->request.device_id() - 1;
      destination_disks_.insert(repair.destination_disk);
      repair.task = *std::move(task);
      read_slice(repair);
    }
  }

  void read_slice(Repair& repair) {
    const Stripe& stripe = segments_[repair.task.request.chunk_id().segment_id()];
    repair.slice_bytes = std::min(options_.slice_bytes, options_.workload.chunk_bytes - repair.read_bytes);
    repair.read_bytes += repair.slice_bytes;
    for (std::size_t index = 0; const std::uint32_t half_count : count_source_halves(repair.task)) {
      const std::uint32_t disk = stripe[index++];
      if (half_count == 0) continue;
      add_transfer(repair, disk, repair.slice_bytes * half_count / 2, false);
      ++repair.pending_read_count;
    }
  }

  // By chunk index. The piggyback code has no choice of sources, so it ignores that of the scheduler.
  std::array<std::uint32_t, kModelChunkCount> count_source_halves(const RepairTask& task) const {
    std::array<std::uint32_t, kModelChunkCount> counts{};
    const std::uint32_t chunk_index = task.request.chunk_id().index();
    if (options_.uses_piggyback_code && chunk_index < kModelDataCount &&
        std::cmp_equal(task.margin, kModelParityCount - 1)) {
      for (const HalfRead& read : piggyback_code_.list_repair_reads(chunk_index)) ++counts[read.chunk_index];
    } else {
      for (int source = 0; std::cmp_less(source, kModelDataCount); ++source)
        counts[task.request.source_indexes(source)] = 2;
    }
    return counts;
  }

  void finish_transfer(std::uint64_t task_id, std::uint32_t disk) {
    Repair& repair = repairs_.at(task_id);
    if (disk == repair.destination_disk) {
      repair.is_writing = false;
    } else if (--repair.pending_read_count == 0) {
      repair.has_decoded_slice = true;
    }
    if (repair.is_writing || repair.pending_read_count > 0) return;
    if (!std::exchange(repair.has_decoded_slice, false)) {
      commit_repair(repair);
      return;
    }
    repair.is_writing = true;
    add_transfer(repair, repair.destination_disk, repair.slice_bytes, true);
    if (repair.read_bytes < options_.workload.chunk_bytes) read_slice(repair);
  }

  void commit_repair(const Repair& repair) {
    const std::uint64_t task_id = repair.task.task_id;
    const pb::ChunkId& chunk_id = repair.task.request.chunk_id();
    segments_[chunk_id.segment_id()][chunk_id.index()] = repair.destination_disk;
    unrepaired_segment_ids_.erase(chunk_id.segment_id());
    pb::RepairChunk::Response response;
    (*response.mutable_location() = make_location(repair.destination_disk)).set_generation(chunk_id.generation() + 1);
    repairs_.erase(task_id);
    scheduler_.finish_task(task_id, response, now_);
    is_finished_ = count_critical_segments() == 0;
    start_repairs();
  }

  void summarize_disks(RebuildResult& result) const {
    double peak_read_bytes = 0;
    double read_bytes = 0;
    double drain_bytes = 0;
    double disk_seconds = 0;
    double repair_seconds = 0;
    double seek_seconds = 0;
    double busy_seconds = 0;
    for (std::uint32_t disk = 0; disk < kModelDiskCount; ++disk) {
      if (!disks_[disk]) continue;
      const DiskCounters& counters = disks_[disk]->get_counters();
      result.reading_disk_count += counters.repair_read_bytes > 0 ? 1 : 0;
      drain_bytes += static_cast<double>(counters.drain_bytes);
      repair_seconds += to_seconds(counters.repair_transfer_time);
      seek_seconds += to_seconds(counters.seek_time);
      busy_seconds += to_seconds(counters.busy_time);
      disk_seconds += to_seconds(now_ - disk_start_times_[disk]);
      if (is_server_affected_[disk / kDisksPerServer]) continue;
      read_bytes += static_cast<double>(counters.repair_read_bytes);
      peak_read_bytes = std::max(peak_read_bytes, static_cast<double>(counters.repair_read_bytes));
    }
    result.peak_read_ratio = peak_read_bytes * (kModelServerCount - get_failure_count()) * kDisksPerServer / read_bytes;
    result.drain_bytes_per_second = drain_bytes / disk_seconds;
    result.repair_time_fraction = repair_seconds / disk_seconds;
    result.seek_time_fraction = seek_seconds / disk_seconds;
    result.idle_time_fraction = 1 - busy_seconds / disk_seconds;
  }

  using Event = std::pair<TimePoint, std::uint32_t>;

  RebuildOptions options_;
  double undisturbed_drain_rate_;
  FlashModel flash_;
  PiggybackCode piggyback_code_{kModelDataCount, kModelParityCount};
  RepairScheduler scheduler_;
  SeededRandom random_;
  LatencyHistogram latencies_;
  TimePoint now_ = kStartTime + options_.detection_time;
  bool is_finished_ = false;
  std::vector<Stripe> segments_;  // The degraded ones, by segment id.
  std::set<std::uint64_t> unrepaired_segment_ids_;
  std::set<std::uint32_t> destination_disks_;
  std::array<bool, kModelServerCount> is_server_affected_{};
  std::array<std::unique_ptr<ModelDisk>, kModelDiskCount> disks_;
  std::array<TimePoint, kModelDiskCount> disk_start_times_;
  std::array<TimePoint, kModelDiskCount> event_times_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::map<std::uint64_t, Repair> repairs_;
};

}  // namespace

RebuildResult run_rebuild_model(const SegmentLayout& layout, const RebuildOptions& options,
                                double undisturbed_drain_rate) {
  return std::make_unique<RebuildModel>(layout, options, undisturbed_drain_rate)->run_rebuild();
}

Duration measure_sort_time(const SegmentLayout& layout) {
  RepairScheduler scheduler(RebuildOptions().repair);
  const std::vector<bool> is_disk_failed(kModelDiskCount);
  std::vector<ServerHealth> servers = make_health(layout, is_disk_failed);
  scheduler.update_domains(layout.domains);
  scheduler.update_health(servers);
  for (std::size_t index = 0; index < layout.segments.size(); ++index) {
    pb::Segment segment = make_segment(index, layout.segments[index], kModelChunkBytes, is_disk_failed);
    segment.mutable_chunks(0)->set_is_damaged(true);
    scheduler.update_segment(segment, kStartTime);
  }
  scheduler.update_queue(kStartTime, SIZE_MAX);

  servers.front().state = pb::SERVER_STATE_DOWN;
  const auto start_time = std::chrono::steady_clock::now();
  scheduler.update_health(servers);
  scheduler.update_queue(kStartTime, SIZE_MAX);
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace paldera
