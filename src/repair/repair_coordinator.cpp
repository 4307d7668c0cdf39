#include "repair/repair_coordinator.h"

#include <algorithm>

#include "base/log.h"
#include "proto/repair_suspension.pb.h"
#include "repair/source_reader.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

constexpr std::size_t kSortSliceSegmentCount = 20000;
constexpr int kPollsPerFailureTimeout = 5;
// The duration of a suspension, which is renewed once in each failure timeout.
constexpr int kSuspensionFailureTimeouts = 3;
// A segment that was being created when its server was found empty can reference a removed server.
constexpr Duration kRemovedServerScanPeriod = 1h;
// A repair may wait for those of lower margins, and then proceed at a small share of busy disks.
constexpr Duration kMinTaskTimeout = 10min;
constexpr double kMinTaskBytesPerSecond = 250e3;

RepairOptions make_repair_options(const ClusterView& view) {
  const pb::SiteSettings& settings = view.get_settings();
  return {.data_chunk_count = settings.data_chunk_count(),
          .parity_chunk_count = settings.parity_chunk_count(),
          .grace_period = Duration(settings.repair_grace_ns()),
          .first_backoff = view.get_failure_timeout() / 2};
}

// Differs between two maps if a server or device changed in a way that can change a margin.
std::vector<std::uint64_t> get_hardware_signature(const pb::ClusterMap& map) {
  std::vector<std::uint64_t> signature;
  for (const pb::ServerInfo& server : map.servers()) {
    signature.insert(signature.end(), {static_cast<std::uint64_t>(server.state()), server.incarnation()});
    for (const pb::DeviceInfo& device : server.devices()) {
      signature.push_back(device.is_failed() ? 0 : device.device_id());
    }
  }
  return signature;
}

// A status shows a failure as soon as the manager knows it, and counts a server as up only once it has reported to this
// manager. Margins follow the stored map.
bool shows_unstored_failure(const pb::SiteStatus& status, const ClusterView& view) {
  const auto is_stored_up = [](const pb::ServerInfo& server) { return server.state() != pb::SERVER_STATE_DOWN; };
  return status.servers_up() < std::ranges::count_if(view.get_map().servers(), is_stored_up) ||
         std::ranges::any_of(
             status.servers(),
             [&](const pb::ServerStatus& server) {
               const pb::ServerInfo* stored = view.find_server(ServerId{server.server_id()});
               return stored != nullptr && server.failed_device_count() >
                                               std::ranges::count_if(stored->devices(), &pb::DeviceInfo::is_failed);
             });
}

}  // namespace

Task<void> RepairCoordinator::run_as_manager(Clock& clock, ClusterView& view, RpcClient& rpc_client,
                                             ShardRouter& router, ActiveManager& manager) {
  const auto coordinator = std::make_shared<RepairCoordinator>(clock, view, rpc_client, router, manager);
  manager.add_weak_status_source(coordinator, &RepairCoordinator::fill_status);
  co_await coordinator->dispatch_tasks();
}

RepairCoordinator::RepairCoordinator(Clock& clock, ClusterView& view, RpcClient& rpc_client, ShardRouter& router,
                                     ActiveManager& manager)
    : view_(view),
      rpc_client_(rpc_client),
      clock_(clock),
      manager_(manager),
      scheduler_(make_repair_options(view)),
      announced_margin_(scheduler_.get_urgent_margin(clock_.get_time())) {
  for (std::uint32_t shard = 0; shard < view.get_settings().shard_count(); ++shard) {
    scanners_.emplace_back(clock, view, router, ShardId{shard}, scheduler_, scheduler_changed_);
  }
  update_hardware();
  tasks_.spawn_task(poll_manager());
  tasks_.spawn_task(watch_map());
  for (ShardScanner& scanner : scanners_) tasks_.spawn_task(scanner.run_loop());
}

Task<void> RepairCoordinator::poll_manager() {
  for (int poll_count = 0;; poll_count = (poll_count + 1) % kPollsPerFailureTimeout) {
    for (const auto& [shard_id, summary] : manager_.get_shard_summaries()) {
      if (to_integer(shard_id) >= scanners_.size()) continue;
      scanners_[to_integer(shard_id)].set_damage_version(summary.damage_version());
    }
    // Free space changes without a new map.
    if (poll_count == 0 && scheduler_.get_segment_count() > 0) update_hardware();
    record_progress();
    manager_.set_repair_running(scheduler_.get_running_count() > 0);
    co_await clock_.sleep_for(view_.get_failure_timeout() / kPollsPerFailureTimeout);
  }
}

Task<void> RepairCoordinator::watch_map() {
  while (true) {
    if (view_.get_map().version() != map_version_) update_hardware();
    co_await view_.get_map_change_condition().wait();
  }
}

void RepairCoordinator::update_hardware() {
  const pb::ClusterMap& map = view_.get_map();
  map_version_ = map.version();
  scheduler_.set_grace_period(make_repair_options(view_).grace_period);
  scheduler_.update_domains(view_.get_domains());
  scheduler_.update_health(get_server_health());
  scheduler_changed_.notify_all();
  std::vector<std::uint64_t> signature = get_hardware_signature(map);
  if (signature == hardware_signature_) return;
  hardware_signature_ = std::move(signature);

  std::set<ServerId> unprotected_servers;
  for (const pb::ServerInfo& server : map.servers()) {
    if (server.state() != pb::SERVER_STATE_UP) unprotected_servers.insert(ServerId{server.server_id()});
  }
  for (const pb::RemovedServer& server : map.removed_servers()) {
    if (server.removal_unix_ns() > to_unix_nanoseconds(clock_.get_wall_time() - kRemovedServerScanPeriod)) {
      unprotected_servers.insert(ServerId{server.server_id()});
    }
  }
  for (ShardScanner& scanner : scanners_) scanner.handle_hardware_change(unprotected_servers);
  // A server that flaps must not suspend repair for more than half of the time.
  const Duration timeout = view_.get_failure_timeout();
  if (clock_.get_time() >= scan_wait_end_ + timeout) scan_wait_end_ = clock_.get_deadline(timeout);
}

std::vector<ServerHealth> RepairCoordinator::get_server_health() const {
  const std::map<DeviceId, DeviceStatistics>& statistics = manager_.get_device_statistics();
  const std::uint64_t chunk_size_bytes = view_.get_settings().chunk_size_bytes();
  std::vector<ServerHealth> servers;
  for (const pb::ServerInfo& info : view_.get_map().servers()) {
    const ServerId server_id{info.server_id()};
    ServerHealth& server = servers.emplace_back(
        ServerHealth{server_id, info.state(), clock_.get_time() - manager_.get_down_duration(server_id)});
    server.mode = info.mode();
    const pb::ServerLoad* const load = view_.find_load(server_id);
    for (const pb::DeviceInfo& device : info.devices()) {
      const auto position = statistics.find(DeviceId{device.device_id()});
      const std::uint64_t used_bytes = position == statistics.end() ? 0 : position->second.used_bytes;
      server.devices.push_back(
          {.device_id = DeviceId{device.device_id()},
           .tier = device.tier(),
           .is_failed = device.is_failed(),
           .is_slow = device.is_slow(),
           .has_space = used_bytes + chunk_size_bytes <= device.size_bytes() &&
                        (load == nullptr || std::ranges::count(load->full_device_ids(), device.device_id()) == 0) &&
                        !view_.is_device_evacuating(server_id, DeviceId{device.device_id()})});
    }
  }
  return servers;
}

Task<void> RepairCoordinator::dispatch_tasks() {
  while (true) {
    if (!scheduler_.update_queue(clock_.get_time(), kSortSliceSegmentCount)) {
      co_await yield_execution();
      continue;
    }
    for (const RepairDemotion& demotion : scheduler_.take_demotions()) tasks_.spawn_task(send_demotion(demotion));
    Deadline wakeup_time = scheduler_.get_wakeup_time();
    // After a failure, a shard that has not answered yet may hold the lowest margin.
    if (clock_.get_time() < scan_wait_end_ && !std::ranges::all_of(scanners_, &ShardScanner::is_examined)) {
      wakeup_time = std::min(wakeup_time, scan_wait_end_);
    } else {
      start_tasks();
    }
    wakeup_time = std::min(wakeup_time, update_suspension());
    co_await clock_.wait_for_notification(scheduler_changed_, wakeup_time);
  }
}

void RepairCoordinator::start_tasks() {
  const TimePoint now = clock_.get_time();
  while (scheduler_.has_waiting_segment(scheduler_.get_urgent_margin(now))) {
    std::optional<RepairTask> task = scheduler_.start_task(now);
    if (!task) return;
    log_info("repair start: chunk_id={} margin={} lowest_waiting_margin={} destination_server_id={}",
             from_proto(task->request.chunk_id()), task->margin,
             task->lowest_waiting_margin ? std::to_string(*task->lowest_waiting_margin) : "none",
             task->destination_server_id);
    manager_.set_repair_running(true);
    tasks_.spawn_task(run_task(*std::move(task)));
  }
}

// Every server is told, because it may run attempts of an earlier manager.
Deadline RepairCoordinator::update_suspension() {
  const std::uint32_t margin = scheduler_.get_urgent_margin(clock_.get_time());
  if (margin == announced_margin_ && clock_.get_time() < suspension_renewal_time_) return suspension_renewal_time_;
  announced_margin_ = margin;
  const bool suspends_repairs = margin + 1 < view_.get_settings().parity_chunk_count();
  suspension_renewal_time_ = suspends_repairs ? clock_.get_deadline(view_.get_failure_timeout()) : kNoDeadline;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    if (server.state() != pb::SERVER_STATE_DOWN)
      tasks_.spawn_task(send_suspension(ServerId{server.server_id()}, margin));
  }
  return suspension_renewal_time_;
}

// A failure only affects the order: the next renewal repeats a suspension, and one that is not renewed expires.
Task<void> RepairCoordinator::send_suspension(ServerId server_id, std::uint32_t max_margin) {
  const Duration timeout = view_.get_failure_timeout();
  pb::SuspendRepairs::Request request;
  request.set_max_margin(max_margin);
  request.set_duration_ns((kSuspensionFailureTimeouts * timeout).count());
  std::ignore = co_await rpc_client_.call_method<pb::SuspendRepairs>(server_id, request, clock_.get_deadline(timeout));
}

// After a failure, the repair keeps its higher priority.
Task<void> RepairCoordinator::send_demotion(RepairDemotion demotion) {
  pb::DemoteRepair::Request request;
  request.set_segment_id(to_integer(demotion.segment_id));
  request.set_margin(demotion.margin);
  std::ignore = co_await rpc_client_.call_method<pb::DemoteRepair>(demotion.destination_server_id, request,
                                                                   clock_.get_deadline(view_.get_failure_timeout()));
}

Task<void> RepairCoordinator::run_task(RepairTask task) {
  const Duration timeout = kMinTaskTimeout + from_seconds(static_cast<double>(task.length) / kMinTaskBytesPerSecond);
  Result<pb::RepairChunk::Response> result = co_await run_until_server_down(
      view_, task.destination_server_id,
      rpc_client_.call_method<pb::RepairChunk>(task.destination_server_id, task.request, clock_.get_deadline(timeout)));
  pb::RepairChunk::Response response;
  if (result.is_ok()) {
    response = *std::move(result);
  } else {
    *response.mutable_status() = to_proto(to_status(result));
  }
  scheduler_.finish_task(task.task_id, response, clock_.get_time());
  if (!response.has_location()) {
    const SegmentId segment_id{task.request.chunk_id().segment_id()};
    scanners_[to_integer(get_segment_shard(segment_id))].request_refresh(segment_id);
  }
  scheduler_changed_.notify_all();
}

void RepairCoordinator::record_progress() {
  const std::uint64_t repaired_bytes = scheduler_.get_counters().repaired_bytes;
  if (scheduler_.get_running_count() == 0) progress_window_.clear_samples();
  if (scheduler_.get_segment_count() == 0 && std::exchange(initial_repaired_bytes_, repaired_bytes) < repaired_bytes) {
    rebuild_end_unix_ns_ = to_unix_nanoseconds(clock_.get_wall_time());
  }
  progress_window_.add_sample(repaired_bytes, clock_.get_time());
}

void RepairCoordinator::fill_status(pb::SiteStatus& status) {
  if (view_.get_map().version() != map_version_) update_hardware();
  const std::map<ShardId, pb::ShardSummary>& summaries = manager_.get_shard_summaries();
  std::uint64_t healthy_count = 0;
  std::uint64_t degraded_count = 0;
  std::uint32_t unexamined_count = 0;
  const bool is_map_current = !shows_unstored_failure(status, view_);
  for (std::uint32_t shard = 0; shard < scanners_.size(); ++shard) {
    const auto position = summaries.find(ShardId{shard});
    const bool has_summary = position != summaries.end();
    const pb::ShardSummary& summary = has_summary ? position->second : pb::ShardSummary::default_instance();
    const std::uint64_t known_count =
        std::max(scheduler_.get_shard_segment_count(ShardId{shard}), summary.damaged_segment_count());
    if (is_map_current && has_summary && scanners_[shard].is_examined()) {
      degraded_count += known_count;
      healthy_count += summary.segment_count() - std::min(known_count, summary.segment_count());
    } else {
      // Its segments are not known to be protected.
      ++unexamined_count;
      degraded_count += std::max<std::uint64_t>(known_count, !has_summary || summary.segment_count() > 0 ? 1 : 0);
    }
  }
  auto& segments_by_margin = *status.mutable_segments_by_margin();
  for (const auto& [margin, count] : scheduler_.get_counters().segments_by_margin) segments_by_margin[margin] = count;
  segments_by_margin[static_cast<int>(view_.get_settings().parity_chunk_count())] = healthy_count;
  status.set_degraded_segment_count(degraded_count);
  status.mutable_repair()->set_unexamined_shard_count(unexamined_count);
  fill_progress(*status.mutable_repair());
  status.set_last_rebuild_end_unix_ns(rebuild_end_unix_ns_);
  // The bounds of the degraded segments, which the DomainMonitor lowers to those of the whole site.
  const RepairCounters& counters = scheduler_.get_counters();
  if (counters.segments_by_margin.empty()) return;
  status.mutable_domains()->set_disks_after_host_loss(counters.segments_by_host_margin.begin()->first);
  status.mutable_domains()->set_disks_after_rack_loss(counters.segments_by_rack_margin.begin()->first);
}

void RepairCoordinator::fill_progress(pb::RepairProgress& progress) const {
  const RepairCounters& counters = scheduler_.get_counters();
  progress.set_remaining_bytes(counters.remaining_bytes);
  progress.set_repaired_bytes(counters.repaired_bytes - initial_repaired_bytes_);
  progress.set_running_count(scheduler_.get_running_count());
  progress.set_blocked_segment_count(counters.blocked_segment_count);
  progress.set_lost_segment_count(counters.lost_segment_count);
  progress.set_bytes_per_second(progress_window_.get_bytes_per_second(counters.repaired_bytes, clock_.get_time()));
  if (progress.bytes_per_second() == 0) return;
  progress.set_remaining_seconds(static_cast<double>(counters.remaining_bytes) / progress.bytes_per_second());
}

}  // namespace paldera
