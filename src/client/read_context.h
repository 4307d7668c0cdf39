#pragma once

#include "base/semaphore.h"
#include "client/chunk_reader.h"
#include "client/chunk_server_health.h"
#include "client/read_leases.h"
#include "client/site_connection.h"
#include "client/wan_window.h"

namespace paldera {

// What the readers of one client share. A quarter of the memory budget is theirs.
struct ReadContext {
  static constexpr std::uint64_t kMaxHedgeCreditBytes = 8 * kMiB;

  explicit ReadContext(SiteConnection& connection)
      : site(connection),
        is_remote(site.get_options().remote_site.has_value()),
        uses_wan_window(is_remote && site.get_options().io_class != pb::IO_CLASS_REPLICATION),
        max_memory_bytes(std::max(site.get_options().memory_budget_bytes / 4, kMiB)),
        memory(max_memory_bytes),
        wan_window(site.get_view().get_failure_timeout(), max_memory_bytes),
        health(4 * site.get_view().get_failure_timeout()),
        average_latency(is_remote ? 4 * site.get_view().get_failure_timeout() : 0ns) {}

  SiteConnection& site;
  const bool is_remote;
  const bool uses_wan_window;  // The replicator keeps a window for each dataset instead.
  const std::uint64_t max_memory_bytes;
  Semaphore memory;
  WanWindow wan_window;
  // Bytes that consumers hold. They shrink later reads but never block them, so a stalled consumer stalls no other.
  std::uint64_t consumer_bytes = 0;
  ChunkServerHealth health;
  Duration average_latency;  // Of chunk reads, exponentially weighted.
  // Grows by a tenth of the bytes read, and pays for hedged reads.
  std::uint64_t hedge_credit_bytes = kMaxHedgeCreditBytes;
  ChunkReader chunk_reader{site};
  ReadLeases leases{site};
};

}  // namespace paldera
