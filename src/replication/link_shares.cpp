#include "replication/link_shares.h"

#include <algorithm>
#include <cmath>

#include "base/path.h"
#include "manager/admission/admission_controller.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr double kReadWeight = 50;
constexpr double kOperatorWeight = 500;
constexpr Duration kReportInterval = 500ms;
constexpr Duration kReportTimeout = 2s;
constexpr Duration kClaimLifetime = 2s;
constexpr Duration kLatencyLifetime = 8s;
constexpr Duration kReadLifetime = 60s;
// Longer than a failing attempt takes; it removes the datasets of a shard that this server no longer leads.
constexpr Duration kFailureLifetime = 90s;
constexpr std::size_t kMaxReadDatasets = 4096;
constexpr int kMaxReportedFailures = 100;
// On fast links, the site's allowance is what it transfers in this time. Otherwise loaded servers, whose latency is
// near the target delay, would keep a new dataset's window small for many seconds.
constexpr double kAllowanceSeconds = 0.3;
// More bytes in flight would overflow the peer's ReadAheadCaches while it reads a backlog from disk.
constexpr double kMaxAllowanceFactor = 64;
constexpr double kRateAveragingSeconds = 1;

}  // namespace

double compute_allowance_factor(double site_bytes_per_second) {
  return std::clamp(site_bytes_per_second * kAllowanceSeconds / kSiteAllowanceBytes, 1.0, kMaxAllowanceFactor);
}

LinkShares::LinkShares(Clock& clock, ServerId server_id, ClusterView& view, ShardRouter& router)
    : server_id_(server_id), view_(view), clock_(clock), router_(router) {
  tasks_.spawn_task(report_replication());
}

double LinkShares::claim_allowance_bytes(const std::string& dataset_path) {
  const double weight = get_weight(dataset_path);
  if (claim_times_.insert_or_assign(dataset_path, clock_.get_time()).second) {
    own_weight_ += weight;
    became_active_.notify_all();
  }
  return kSiteAllowanceBytes * weight / (std::max(own_weight_, weight) + status_service_.other_weight());
}

double LinkShares::get_recent_bytes() const {
  return recent_bytes_ * std::exp(-to_seconds(clock_.get_time() - last_transfer_time_) / kRateAveragingSeconds);
}

void LinkShares::record_transferred_bytes(std::uint64_t size_bytes) {
  recent_bytes_ = get_recent_bytes() + static_cast<double>(size_bytes);
  last_transfer_time_ = clock_.get_time();
}

void LinkShares::record_transfer_latency(Duration latency) {
  const TimePoint now = clock_.get_time();
  min_latencies_.erase(min_latencies_.begin(), min_latencies_.lower_bound(now - kLatencyLifetime));
  Duration& min_latency =
      min_latencies_.try_emplace(std::chrono::floor<std::chrono::seconds>(now), latency).first->second;
  min_latency = std::min(min_latency, latency);
}

Duration LinkShares::get_transfer_latency() const {
  const auto first = min_latencies_.lower_bound(clock_.get_time() - kLatencyLifetime);
  const auto lowest =
      std::ranges::min_element(first, min_latencies_.end(), {}, [](const auto& entry) { return entry.second; });
  return lowest == min_latencies_.end() ? Duration::zero() : lowest->second;
}

void LinkShares::record_read(std::string_view dataset_path) {
  if (view_.get_map().role() != pb::SITE_ROLE_REPLICA) return;
  if (const auto found = read_times_.find(dataset_path); found != read_times_.end()) {
    found->second = clock_.get_time();
  } else if (read_times_.size() < kMaxReadDatasets) {
    read_times_.emplace(dataset_path, clock_.get_time());
  }
}

bool LinkShares::record_failure(const std::string& dataset_path, std::uint64_t next_sequence, const Error& error) {
  Failure& failure = failures_[dataset_path];
  const bool is_new = failure.dataset.next_sequence() != next_sequence;
  if (is_new) failure.first_time = clock_.get_time();
  failure.last_time = clock_.get_time();
  failure.code = error.code;
  failure.dataset.set_path(dataset_path);
  failure.dataset.set_next_sequence(next_sequence);
  failure.dataset.set_cause(error.message);
  failure.dataset.set_is_replica_full(error.code == ErrorCode::kFull);
  if (get_path_depth(dataset_path) < get_dataset_depth(view_.get_settings(), dataset_path)) {
    *failure.dataset.mutable_cause() += "; the datasets that were made below it since then wait too";
  }
  became_active_.notify_all();
  return is_new;
}

void LinkShares::record_missing_file(const std::string& dataset_path, std::uint64_t file_id, const Error& error) {
  record_failure(dataset_path, file_id, error);
  Failure& failure = failures_.at(dataset_path);
  failure.code.reset();
  failure.dataset.set_cause(error.message + "; the later events replicate without this file");
}

void LinkShares::record_backlog(const pb::Dataset& dataset) {
  if (const auto found = failures_.find(dataset.path()); found != failures_.end()) {
    found->second.backlog_bytes = dataset.backlog_bytes();
    found->second.is_diverged = dataset.is_diverged();
  }
}

void LinkShares::add_unreadable_backlogs(pb::ReportReplication::Request& request) const {
  std::map<std::string, std::uint64_t> sizes;  // By beamline.
  for (const auto& [dataset_path, failure] : failures_) {
    if (failure.is_diverged) {
      sizes[kDivergedBacklogName] += failure.backlog_bytes;
    } else if (failure.code == ErrorCode::kDataLoss || failure.code == ErrorCode::kChecksumMismatch) {
      sizes[std::string(get_beamline_name(dataset_path))] += failure.backlog_bytes;
    }
  }
  for (const auto& [beamline_name, size_bytes] : sizes) {
    pb::UnreadableBacklog& backlog = *request.add_unreadable_backlogs();
    backlog.set_beamline_name(beamline_name);
    backlog.set_size_bytes(size_bytes);
  }
}

std::optional<ErrorCode> LinkShares::find_failure_code(const std::string& dataset_path) const {
  const auto found = failures_.find(dataset_path);
  return found == failures_.end() ? std::nullopt : found->second.code;
}

double LinkShares::get_weight(const std::string& dataset_path) const {
  const auto& paths = status_service_.priority().paths();
  if (std::any_of(paths.begin(), paths.end(),
                  [&](const std::string& path) { return is_path_within(dataset_path, path); })) {
    return kOperatorWeight;
  }
  return read_times_.contains(dataset_path) ? kReadWeight : 1;
}

void LinkShares::forget_old_entries() {
  const TimePoint now = clock_.get_time();
  std::erase_if(claim_times_, [&](const auto& entry) { return entry.second + kClaimLifetime < now; });
  std::erase_if(read_times_, [&](const auto& entry) { return entry.second + kReadLifetime < now; });
  std::erase_if(failures_, [&](const auto& entry) { return entry.second.last_time + kFailureLifetime < now; });
  own_weight_ = 0;
  for (const auto& [dataset_path, claim_time] : claim_times_) own_weight_ += get_weight(dataset_path);
}

Task<void> LinkShares::report_replication() {
  while (true) {
    if (claim_times_.empty() && failures_.empty()) co_await became_active_.wait();
    forget_old_entries();
    pb::ReportReplication::Request request;
    request.set_shard_id(to_integer(kReplicationStatusShardId));
    request.set_server_id(to_integer(server_id_));
    request.set_weight(own_weight_);
    request.set_bytes_per_second(get_recent_bytes() / kRateAveragingSeconds);
    request.set_transfer_latency_ns(get_transfer_latency().count());
    for (auto& [dataset_path, failure] : failures_) {
      failure.dataset.set_seconds(to_seconds(clock_.get_time() - failure.first_time));
      if (request.held_back_datasets_size() < kMaxReportedFailures) *request.add_held_back_datasets() = failure.dataset;
    }
    add_unreadable_backlogs(request);
    // Without a reply the last shares hold.
    auto response = co_await router_.call_leader<pb::ReportReplication>(request, clock_.get_deadline(kReportTimeout));
    if (response.is_ok()) status_service_ = *std::move(response);
    co_await clock_.sleep_for(kReportInterval);
  }
}

}  // namespace paldera
