#include "replication/worker_loads.h"

#include <algorithm>

#include "replication/transfer_scheduler.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMinFileCost = 64 * kKiB;
// One server is kept busy by this much work in progress: 8 frames of 2 MiB, or 256 tiny files.
constexpr std::uint64_t kServerCost = 16 * kMiB;

}  // namespace

void WorkerLoads::Releaser::operator()(WorkerLoads* loads) const {
  *worker_cost -= cost;
  loads->total_cost_ -= cost;
}

std::uint64_t WorkerLoads::compute_cost(std::uint64_t size) { return std::max(size, kMinFileCost); }

WorkerLoads::Load WorkerLoads::add_load(std::optional<ServerId> server_id, std::uint64_t size) {
  const Releaser releaser{compute_cost(size), &costs_[server_id]};
  *releaser.worker_cost += releaser.cost;
  total_cost_ += releaser.cost;
  return {this, releaser};
}

bool WorkerLoads::is_busy() const { return total_cost_ >= kServerCost; }

std::optional<ServerId> WorkerLoads::choose_server(std::span<const ServerId> candidate_ids) {
  std::optional<ServerId> best_id;
  std::uint64_t best_cost = kWorkerBudgetBytes;
  for (const ServerId server_id : candidate_ids) {
    const std::uint64_t cost = costs_[server_id];
    if (cost < kServerCost) return server_id;
    if (cost >= best_cost) continue;
    best_id = server_id;
    best_cost = cost;
  }
  return best_id;
}

}  // namespace paldera
