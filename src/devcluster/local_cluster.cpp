#include "devcluster/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <list>
#include <thread>

#include "devcluster/cluster_directory.h"
#include "devcluster/cluster_files.h"
#include "devcluster/cluster_plan.h"
#include "devcluster/site_readiness.h"
#include "io/event_loop.h"
#include "io/monotonic_time.h"
#include "server/etcd_member.h"
#include "server/process.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr Duration kMinReadinessTimeout = 90s;
constexpr int kReadinessTimeoutInFailureTimeouts = 120;
constexpr Duration kComparisonTimeout = 30s;
constexpr Duration kTerminationTimeout = 10s;
constexpr Duration kKillTimeout = 60s;
constexpr Duration kReapTimeout = 1s;

// A server or the WAN emulator.
struct ClusterProcess {
  std::string name;
  std::vector<std::string> arguments;
  path pid_path;
  path log_path;
  std::unique_ptr<ChildProcess> child;  // Set if this command started it.
};

Result<std::vector<ClusterProcess>> list_cluster_processes(const ClusterDirectory& cluster) {
  ASSIGN_OR_RETURN(const path program, get_executable_path());
  std::vector<ClusterProcess> processes;
  if (cluster.sites.size() > 1) {
    processes.push_back({"the WAN emulator",
                         {program, "cluster", "wan-emulator", cluster.path},
                         get_wan_pid_path(cluster.path),
                         get_wan_directory(cluster.path) / "emulator.log"});
  }
  for (const SiteConfig& site : cluster.sites) {
    const path config_path = get_site_config_path(cluster.path, site.settings.site_name());
    for (const ServerConfig& server : site.servers) {
      processes.push_back({server.name,
                           {program, "server", "--config", config_path, "--name", server.name},
                           server.pid_file,
                           config_path.parent_path() / server.name / "server.log"});
    }
  }
  return processes;
}

// Starts the processes of one `cluster up` and waits for the sites.
class ClusterLauncher {
 public:
  ClusterLauncher(Runtime runtime, const ClusterDirectory& cluster, std::vector<ClusterProcess> processes)
      : runtime_(runtime), cluster_(cluster), processes_(std::move(processes)) {}

  Task<Result<ClusterSummary>> launch_cluster() {
    CO_RETURN_IF_ERROR(start_missing_processes());
    CO_RETURN_IF_ERROR(write_description());
    const Status readiness = co_await wait_until_ready();
    Result<ClusterSummary> summary = write_description();
    CO_RETURN_IF_ERROR(readiness);
    co_return summary;
  }

 private:
  // Also called while waiting: a process that was killed just before this command may have held its lock at first.
  Status start_missing_processes() {
    for (ClusterProcess& process : processes_) {
      if (process.child && process.child->has_exited()) {
        return make_error(ErrorCode::kUnavailable, "{} ended with {}: {} (see {})", process.name,
                          process.child->describe_exit(), read_last_log_line(process.log_path),
                          process.log_path.string());
      }
      if (process.child || find_pid_file_holder(process.pid_path)) continue;
      RETURN_IF_ERROR(create_host_directories(process.log_path.parent_path()));
      ASSIGN_OR_RETURN(
          process.child,
          ChildProcess::start({.arguments = process.arguments, .log_path = process.log_path, .is_detached = true}));
    }
    return {};
  }

  Task<Status> check_readiness(std::list<SiteReadinessProbe>& probes) {
    auto site = cluster_.sites.begin();
    for (SiteReadinessProbe& probe : probes) {
      const Status status = co_await probe.check_readiness();
      if (!status.is_ok()) co_return add_context(status.get_error(), "site " + site->settings.site_name());
      ++site;
    }
    for (const ClusterProcess& process : processes_) {
      if (find_pid_file_holder(process.pid_path)) continue;
      co_return make_error(ErrorCode::kUnavailable, "{} has not locked {}", process.name, process.pid_path.string());
    }
    co_return Status{};
  }

  // A primary and its replica serve users only afterwards. The sites may be unable to compare, and `status` says so.
  Task<void> wait_for_comparison(std::list<SiteReadinessProbe>& probes) {
    const Deadline deadline = runtime_.clock.get_deadline(kComparisonTimeout);
    const auto can_compare = [&] {
      return std::ranges::any_of(probes, is_primary_site, &SiteReadinessProbe::get_role) &&
             std::ranges::count(probes, pb::SITE_ROLE_REPLICA, &SiteReadinessProbe::get_role) == 1 &&
             !is_wan_cut(cluster_.path);
    };
    for (SiteReadinessProbe& probe : probes) {
      while (can_compare() && runtime_.clock.get_time() < deadline) {
        if (co_await probe.has_compared_shards()) break;
        co_await runtime_.clock.sleep_for(100ms);
        // A role may change just after the start.
        (void)co_await check_readiness(probes);
      }
    }
  }

  Task<Status> wait_until_ready() {
    CO_ASSIGN_OR_RETURN(const SiteSecrets secrets, load_site_secrets(cluster_.sites.front().security));
    std::list<SiteReadinessProbe> probes;
    for (const SiteConfig& site : cluster_.sites)
      probes.emplace_back(runtime_, site, secrets.cluster_secrets.current.value);
    const Duration timeout =
        std::max(kMinReadinessTimeout, kReadinessTimeoutInFailureTimeouts * *cluster_.options.failure_timeout);
    const Deadline deadline = runtime_.clock.get_deadline(timeout);
    while (true) {
      const Status readiness = co_await check_readiness(probes);
      if (readiness.is_ok()) {
        co_await wait_for_comparison(probes);
        co_return readiness;
      }
      CO_RETURN_IF_ERROR(start_missing_processes());
      if (runtime_.clock.get_time() > deadline) {
        co_return make_error(ErrorCode::kTimeout, "the cluster is not ready after {} s: {} (see {}/*/*/server.log)",
                             to_seconds(timeout), readiness.get_error().message, cluster_.path.string());
      }
      co_await runtime_.clock.sleep_for(100ms);
    }
  }

  Result<ClusterSummary> write_description() const {
    std::map<std::string, int> pids;
    std::uint32_t started_server_count = 0;
    for (const ClusterProcess& process : processes_) {
      const auto pid = process.child ? process.child->get_pid() : find_pid_file_holder(process.pid_path);
      if (pid) pids[process.name] = *pid;
      if (process.child && process.pid_path != get_wan_pid_path(cluster_.path)) ++started_server_count;
    }
    ASSIGN_OR_RETURN(ClusterSummary summary, write_cluster_description(cluster_.path, cluster_.sites, pids));
    summary.started_server_count = started_server_count;
    return summary;
  }

  Runtime runtime_;
  const ClusterDirectory& cluster_;
  std::vector<ClusterProcess> processes_;
};

// Found by name, so that a cluster whose configuration was damaged can still be stopped.
std::vector<path> list_pid_files(const path& directory) {
  std::vector<path> pid_paths{get_wan_pid_path(directory)};
  for (const char* const site_name : kSiteNames) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory / site_name, error)) {
      pid_paths.push_back(entry.path() / "server.pid");
    }
  }
  return pid_paths;
}

bool wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const auto deadline = get_monotonic_time() + timeout;
  while (!predicate()) {
    if (get_monotonic_time() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

Status stop_cluster_processes(const path& directory) {
  const std::vector<path> pid_paths = list_pid_files(directory);
  std::vector<pid_t> signalled_pids;
  for (const auto& [signal_number, timeout] : {std::pair{SIGTERM, kTerminationTimeout}, {SIGKILL, kKillTimeout}}) {
    const auto signal_remaining_processes = [&] {
      bool is_any_running = false;
      for (const path& pid_path : pid_paths) {
        const std::optional<pid_t> pid = find_pid_file_holder(pid_path);
        is_any_running |= pid.has_value();
        if (!pid || (signal_number == SIGTERM && std::ranges::count(signalled_pids, *pid) > 0)) continue;
        ::kill(*pid, signal_number);
        ::kill(*pid, SIGCONT);
        if (signal_number == SIGTERM) signalled_pids.push_back(*pid);
      }
      return !is_any_running;
    };
    if (!wait_until(signal_remaining_processes, timeout)) continue;
    // A process id exists a little longer than its lock, and indefinitely if nothing reaps orphans.
    wait_until([&] { return std::ranges::all_of(signalled_pids, [](pid_t pid) { return ::kill(pid, 0) != 0; }); },
               kReapTimeout);
    return {};
  }
  return make_error(ErrorCode::kTimeout, "processes of the cluster in {} survive SIGKILL", directory.string());
}

}  // namespace

Result<ClusterSummary> start_local_cluster(const path& directory, const ClusterOptions& options) {
  RETURN_IF_ERROR(find_etcd_program());
  // Planned before the directory is touched, so that invalid options leave nothing behind.
  std::optional<ClusterLayout> layout;
  if (!is_cluster_created(directory)) {
    ASSIGN_OR_RETURN(layout, plan_cluster_layout(options));
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory, /*may_create=*/true));
  const bool is_new = layout && !is_cluster_created(directory);
  if (is_new) RETURN_IF_ERROR(create_cluster_directory(directory, *layout));
  ASSIGN_OR_RETURN(const ClusterDirectory cluster, open_cluster_directory(directory));
  const Status match = check_options_match(options, cluster.options);
  if (!match.is_ok()) return add_context(match.get_error(), directory.string());

  prepare_daemon_process();
  ASSIGN_OR_RETURN(std::vector<ClusterProcess> processes, list_cluster_processes(cluster));
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  Result<ClusterSummary> summary =
      loop->run_task(ClusterLauncher(loop->get_runtime(), cluster, std::move(processes)).launch_cluster());
  // An existing cluster keeps running: its other servers may be serving.
  if (!summary.is_ok() && is_new) RETURN_IF_ERROR(stop_cluster_processes(cluster.path));
  return summary;
}

Status stop_local_cluster(const path& directory) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory, /*may_create=*/false));
  return stop_cluster_processes(directory);
}

}  // namespace paldera
