#include "simulation/replication_model.h"

#include "base/log.h"
#include "base/path.h"
#include "base/semaphore.h"
#include "bench/beamtime_schedule.h"
#include "simulation/simulated_cluster.h"

namespace paldera {
namespace {

constexpr std::uint32_t kDataCount = 10;
constexpr std::uint32_t kParityCount = 4;
constexpr double kCellBytesPerByte = static_cast<double>(kDataCount + kParityCount) / kDataCount;
constexpr std::uint64_t kWriteWindowBytes = 256 * kMiB;

SimulatedClusterOptions make_cluster_options(const ReplicationModelOptions& options) {
  return {.seed = options.seed,
          .has_north = true,
          .server_count = options.server_count,
          .data_chunk_count = kDataCount,
          .parity_chunk_count = kParityCount,
          .flash_size_bytes = 2 * kGiB,
          .disk_size_bytes = 8 * kGiB,
          .wan_bytes_per_second = options.link_bytes_per_second,
          .adjust_settings = [shard_count = options.shard_count](pb::SiteSettings& settings) {
            settings.set_shard_count(shard_count);
            settings.set_chunk_size_bytes(8 * kMiB);
          }};
}

std::vector<BeamlineSchedule> generate_beamlines(const ReplicationModelOptions& options) {
  std::vector<BeamlineSchedule> schedules =
      *generate_schedules({options.total_bytes, 1s, options.size_scale, options.seed});
  if (!options.has_equal_beamlines) return schedules;
  constexpr std::size_t kDatasetCount = 3;  // Of each beamline.
  std::vector<ScheduledFile> files;
  for (const BeamlineSchedule& schedule : schedules) {
    for (const ScheduledDataset& dataset : schedule)
      files.insert(files.end(), dataset.files.begin(), dataset.files.end());
  }
  schedules.assign(kBeamlineCount, BeamlineSchedule(kDatasetCount));
  for (std::size_t index = 0; index < files.size(); ++index) {
    const std::size_t dataset_index = index / kBeamlineCount % kDatasetCount;
    ScheduledDataset& dataset = schedules[index % kBeamlineCount][dataset_index];
    dataset.path = make_dataset_path(index % kBeamlineCount, "beamtime", dataset_index);
    dataset.files.push_back(files[index]);
  }
  return schedules;
}

class ReplicationModel {
 public:
  explicit ReplicationModel(const ReplicationModelOptions& options)
      : options_(options), cluster_(make_cluster_options(options)), schedules_(generate_beamlines(options)) {
    configure_devices(cluster_.get_primary(), options.primary_flash_latency);
    configure_devices(cluster_.get_north(), options.north_flash_latency);
    for (std::size_t index = 0; index < schedules_.size(); ++index) {
      const std::string host_name = fmt::format("detector-{}", index + 1);
      clients_.push_back(cluster_.connect_client(cluster_.get_primary(), host_name));
      world_.get_network().set_host_rate(host_name, options.client_bytes_per_second);
    }
    world_.get_network().set_host_costs({.bytes_per_second = options.server_bytes_per_second});
  }

  ReplicationModelResult run_burst() {
    result_.limit = compute_limit();
    result_.acknowledged_times.resize(schedules_.size());
    result_.remote_safe_times.resize(schedules_.size());
    cluster_.set_wan_cut(options_.starts_as_backlog);
    start_time_ = clock_.get_time();
    if (options_.starts_as_backlog) {
      run_beamlines(&ReplicationModel::write_beamline);
      cluster_.set_wan_cut(false);
      start_time_ = clock_.get_time();
    }
    set_log_prefix_source([this] { return fmt::format("{:.3f} ", to_seconds(clock_.get_time() - start_time_)); });
    TaskGroup samplers;
    samplers.spawn_task(sample_links());
    samplers.spawn_task(sample_lookups());
    run_beamlines(options_.starts_as_backlog ? &ReplicationModel::wait_for_beamline
                                             : &ReplicationModel::replicate_beamline);
    set_log_prefix_source({});
    return result_;
  }

 private:
  static void configure_devices(SimulatedSite& site, Duration flash_latency) {
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      SimulatedServer& server = site.get_server(index);
      const ChunkStoreOptions& store = server.get_options().chunk_store;
      for (std::size_t flash = 0; flash < store.flash_paths.size(); ++flash) {
        server.get_flash(flash).omits_zero_blocks = true;
        server.get_flash(flash).latency = flash_latency;
      }
      for (std::size_t disk = 0; disk < store.capacity_paths.size(); ++disk) {
        server.get_disk(disk).omits_zero_blocks = true;
      }
    }
  }

  // A server of North receives the bytes, and sends and receives their cells.
  Duration compute_limit() const {
    double total_bytes = 0;
    double max_beamline_bytes = 0;
    for (const BeamlineSchedule& schedule : schedules_) {
      double beamline_bytes = 0;
      for (const ScheduledDataset& dataset : schedule) {
        for (const ScheduledFile& file : dataset.files) beamline_bytes += static_cast<double>(file.size);
      }
      total_bytes += beamline_bytes;
      max_beamline_bytes = std::max(max_beamline_bytes, beamline_bytes);
    }
    const auto link_rate = static_cast<double>(2 * options_.link_bytes_per_second);
    return from_seconds(std::max(
        {total_bytes * (1 + 2 * kCellBytesPerByte) / options_.server_count / options_.server_bytes_per_second,
         options_.starts_as_backlog ? 0 : max_beamline_bytes * kCellBytesPerByte / options_.client_bytes_per_second,
         link_rate == 0 ? 0 : total_bytes / link_rate}));
  }

  void run_beamlines(Task<void> (ReplicationModel::*run_beamline)(std::size_t)) {
    TaskGroup beamlines;
    for (std::size_t index = 0; index < schedules_.size(); ++index) beamlines.spawn_task((this->*run_beamline)(index));
    world_.run_task(beamlines.join_tasks());
  }

  Task<void> write_beamline(std::size_t index) {
    Semaphore window(kWriteWindowBytes);
    TaskGroup writes;
    for (const ScheduledDataset& dataset : schedules_[index]) {
      for (std::size_t file_index = 0; const ScheduledFile& file : dataset.files) {
        Semaphore::Permit permit = co_await window.acquire_permit(file.size);
        writes.spawn_task([this, index, path = join_path(dataset.path, std::to_string(file_index++)), size = file.size,
                           window_share = std::move(permit)]() -> Task<void> {
          CHECK((co_await clients_[index]->put_file(path, zeros_.get_slice(0, size))).is_ok());
        });
      }
    }
    co_await writes.join_tasks();
    result_.acknowledged_times[index] = clock_.get_time() - start_time_;
  }

  Task<void> wait_for_beamline(std::size_t index) {
    for (const ScheduledDataset& dataset : schedules_[index]) {
      CHECK((co_await clients_[index]->wait_until_remote_safe(dataset.path, clock_.get_deadline(30min))).is_ok());
    }
    result_.remote_safe_times[index] = clock_.get_time() - start_time_;
  }

  Task<void> replicate_beamline(std::size_t index) {
    co_await write_beamline(index);
    co_await wait_for_beamline(index);
  }

  Task<void> sample_links() {
    const auto count_bytes = [this] {
      return cluster_.get_link_to_north(0).transferred_bytes + cluster_.get_link_to_north(1).transferred_bytes;
    };
    while (true) {
      const std::uint64_t previous_bytes = count_bytes();
      co_await clock_.sleep_for(1s);
      result_.link_bytes.push_back(count_bytes() - previous_bytes);
    }
  }

  Task<void> sample_lookups() {
    while (true) {
      co_await clock_.sleep_for(500ms);
      const TimePoint start_time = clock_.get_time();
      (void)co_await north_client_->look_up_entry("/other/proposal/dataset/file");
      result_.max_lookup_latency = std::max(result_.max_lookup_latency, clock_.get_time() - start_time);
    }
  }

  ReplicationModelOptions options_;
  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.get_world();
  Clock& clock_ = world_.get_clock();
  std::vector<BeamlineSchedule> schedules_;
  Buffer zeros_ = Buffer::allocate_zeroed(static_cast<std::size_t>(65e6 * options_.size_scale));
  std::vector<std::unique_ptr<Client>> clients_;
  std::unique_ptr<Client> north_client_ = cluster_.connect_client(cluster_.get_north());
  TimePoint start_time_;
  ReplicationModelResult result_;
};

}  // namespace

ReplicationModelResult run_replication_model(const ReplicationModelOptions& options) {
  return ReplicationModel(options).run_burst();
}

}  // namespace paldera
