// The WAN emulator's process, and the command that cuts its links. The state of the links is a file, so it survives
// restarts. The command replaces that file and sends SIGUSR1; the emulator copies it once it has applied it.
#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

#include "base/log.h"
#include "devcluster/certificates.h"
#include "devcluster/cluster_directory.h"
#include "devcluster/cluster_plan.h"
#include "devcluster/wan_emulator.h"
#include "io/core_count.h"
#include "io/monotonic_time.h"
#include "server/process.h"

namespace paldera {
namespace {

using std::filesystem::path;

// --wan-rate counts user data. TLS records, frames and requests add to it.
constexpr double kFramingOverheadFactor = 1.02;
constexpr std::uint32_t kMaxThreadCount = 8;
constexpr Duration kAcknowledgementTimeout = 30s;

path get_requested_state_path(const path& directory) { return get_wan_directory(directory) / "links.requested"; }
path get_applied_state_path(const path& directory) { return get_wan_directory(directory) / "links.applied"; }

std::string format_cut_line(std::uint32_t link_index) { return fmt::format("link {} cut\n", link_index); }

// Empty, which cuts no link, until the first command.
std::string read_state(const path& state_path) {
  const Result<std::string> state = read_host_file(state_path);
  return state.is_ok() ? *state : "";
}

bool is_link_cut(const std::string& state, std::uint32_t link_index) {
  return state.find(format_cut_line(link_index)) != std::string::npos;
}

Result<ClusterDirectory> open_two_site_cluster(const path& directory) {
  ASSIGN_OR_RETURN(ClusterDirectory cluster, open_cluster_directory(directory));
  if (cluster.sites.size() == 2) return cluster;
  return make_error(ErrorCode::kInvalidArgument, "the cluster in {} has one site and no WAN", directory.string());
}

WanOptions make_wan_options(const ClusterDirectory& cluster, const std::string& state) {
  const double link_rate = static_cast<double>(*cluster.options.wan_rate_bytes_per_second) / kWanLinkCount;
  WanOptions options{.link_bytes_per_second = static_cast<std::uint64_t>(link_rate * kFramingOverheadFactor),
                     .thread_count = std::clamp<std::uint32_t>(count_usable_cores() / 4, 1, kMaxThreadCount)};
  for (std::uint32_t link_index = 0; link_index < kWanLinkCount; ++link_index) {
    options.cut_links.push_back(is_link_cut(state, link_index));
  }
  for (const std::uint32_t site_index : {0, 1}) {
    const std::vector<ServerConfig>& servers = cluster.sites[site_index].servers;
    for (const pb::PeerServer& proxy : cluster.sites[1 - site_index].peer.servers()) {
      const auto target = std::ranges::find(servers, ServerId{proxy.server_id()}, &ServerConfig::id);
      if (target == servers.end()) continue;
      std::uint32_t address_index = 0;
      for (const std::string& address : proxy.addresses()) {
        options.routes.push_back({address, target->wan_addresses.front(), address_index++ % kWanLinkCount, site_index});
      }
    }
  }
  return options;
}

}  // namespace

Status run_wan_emulator(const path& directory) {
  ASSIGN_OR_RETURN(const ClusterDirectory cluster, open_two_site_cluster(directory));
  prepare_daemon_process();
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGUSR1, SIGINT, SIGTERM}) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const WanOptions options = make_wan_options(cluster, read_state(get_requested_state_path(cluster.path)));
  ASSIGN_OR_RETURN(const auto emulator, WanEmulator::start(options));
  // Locked last: the lock tells the launcher that the ports are open.
  ASSIGN_OR_RETURN(const FileDescriptor pid_lock, lock_pid_file(get_wan_pid_path(cluster.path)));
  for (int signal_number = SIGUSR1; signal_number == SIGUSR1; ::sigwait(&signals, &signal_number)) {
    const std::string state = read_state(get_requested_state_path(cluster.path));
    for (std::uint32_t link_index = 0; link_index < kWanLinkCount; ++link_index) {
      emulator->set_link_cut(link_index, is_link_cut(state, link_index));
      log_info("link {} is {}", link_index, is_link_cut(state, link_index) ? "cut" : "up");
    }
    const Status written = replace_host_file(get_applied_state_path(cluster.path), state, FileAccess::kWorldReadable);
    if (!written.is_ok()) log_error("{}", written.get_error().message);
  }
  return {};
}

bool is_wan_cut(const path& directory) {
  const std::string state = read_state(get_requested_state_path(directory));
  return std::ranges::all_of(std::views::iota(std::uint32_t{0}, std::uint32_t{kWanLinkCount}),
                             [&](std::uint32_t link_index) { return is_link_cut(state, link_index); });
}

Status set_wan_cut(const path& directory, bool is_cut, std::optional<std::uint32_t> link_index) {
  if (link_index >= kWanLinkCount) {
    return make_error(ErrorCode::kInvalidArgument, "--link is {}: expected 0 or 1", *link_index);
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory, /*may_create=*/false));
  ASSIGN_OR_RETURN(const ClusterDirectory cluster, open_two_site_cluster(directory));
  const std::string previous_state = read_state(get_requested_state_path(cluster.path));
  std::string state = fmt::format("request {}\n", generate_random_hex(8));
  for (std::uint32_t index = 0; index < kWanLinkCount; ++index) {
    if (link_index.value_or(index) == index ? is_cut : is_link_cut(previous_state, index)) {
      state += format_cut_line(index);
    }
  }
  RETURN_IF_ERROR(replace_host_file(get_requested_state_path(cluster.path), state, FileAccess::kWorldReadable));

  const path pid_path = get_wan_pid_path(cluster.path);
  if (const std::optional<pid_t> pid = find_pid_file_holder(pid_path)) ::kill(*pid, SIGUSR1);
  const auto deadline = get_monotonic_time() + kAcknowledgementTimeout;
  while (find_pid_file_holder(pid_path) && read_state(get_applied_state_path(cluster.path)) != state) {
    if (get_monotonic_time() > deadline) {
      return make_error(ErrorCode::kTimeout, "the WAN emulator did not apply the change within {} s",
                        to_seconds(kAcknowledgementTimeout));
    }
    std::this_thread::sleep_for(2ms);
  }
  return {};
}

}  // namespace paldera
