#include "shardlog/listener_prober.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace paldera::shardlog {

void ListenerProber::start_probe(ServerId leader_id) {
  if (leader_id == host_.server_id || host_.view.find_server(leader_id) == nullptr) return;
  if (probed_servers_.insert(leader_id).second) tasks_.spawn_task(probe_until_reachable(leader_id));
}

bool ListenerProber::follows_leader(ServerId leader_id) const {
  return std::ranges::any_of(replicas_, [&](Replica& replica) {
    return replica.get_state().is_replica() && replica.get_state().get_leader_id() == leader_id;
  });
}

Task<void> ListenerProber::probe_until_reachable(ServerId leader_id) {
  const ScopeExit unregister([&] {
    probed_servers_.erase(leader_id);
    unreachable_servers_.erase(leader_id);
  });
  do {
    const TimePoint start_time = host_.clock.get_time();
    const Duration timeout = host_.peers.get_leader_timeout(leader_id, /*was_late=*/false);
    // Without shard ids, this call starts no probe at its receiver.
    const auto response =
        co_await host_.rpc_client.call_method<pb::FindShardLeaders>(leader_id, {}, start_time + timeout);
    if (!response.has_error(ErrorCode::kTimeout)) {
      unreachable_servers_.erase(leader_id);
    } else if (host_.peers.measure_silence(start_time) >= timeout) {
      unreachable_servers_.insert(leader_id);
      for (Replica& replica : replicas_) replica.process_disconnection(leader_id);
    }
    co_await host_.clock.sleep_until(start_time + host_.peers.get_tick_interval());
  } while (is_unreachable(leader_id) && follows_leader(leader_id));
}

}  // namespace paldera::shardlog
