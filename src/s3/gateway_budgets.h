#pragma once

#include "base/semaphore.h"
#include "client/shared_budgets.h"
#include "s3/gateway_limits.h"

namespace paldera::s3 {

// What the access keys of one class share.
struct KeyClassBudgets {
  static constexpr std::uint64_t kConnectionsPerKey = 4;

  KeyClassBudgets(std::uint64_t connection_count, std::uint64_t memory_bytes)
      : sessions(connection_count / kConnectionsPerKey),
        connections(connection_count, kConnectionsPerKey),
        request_memory(memory_bytes) {}

  Semaphore sessions;
  FairBudget connections;     // With a request in progress or waiting.
  FairBudget request_memory;  // Reserved once, before a request starts, for all that `transfers` does not cover.
};

// Divides the limits of a gateway. Keys without a write grant have budgets of their own, so they cannot stall ingest.
// An eighth of the connections remains for admin keys and for requests that are not authenticated yet.
struct GatewayBudgets {
  explicit GatewayBudgets(const GatewayLimits& limits)
      : read_only_keys(limits.connection_count / 2, limits.memory_bytes / 8),
        writing_keys(limits.connection_count / 8 * 3, limits.memory_bytes / 8),
        feed_tails(limits.memory_bytes / 16),
        transfers{.copies = FairBudget(limits.memory_bytes / 16),
                  .reads = FairBudget(limits.memory_bytes / 4),
                  .writes = FairBudget(limits.memory_bytes / 8 * 3)} {}

  KeyClassBudgets read_only_keys;
  KeyClassBudgets writing_keys;
  FairBudget feed_tails;  // By dataset.
  SharedBudgets transfers;
  // Such a wait keeps a sequence number for each dataset below its directory.
  FairBudget multi_dataset_waits{128};
};

}  // namespace paldera::s3
