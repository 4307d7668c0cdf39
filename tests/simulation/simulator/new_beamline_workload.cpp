#include "simulation/simulator/new_beamline_workload.h"

#include "topology/beamline_depths.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::uint32_t kDatasetDepth = 2;
constexpr int kDatasetCount = 4;
constexpr Duration kAdoptionTimeout = 30s;

}  // namespace

// As an edit of every configuration file and a restart of the other servers, one after the other.
Task<void> NewBeamlineWorkload::configure_beamline(std::string name, std::string skipped_host_name) {
  for (std::size_t index = 0; index < site_.get_server_count(); ++index) {
    SimulatedServer& server = site_.get_server(index);
    ensure_beamline(*server.get_options().configured_map.mutable_settings(), name).set_dataset_depth(kDatasetDepth);
    if (!server.is_running() || server.get_host().get_name() == skipped_host_name) continue;
    server.kill_process();
    server.start_process();
    co_await client_.get_runtime().clock.sleep_for(200ms);
  }
}

Task<bool> NewBeamlineWorkload::wait_for_depth(std::string name) {
  Clock& clock = client_.get_runtime().clock;
  for (const Deadline deadline = clock.get_deadline(kAdoptionTimeout); clock.get_time() < deadline;) {
    const pb::BeamlineSettings* const beamline = find_beamline_settings(client_.get_settings(), name);
    if (beamline != nullptr && beamline->pending_dataset_depth() == 0) co_return true;
    co_await clock.sleep_for(100ms);
  }
  co_return false;
}

// With the default depth, the directory would be a dataset, which cannot be renamed.
Task<Status> NewBeamlineWorkload::rename_directory(std::string dataset_path) {
  CO_RETURN_IF_ERROR(co_await client_.make_directory(dataset_path + "/a", true, {}));
  co_return to_status(co_await client_.rename_entry(dataset_path + "/a", dataset_path + "/b"));
}

Task<void> NewBeamlineWorkload::run_operation() {
  const std::string name = fmt::format("new{}", beamline_count_++);
  const std::string host_name =
      site_.get_server(random_.generate_below(site_.get_server_count())).get_host().get_name();
  // The server sends no heartbeat, and maps come with their responses. The leaders' entries still reach it.
  std::vector<std::string> destinations{site_.get_etcd_host_name()};
  if (const auto response = co_await client_.call_site<pb::GetStatus>({}); response.is_ok()) {
    destinations.push_back(response->status().manager_name());
  }
  for (const std::string& destination : destinations) network_.set_blocked(host_name, destination, true);
  co_await configure_beamline(name, host_name);
  TaskGroup renames;
  if (co_await wait_for_depth(name)) {
    for (int index = 0; index < kDatasetCount; ++index) {
      renames.spawn_task([this, path = fmt::format("/{}/d{}", name, index)]() -> Task<void> {
        model_.require_success(co_await rename_directory(path), "rename in", path);
      });
    }
    co_await client_.get_runtime().clock.sleep_for(2s);
  }
  for (const std::string& destination : destinations) network_.set_blocked(host_name, destination, false);
  co_await renames.join_tasks();
}

}  // namespace paldera
