#pragma once

#include <map>
#include <string>

#include "io/runtime.h"
#include "manager/admission/server_gate.h"
#include "manager/manager_service.h"
#include "manager/peer_prober.h"
#include "manager/site_history.h"
#include "topology/cluster_view.h"

namespace paldera {

// The parts of one server that its heartbeats read and update.
struct HeartbeatComponents {
  ChunkStore& chunk_store;
  MapStore& map_store;
  KeyStore& key_store;
  Election& election;
  PeerProber& prober;
  GatePacer& pacer;
  SiteHistory& history;
};

// Reports this server to the manager, and applies the map, keys, loads and shares in the responses.
class HeartbeatSender {
 public:
  HeartbeatSender(Runtime runtime, ServerId server_id, std::uint64_t incarnation, ClusterView& view,
                  HeartbeatComponents components);

  // Sends a heartbeat at regular intervals, and whenever an execution of `heartbeat` is requested.
  Task<void> run_heartbeat_loop(HeartbeatSources sources, CoalescedOperation& heartbeat);
  // Keeps it until a manager has received it.
  void add_writer_activity(const pb::WriterActivity& activity) {
    merge_activity(writer_activities_[activity.beamline_name()], activity);
  }

 private:
  // What the manager of `term` has received, serialized.
  struct SentState {
    std::int64_t term = 0;
    std::uint64_t configuration_serial = 0;
    std::string load;
    std::string device_list;
    std::map<DeviceId, std::string> device_counters;
    std::map<ShardId, std::string> shard_summaries;
    TimePoint next_counters_time{};
    TimePoint next_loads_time{};
    std::uint64_t load_serial = 0;
  };

  Task<Status> send_heartbeat(const HeartbeatSources& sources);
  pb::SendHeartbeat::Request build_request(const HeartbeatSources& sources, const pb::ServerLoad& load);
  void add_device_reports(pb::SendHeartbeat::Request& request);
  void add_shard_reports(pb::SendHeartbeat::Request& request, std::vector<pb::ShardSummary> summaries);
  void apply_response(pb::SendHeartbeat::Response response, const pb::ServerLoad& load);

  Runtime runtime_;
  ServerId server_id_;
  std::uint64_t incarnation_;
  ClusterView& view_;
  HeartbeatComponents components_;
  WriterActivities writer_activities_;
  std::uint64_t serial_ = 0;
  SentState sent_;
};

}  // namespace paldera
