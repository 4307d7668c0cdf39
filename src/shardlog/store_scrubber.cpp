#include "shardlog/store_scrubber.h"

#include <algorithm>

#include "base/log.h"
#include "io/byte_pacer.h"

namespace paldera::shardlog {

namespace {

// One step blocks the event loop for a fraction of a millisecond.
constexpr std::size_t kStepKeyCount = 256;
constexpr Duration kMigrationPause = 1ms;
constexpr Duration kScrubPause = 50ms;
constexpr double kFileScrubBytesPerSecond = 2 * kMiB;
// In failure timeouts.
constexpr int kFirstPassDelay = 20;
constexpr int kPassPause = 1200;
constexpr int kComparisonInterval = 20;

Task<void> wait_for_working_store(HostContext& host, Duration min_duration) {
  co_await host.clock.sleep_for(min_duration);
  while (!host.has_working_store()) co_await host.clock.sleep_for(host.get_failure_timeout());
}

Task<void> migrate_replica(HostContext& host, ReplicaStore& store) {
  while (store.needs_migration()) {
    co_await wait_for_working_store(host, kMigrationPause);
    if (store.needs_migration()) store.migrate_keys(kStepKeyCount);
  }
}

Task<void> scrub_replica(HostContext& host, ReplicaStore& store) {
  // A store that was reopened may have lost the end of its migration.
  co_await migrate_replica(host, store);
  for (std::optional<std::string> key = ""; key && store.get_applied_position() > 0;) {
    co_await wait_for_working_store(host, kScrubPause);
    key = store.scrub_keys(*key, kStepKeyCount);
  }
}

}  // namespace

Task<void> migrate_and_scrub_keys(HostContext& host, std::deque<Replica>& replicas) {
  const bool needs_migration =
      std::ranges::any_of(replicas, [](Replica& replica) { return replica.get_state().get_store().needs_migration(); });
  for (Replica& replica : replicas) co_await migrate_replica(host, replica.get_state().get_store());
  if (needs_migration) log_info("server {} has migrated its metadata store to format 2", host.server_id);
  co_await host.clock.sleep_for(kFirstPassDelay * host.get_failure_timeout());
  while (true) {
    for (Replica& replica : replicas) co_await scrub_replica(host, replica.get_state().get_store());
    co_await host.clock.sleep_for(kPassPause * host.get_failure_timeout());
  }
}

Task<void> scrub_files(HostContext& host) {
  BytePacer pacer(host.clock, kFileScrubBytesPerSecond);
  co_await host.clock.sleep_for(kFirstPassDelay * host.get_failure_timeout());
  while (true) {
    const std::uint64_t size_bytes = co_await host.store.scrub_next_file();
    co_await pacer.pace_bytes(size_bytes);
    if (size_bytes == 0) co_await host.clock.sleep_for(kPassPause * host.get_failure_timeout());
  }
}

Task<void> compare_replicas(HostContext& host, std::deque<Replica>& replicas) {
  while (true) {
    co_await host.clock.sleep_for(kComparisonInterval * host.get_failure_timeout());
    for (Replica& replica : replicas) {
      if (replica.get_state().get_store().get_applied_position() > 0) co_await replica.compare_digests();
    }
  }
}

}  // namespace paldera::shardlog
