#include "replication/transfer_scheduler.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "replication/link_shares.h"

namespace paldera {
namespace {

constexpr Duration kClaimInterval = 500ms;
constexpr std::uint64_t kMinLookaheadCount = 256;
// Each permit extends the lookahead by this many files or segments, whichever is less. The first one adds twice as many
// files, which gives each of 16 interleaved segments several blocks.
constexpr std::uint64_t kLookaheadCountPerPermit = 2048;
constexpr std::uint64_t kLookaheadSegmentsPerPermit = 4;
// A dataset that waits for a permit holds no more files than this.
constexpr std::uint64_t kMaxWaitingSpanCount = 1024;
// A dataset keeps its permits for at least this many segments' bytes, so that little of its read-ahead is left unused.
constexpr std::uint64_t kMinSegmentsPerPermit = 2;
constexpr std::size_t kMaxDatasetPermitCount = 100;
constexpr std::uint64_t kMaxPieceBytes = 32 * kMiB;
// A segment with this much in flight is waiting for its disks.
constexpr std::uint64_t kSegmentWindowBytes = 24 * kMiB;
// A dataset with a smaller share of the permits pays for delegated reads from disk with the memory of its own server.
constexpr std::size_t kMinUnchargedPermitCount = 10;
// A dataset with less of the site's allowance takes part in TransferLimits::link_window.
constexpr double kSmallShare = 1.0 / 8;

}  // namespace

TransferScheduler::TransferScheduler(Clock& clock, Random& random, TransferLimits& limits, Options options)
    : clock_(clock), limits_(limits), options_(std::move(options)), window_(random) {
  tasks_.spawn_task(run_transfers());
}

TransferScheduler::~TransferScheduler() {
  tasks_.cancel_tasks();
  release_link_window(link_window_bytes_, kLinkWindowLatency);
}

void TransferScheduler::add_file(std::uint64_t segment_id, std::uint64_t size, StartFunction start_function,
                                 DelegateFunction delegate_function) {
  Segment& segment = segments_.try_emplace(segment_id, segment_id).first->second;
  if (segment.files.empty()) queue_[next_serial_] = &segment;
  segment.files.push_back({next_serial_++, size, std::move(start_function), std::move(delegate_function)});
  queued_bytes_ += size;
  work_changed_.notify_all();
}

std::uint64_t TransferScheduler::get_span_count() const {
  return queue_.empty() ? 0 : next_serial_ - queue_.begin()->first;
}

bool TransferScheduler::is_yielding() const {
  return limits_.waiting_dataset_count > 0 && permit_bytes_ >= kMinSegmentsPerPermit * options_.segment_bytes;
}

std::uint64_t TransferScheduler::get_lookahead_count() const {
  const bool is_extended =
      !is_yielding() && queued_bytes_ < permits_.size() * kLookaheadSegmentsPerPermit * options_.segment_bytes;
  return kMinLookaheadCount + (is_extended ? (permits_.size() + 1) * kLookaheadCountPerPermit : 0);
}

Task<void> TransferScheduler::wait_for_demand() {
  while (get_span_count() >= get_lookahead_count()) co_await demand_changed_.wait();
}

void TransferScheduler::deactivate_segments() {
  for (Segment* segment : active_segments_) segment->is_active = false;
  active_segments_.clear();
}

Task<void> TransferScheduler::update_permits() {
  const bool is_reading_from_disk = window_.is_reading_from_disk();
  if (!is_reading_from_disk || (is_yielding() && get_span_count() <= kMaxWaitingSpanCount)) {
    permits_.clear();
    permit_bytes_ = 0;
  }
  if (!is_reading_from_disk) deactivate_segments();
  if (!is_reading_from_disk || !permits_.empty() || options_.has_priority()) co_return;
  deactivate_segments();
  ++limits_.waiting_dataset_count;
  const ScopeExit end_wait([this] { --limits_.waiting_dataset_count; });
  permits_.push_back(co_await limits_.disk_permits.acquire_permit());
  permit_bytes_ = 0;
}

void TransferScheduler::update_share() {
  const double allowance_bytes = options_.claim_allowance_bytes();
  has_small_share_ = allowance_bytes < kSmallShare * kSiteAllowanceBytes;
  const double factor = options_.get_allowance_factor();
  max_allowance_bytes_ =
      std::max(factor * options_.initial_allowance_bytes, std::min(factor * allowance_bytes, max_allowance_bytes_));
  window_.set_allowance(std::min(factor * allowance_bytes, max_allowance_bytes_));
  const auto site_permit_count = static_cast<double>(kDiskPermitCount * options_.peer_server_count);
  const auto permit_count = static_cast<std::size_t>(site_permit_count * allowance_bytes / kSiteAllowanceBytes);
  max_permit_count_ = std::clamp<std::size_t>(permit_count, 1, kMaxDatasetPermitCount);
  // Datasets that began later have reduced the share.
  if (permits_.size() > max_permit_count_ && active_segments_.size() < permits_.size()) permits_.pop_back();
}

// Returns null if every queued segment is active, or if no permit is free.
TransferScheduler::Segment* TransferScheduler::activate_segment() {
  const auto oldest = std::ranges::find_if(queue_, [](const auto& entry) { return !entry.second->is_active; });
  if (oldest == queue_.end()) return nullptr;
  if (active_segments_.size() >= std::max<std::size_t>(permits_.size(), 1)) {
    if (permits_.size() >= max_permit_count_ || limits_.waiting_dataset_count > 0) return nullptr;
    Semaphore::Permit permit = limits_.extra_disk_permits.try_acquire_permit();
    if (!permit) return nullptr;
    permits_.push_back(std::move(permit));
  }
  oldest->second->is_active = true;
  return active_segments_.emplace_back(oldest->second);
}

TransferScheduler::Segment& TransferScheduler::choose_segment() {
  if (!window_.is_reading_from_disk()) return *queue_.begin()->second;
  for (Segment* segment : active_segments_) {
    if (segment->in_flight_bytes < kSegmentWindowBytes) return *segment;
  }
  if (Segment* segment = activate_segment()) return *segment;
  return **std::ranges::min_element(active_segments_, {}, &Segment::in_flight_bytes);
}

// Only this task removes files, so a segment that it has chosen outlives its suspensions.
Task<void> TransferScheduler::run_transfers() {
  while (true) {
    while (queue_.empty()) co_await work_changed_.wait();
    co_await update_permits();
    update_share();
    Segment& segment = choose_segment();
    const File& file = segment.files.front();
    const TimePoint now = clock_.get_time();
    const std::uint64_t max_piece_bytes = std::max(kMaxPieceBytes, get_min_part_bytes(file.size));
    const std::uint64_t size =
        std::min(file.size - file.started_bytes, window_.get_piece_bytes(options_.row_bytes, max_piece_bytes, now));
    if (const TimePoint start_time = window_.get_start_time(size, now); start_time > now) {
      co_await clock_.wait_for_notification(work_changed_, std::min(start_time, now + kClaimInterval));
    } else {
      co_await start_transfer(segment, size);
    }
    if (get_span_count() < get_lookahead_count()) demand_changed_.notify_all();
  }
}

Task<void> TransferScheduler::acquire_link_window(std::uint64_t size) {
  // The other datasets' shares would grow if this one's claim expired.
  TaskGroup claims;
  claims.spawn_task([this]() -> Task<void> {
    while (true) {
      co_await clock_.sleep_for(kClaimInterval);
      options_.claim_allowance_bytes();
    }
  });
  co_await limits_.link_window.acquire_bytes(size);
  link_window_bytes_ += size;
}

void TransferScheduler::release_link_window(std::uint64_t size, Duration latency) {
  link_window_bytes_ -= size;
  limits_.link_window.release_bytes(size, latency);
}

Task<void> TransferScheduler::start_transfer(Segment& segment, std::uint64_t size) {
  File& file = segment.files.front();
  const bool uses_link_window = has_small_share_;
  if (uses_link_window) co_await acquire_link_window(size);
  Semaphore::Permit memory;
  // Bytes in flight occupy read-ahead blocks at the peer. A dataset's share of them may exceed this server's memory,
  // but many datasets with small shares would together overflow the peer's caches.
  if (window_.is_reading_from_disk() && max_permit_count_ < kMinUnchargedPermitCount) {
    memory = co_await limits_.memory.acquire_permit(size);
  }
  Transfer transfer{segment.segment_id, file.started_bytes, size, clock_.get_time(), uses_link_window};
  bool is_started = file.delegate_function && file.delegate_function(transfer, memory);
  if (!is_started) {
    if (!memory) memory = co_await limits_.memory.acquire_permit(size);
    transfer.start_time = clock_.get_time();
    is_started = file.start_function(transfer, std::move(memory));
  }
  if (is_started) {
    window_.start_transfer(size);
    segment.in_flight_bytes += size;
    permit_bytes_ += size;
  } else {
    if (uses_link_window) release_link_window(size, kLinkWindowLatency);
    size = file.size - file.started_bytes;
  }
  queued_bytes_ -= size;
  file.started_bytes += size;
  if (file.started_bytes < file.size) co_return;
  queue_.erase(file.serial);
  segment.files.pop_front();
  if (segment.files.empty()) {
    if (std::exchange(segment.is_active, false)) std::erase(active_segments_, &segment);
    erase_if_unused(segment);
  } else {
    queue_[segment.files.front().serial] = &segment;
  }
}

void TransferScheduler::end_transfer(const Transfer& transfer, std::optional<Duration> disk_wait, Duration write_time) {
  window_.end_transfer(transfer.size, transfer.start_time, disk_wait, clock_.get_time(), write_time);
  if (transfer.uses_link_window) release_link_window(transfer.size, window_.get_last_latency());
  if (options_.record_latency) options_.record_latency(window_.get_last_latency());
  Segment& segment = segments_.at(transfer.segment_id);
  segment.in_flight_bytes -= transfer.size;
  max_allowance_bytes_ += static_cast<double>(transfer.size);
  erase_if_unused(segment);
  work_changed_.notify_all();
}

void TransferScheduler::erase_if_unused(const Segment& segment) {
  if (segment.files.empty() && segment.in_flight_bytes == 0) segments_.erase(std::uint64_t{segment.segment_id});
}

}  // namespace paldera
