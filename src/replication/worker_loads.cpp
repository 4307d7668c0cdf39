#include "replication/worker_loads.h"

#include <algorithm>

#include "replication/transfer_scheduler.h"

namespace paldera {
namespace {

// The work of a copy is counted in bytes.
constexpr std::uint64_t kMinFileCost = 64 * kKiB;
// One server is kept busy by this much work in progress: 8 frames of 2 MiB, or 256 tiny files.
constexpr std::uint64_t kServerCost = 16 * kMiB;
// A server with this much gets more only once all have it. Datasets choose their servers independently, and a server
// that several of them fill delays every row that has a cell on it.
constexpr std::uint64_t kWorkerCost = 4 * kMiB;

}  // namespace

void WorkerLoads::Releaser::operator()(WorkerLoads* loads) const {
  *worker_cost -= cost;
  loads->total_cost_ -= cost;
}

WorkerLoads::Load WorkerLoads::add_load(std::optional<ServerId> server_id, std::uint64_t size) {
  const Releaser releaser{std::max(size, kMinFileCost), &costs_[server_id]};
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
    if (cost < kWorkerCost) return server_id;
    if (cost >= best_cost) continue;
    best_id = server_id;
    best_cost = cost;
  }
  return best_id;
}

}  // namespace paldera
