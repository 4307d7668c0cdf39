#include "devcluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "devcluster/cluster_files.h"
#include "devcluster/cluster_plan.h"
#include "io/core_count.h"
#include "io/host_and_port.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr const char* kLockName = "paldera-cluster.lock";  // Created first: it marks the directory as a cluster's.
constexpr const char* kOptionsName = "options.json";       // Written last: it marks the creation as complete.
constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr std::uint32_t kPortsPerLocalServer = kPortsPerServer + kWanLinkCount;
constexpr std::uint64_t kLocalMetadataMemoryBytes = 128 * kMiB;

std::uint16_t get_base_port(const ClusterLayout& layout, std::size_t site_index, std::size_t server_index) {
  return layout.ports.first_port + (site_index * *layout.options.server_count + server_index) * kPortsPerLocalServer;
}

ServerConfig plan_server(const ClusterLayout& layout, std::size_t site_index, std::uint32_t server_index) {
  ServerConfig server{.id = ServerId{server_index + 1},
                      .name = fmt::format("{}-{:02}", kSiteNames.at(site_index), server_index)};
  assign_server_addresses(server, kLoopbackHost, kLoopbackHost, get_base_port(layout, site_index, server_index),
                          *layout.options.site_count > 1);
  if (const std::uint32_t rack_count = *layout.options.rack_count)
    server.rack = fmt::format("rack-{}", server_index % rack_count);
  server.state_directory = server.name + "/state";
  server.pid_file = server.name + "/server.pid";
  for (std::uint32_t index = 0; index < kFlashDevicesPerServer; ++index) {
    server.flash_devices.push_back(fmt::format("{}/flash-{}.img", server.name, index));
  }
  for (std::uint32_t index = 0; index < *layout.options.disks_per_server; ++index) {
    server.capacity_devices.push_back(fmt::format("{}/disk-{:02}.img", server.name, index));
  }
  return server;
}

// Each site reaches a server of the other through two ports of the WAN emulator, which follow that server's own.
void route_through_emulator(ClusterLayout& layout) {
  for (std::size_t site_index = 0; site_index < layout.sites.size(); ++site_index) {
    std::size_t server_index = 0;
    for (pb::PeerServer& server : *layout.sites[site_index].peer.mutable_servers()) {
      const std::uint16_t first_port = get_base_port(layout, 1 - site_index, server_index++) + kPortsPerServer;
      server.clear_addresses();
      for (std::uint32_t link_index = 0; link_index < kWanLinkCount; ++link_index) {
        server.add_addresses(format_host_and_port(kLoopbackHost, first_port + link_index));
      }
    }
  }
}

Status create_sparse_files(const path& site_directory, const std::vector<std::string>& names, std::uint64_t size) {
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const FileDescriptor file, open_host_file(site_directory / name, O_WRONLY | O_CREAT | O_TRUNC));
    if (::ftruncate(file.get(), static_cast<off_t>(round_down(size, kBlockSize))) != 0) {
      return make_errno_error("set the size of", site_directory / name);
    }
  }
  return {};
}

Error make_no_cluster_error(const path& directory) {
  return make_error(ErrorCode::kNotFound, "{} holds no cluster: create one with `paldera cluster up`",
                    directory.string());
}

}  // namespace

Result<FileDescriptor> lock_cluster_directory(const path& directory, bool may_create) {
  std::error_code error;
  // Tested in this order, because a concurrent command may create the lock file at any time.
  const bool is_vacant = !is_existing_path(directory) || (std::filesystem::is_directory(directory, error) &&
                                                          std::filesystem::is_empty(directory, error));
  if (!is_existing_path(directory / kLockName)) {
    if (!may_create) return make_no_cluster_error(directory);
    if (!is_vacant) {
      return make_error(ErrorCode::kAlreadyExists, "{} is neither an empty directory nor a Paldera cluster",
                        directory.string());
    }
    RETURN_IF_ERROR(create_host_directories(directory));
  }
  ASSIGN_OR_RETURN(FileDescriptor lock, open_host_file(directory / kLockName, O_RDWR | O_CREAT));
  if (::flock(lock.get(), LOCK_EX) != 0) return make_errno_error("lock", directory / kLockName);
  return lock;
}

bool is_cluster_created(const path& directory) {
  return is_existing_path(directory / kOptionsName) || is_existing_path(directory / "cluster.json");
}

Result<ClusterDirectory> open_cluster_directory(const path& directory) {
  if (!is_cluster_created(directory)) return make_no_cluster_error(directory);
  ClusterDirectory cluster{.path = std::filesystem::absolute(directory).lexically_normal()};
  if (!cluster.path.has_filename()) cluster.path = cluster.path.parent_path();
  ASSIGN_OR_RETURN(const std::string text, read_host_file(cluster.path / kOptionsName));
  const Result<ClusterOptions> options = parse_cluster_options(text);
  if (!options.is_ok()) return add_context(options.get_error(), (cluster.path / kOptionsName).string());
  cluster.options = *options;
  const std::size_t site_count = cluster.options.site_count == 1 ? 1 : kSiteNames.size();
  ASSIGN_OR_RETURN(cluster.sites, load_cluster_sites(cluster.path, site_count));
  return cluster;
}

Result<ClusterLayout> plan_cluster_layout(const ClusterOptions& options) {
  ClusterLayout layout;
  ASSIGN_OR_RETURN(layout.options, resolve_cluster_options(options, count_usable_cores()));
  ASSIGN_OR_RETURN(SiteConfig site_template, make_site_template(layout.options));
  site_template.metadata_memory_bytes = kLocalMetadataMemoryBytes;
  layout.sites.assign(*layout.options.site_count, site_template);
  ASSIGN_OR_RETURN(layout.ports,
                   reserve_ports(*layout.options.site_count * *layout.options.server_count * kPortsPerLocalServer));
  for (std::size_t site_index = 0; site_index < layout.sites.size(); ++site_index) {
    for (std::uint32_t server_index = 0; server_index < *layout.options.server_count; ++server_index) {
      layout.sites[site_index].servers.push_back(plan_server(layout, site_index, server_index));
    }
  }
  link_sites(layout.sites, *layout.options.use_tls);
  route_through_emulator(layout);
  for (const SiteConfig& site : layout.sites) RETURN_IF_ERROR(validate_site_config(site));
  return layout;
}

Status create_cluster_directory(const path& directory, const ClusterLayout& layout) {
  RETURN_IF_ERROR(write_cluster_files(directory, layout.sites, AdminKeyFile::kClientConfig));
  for (const SiteConfig& site : layout.sites) {
    const path site_directory = directory / site.settings.site_name();
    for (const ServerConfig& server : site.servers) {
      RETURN_IF_ERROR(create_host_directories(site_directory / server.state_directory));
      RETURN_IF_ERROR(create_sparse_files(site_directory, server.flash_devices, *layout.options.flash_size_bytes));
      RETURN_IF_ERROR(create_sparse_files(site_directory, server.capacity_devices, *layout.options.disk_size_bytes));
    }
  }
  if (layout.sites.size() > 1) RETURN_IF_ERROR(create_host_directories(get_wan_directory(directory)));
  return replace_host_file(directory / kOptionsName, serialize_cluster_options(layout.options),
                           FileAccess::kWorldReadable);
}

path get_wan_directory(const path& directory) { return directory / "wan"; }

path get_wan_pid_path(const path& directory) { return get_wan_directory(directory) / "emulator.pid"; }

}  // namespace paldera
