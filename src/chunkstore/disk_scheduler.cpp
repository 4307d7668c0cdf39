#include "chunkstore/disk_scheduler.h"

#include <algorithm>
#include <utility>

namespace paldera {
namespace {

// The credit, in seconds, at which a class goes ahead of client reads.
constexpr double kPreemptionCredit = 0.05;
constexpr double kMaxCredit = 1;
// Repair, drain and replication alternate in quanta, because each switch costs a seek.
constexpr double kQuantumSeconds = 0.1;
// Longer quanta of repair would outlast the allowance that a capped drain can keep.
constexpr double kRepairQuantumSeconds = 0.15;
constexpr double kBackgroundFloor = 0.2;

double get_repair_floor(std::uint32_t margin) { return margin <= 1 ? 0.5 : 0.2; }
double get_repair_share(std::uint32_t margin) { return margin <= 2 ? 0.5 : 0.2; }

bool is_background_class(pb::IoClass io_class) {
  return io_class == pb::IO_CLASS_DRAIN || io_class == pb::IO_CLASS_REPLICATION;
}

std::uint32_t get_queue_margin(IoPriority priority) {
  return priority.io_class == pb::IO_CLASS_REPAIR ? priority.margin : 0;
}

void add_credit(double& credit, double seconds) { credit = std::clamp(credit + seconds, -kMaxCredit, kMaxCredit); }

}  // namespace

void DiskScheduler::add_request(RequestId request_id, IoPriority priority) {
  queues_[priority.io_class].emplace(get_queue_margin(priority), request_id);
}

void DiskScheduler::remove_request(RequestId request_id, IoPriority priority) {
  queues_[priority.io_class].erase({get_queue_margin(priority), request_id});
}

bool DiskScheduler::has_background_requests() const {
  return has_requests(pb::IO_CLASS_DRAIN) || has_requests(pb::IO_CLASS_REPLICATION);
}

pb::IoClass DiskScheduler::choose_background_class() const {
  const bool prefers_drain = background_quantum_seconds_ < kQuantumSeconds ? is_drain_quantum_ : drain_credit_ >= 0;
  const bool is_drain_next =
      has_requests(pb::IO_CLASS_DRAIN) && (prefers_drain || !has_requests(pb::IO_CLASS_REPLICATION));
  return is_drain_next ? pb::IO_CLASS_DRAIN : pb::IO_CLASS_REPLICATION;
}

pb::IoClass DiskScheduler::choose_class() const {
  const pb::IoClass background_class = choose_background_class();
  const bool has_background = has_requests(background_class) && !is_repair_critical();
  const bool has_repair = has_requests(pb::IO_CLASS_REPAIR);
  if (has_requests(pb::IO_CLASS_CLIENT)) {
    if (has_repair && repair_floor_credit_ >= kPreemptionCredit) return pb::IO_CLASS_REPAIR;
    return has_background && background_floor_credit_ >= kPreemptionCredit ? background_class : pb::IO_CLASS_CLIENT;
  }
  const bool prefers_repair = quantum_seconds_ < kRepairQuantumSeconds ? is_repair_quantum_ : repair_credit_ >= 0;
  if (has_repair && (prefers_repair || !has_background)) return pb::IO_CLASS_REPAIR;
  return has_background ? background_class : pb::IO_CLASS_SCRUB;
}

std::optional<DiskScheduler::RequestId> DiskScheduler::take_next_request() {
  Queue& queue = queues_[choose_class()];
  if (queue.empty()) return std::nullopt;
  return queue.extract(queue.begin()).value().second;
}

void DiskScheduler::charge_time(IoPriority priority, Duration service_time) {
  charge_floors(priority, to_seconds(service_time));
  charge_shares(priority, to_seconds(service_time));
}

void DiskScheduler::charge_floors(IoPriority priority, double seconds) {
  const bool has_client = priority.io_class == pb::IO_CLASS_CLIENT || has_requests(pb::IO_CLASS_CLIENT);
  if (priority.io_class == pb::IO_CLASS_REPAIR) {
    repair_floor_credit_ = std::max(0.0, repair_floor_credit_ + (get_repair_floor(priority.margin) - 1) * seconds);
  } else if (has_client && has_requests(pb::IO_CLASS_REPAIR)) {
    add_credit(repair_floor_credit_, get_repair_floor(get_lowest_margin()) * seconds);
  }
  if (is_background_class(priority.io_class)) {
    background_floor_credit_ = std::max(0.0, background_floor_credit_ + (kBackgroundFloor - 1) * seconds);
  } else if (has_client && has_background_requests() && !is_repair_critical()) {
    add_credit(background_floor_credit_, kBackgroundFloor * seconds);
  }
}

// Time that no competing class asked for is free.
void DiskScheduler::charge_shares(IoPriority priority, double seconds) {
  const bool is_repair = priority.io_class == pb::IO_CLASS_REPAIR;
  if (is_repair && ((has_background_requests() && priority.margin > 1) || repair_credit_ > 0)) {
    add_credit(repair_credit_, (get_repair_share(priority.margin) - 1) * seconds);
  } else if (!is_repair && has_requests(pb::IO_CLASS_REPAIR)) {
    add_credit(repair_credit_, get_repair_share(get_lowest_margin()) * seconds);
  }
  if (is_repair || is_background_class(priority.io_class)) {
    if (std::exchange(is_repair_quantum_, is_repair) != is_repair) quantum_seconds_ = 0;
    quantum_seconds_ += seconds;
  }
  if (is_background_class(priority.io_class)) {
    const bool is_drain = priority.io_class == pb::IO_CLASS_DRAIN;
    if (std::exchange(is_drain_quantum_, is_drain) != is_drain) background_quantum_seconds_ = 0;
    background_quantum_seconds_ += seconds;
  }
  if (priority.io_class == pb::IO_CLASS_DRAIN && has_requests(pb::IO_CLASS_REPLICATION)) {
    add_credit(drain_credit_, -seconds);
  } else if (priority.io_class == pb::IO_CLASS_REPLICATION && has_requests(pb::IO_CLASS_DRAIN)) {
    add_credit(drain_credit_, seconds);
  }
}

}  // namespace paldera
