#include <map>
#include <set>

#include "base/path.h"
#include "base/text_format.h"
#include "io/host_and_port.h"
#include "manager/admission/tier_levels.h"
#include "server/site_config.h"
#include "topology/failure_domains.h"

namespace paldera {
namespace {

constexpr std::uint64_t kMinChunkBytes = 256 * kKiB;
constexpr std::uint64_t kMaxChunkBytes = 256 * kMiB;
constexpr std::uint64_t kMinMetadataMemoryBytes = 16 * kMiB;
// Raw bytes that one hard disk drains beside reads and repair, unless [disk_model] sets a lower rate.
constexpr std::uint64_t kDiskDrainBytesPerSecond = 41'000'000;
// The rest of the drain rate is left to the beamlines without a guarantee.
constexpr double kMaxGuaranteedDrainFraction = 0.8;

template <typename... Arguments>
Error make_config_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// Detects two uses of a resource that must have one owner.
class OwnerTable {
 public:
  Status claim_resource(const std::string& resource, const ServerConfig& server) {
    const auto [entry, is_new] = owners_.try_emplace(resource, &server);
    if (is_new) return {};
    if (entry->second == &server) return make_config_error("server {} uses {} twice", server.name, resource);
    return make_config_error("servers {} and {} both use {}", entry->second->name, server.name, resource);
  }

 private:
  std::map<std::string, const ServerConfig*> owners_;
};

// Site, server and rack names appear in file names, etcd arguments and metrics.
Status check_name(std::string_view kind, const std::string& name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  if (name.size() <= 63 && !name.starts_with('.') && name.find_first_not_of(kAllowed) == name.npos) return {};
  return make_config_error("invalid {} name '{}': expected at most 63 letters, digits, '-', '_' or inner '.'", kind,
                           name);
}

Status check_settings(const SiteConfig& config) {
  const pb::SiteSettings& settings = config.settings;
  RETURN_IF_ERROR(check_name("site", settings.site_name()));
  const std::uint32_t chunk_count = settings.data_chunk_count() + settings.parity_chunk_count();
  if (config.servers.size() < chunk_count) {
    return make_config_error("erasure code {}+{} needs at least {} servers, but site {} has {}",
                             settings.data_chunk_count(), settings.parity_chunk_count(), chunk_count,
                             settings.site_name(), config.servers.size());
  }
  const std::uint64_t chunk_size = settings.chunk_size_bytes();
  if (chunk_size < kMinChunkBytes || chunk_size > kMaxChunkBytes || !std::has_single_bit(chunk_size)) {
    return make_config_error("chunk_size is {} bytes: expected a power of two from 256KiB to 256MiB", chunk_size);
  }
  if (settings.shard_count() == 0 || settings.shard_count() > kMaxShardCount) {
    return make_config_error("shard_count is {}: expected 1 to {}", settings.shard_count(), kMaxShardCount);
  }
  const Duration failure_timeout(settings.failure_timeout_ns());
  if (failure_timeout < 100ms || failure_timeout > 60s) {
    return make_config_error("failure_timeout is {}s: expected 100ms to 60s", to_seconds(failure_timeout));
  }
  if (settings.backlog_limit_bytes() == 0) return make_config_error("backlog_limit must be positive");
  if (config.scrub_period < 1s) return make_config_error("scrub_period must be at least 1s");
  if (config.etcd_replacement_delay < 1s) return make_config_error("etcd_replacement_delay must be at least 1s");
  if (config.metadata_memory_bytes < kMinMetadataMemoryBytes) {
    return make_config_error("metadata_memory is {} bytes: expected at least 16MiB", config.metadata_memory_bytes);
  }
  return {};
}

// The guarantees must hold while the server with the most disks is down.
Status check_guaranteed_rates(const SiteConfig& config) {
  double guaranteed_rate = 0;
  for (const pb::BeamlineSettings& beamline : config.settings.beamlines()) {
    guaranteed_rate += static_cast<double>(beamline.guaranteed_bytes_per_second());
  }
  std::size_t total_disk_count = 0;
  std::size_t max_disk_count = 0;
  for (const ServerConfig& server : config.servers) {
    total_disk_count += server.capacity_devices.size();
    max_disk_count = std::max(max_disk_count, server.capacity_devices.size());
  }
  std::uint64_t disk_rate = kDiskDrainBytesPerSecond;
  for (const auto rate : {config.disk_model.drain_bytes_per_second, config.disk_model.transfer_bytes_per_second}) {
    if (rate != 0) disk_rate = std::min(disk_rate, rate);
  }
  const std::size_t disk_count = total_disk_count - max_disk_count;
  const double max_rate =
      kMaxGuaranteedDrainFraction * static_cast<double>(disk_count * disk_rate) * get_code_efficiency(config.settings);
  if (guaranteed_rate <= max_rate) return {};
  return make_config_error(
      "the beamlines' guaranteed_rate values add up to {}, but drain can keep at most {}: {:.0f}% of the user data "
      "that {} disks drain at {} each while one server is down",
      format_rate(guaranteed_rate), format_rate(max_rate), 100 * kMaxGuaranteedDrainFraction, disk_count,
      format_rate(static_cast<double>(disk_rate)));
}

Status check_beamlines(const pb::SiteSettings& settings) {
  std::set<std::string> names;
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) {
    const std::string path = "/" + beamline.name();
    if (!validate_path(path).is_ok() || get_path_depth(path) != 1) {
      return make_config_error("invalid beamline name '{}': expected one path component", beamline.name());
    }
    if (!names.insert(beamline.name()).second) return make_config_error("beamline {} is listed twice", beamline.name());
  }
  return {};
}

Status check_peer(const SiteConfig& config) {
  const bool has_peer = !config.peer.site_name().empty();
  if (config.role == pb::SITE_ROLE_STANDALONE) {
    if (has_peer) return make_config_error("a site with a [peer] table needs role = \"primary\" or \"replica\"");
    return {};
  }
  if (config.peer.servers().empty()) return make_config_error("a primary or replica site needs [[peer.servers]]");
  if (config.peer.site_name() == config.settings.site_name()) {
    return make_config_error("the site and its peer are both named {}", config.peer.site_name());
  }
  std::set<std::uint32_t> server_ids;
  for (const pb::PeerServer& server : config.peer.servers()) {
    if (!server_ids.insert(server.server_id()).second) {
      return make_config_error("peer server id {} is listed twice", server.server_id());
    }
  }
  for (const ServerConfig& server : config.servers) {
    if (server.wan_addresses.empty()) return make_config_error("server {} needs wan_addresses", server.name);
  }
  return {};
}

Status check_gateway(const ServerConfig& server, const SecurityConfig& security) {
  if (security.s3_certificate_file.empty() != security.s3_private_key_file.empty()) {
    return make_config_error("s3_certificate_file and s3_private_key_file must be set together");
  }
  if (server.s3_address.empty() || !security.s3_certificate_file.empty()) return {};
  ASSIGN_OR_RETURN(const HostAndPort gateway, parse_host_and_port(server.s3_address));
  if (is_loopback_host(gateway.host)) return {};
  return make_config_error("s3_address {} of server {} is not a loopback address, so it needs s3_certificate_file",
                           server.s3_address, server.name);
}

Status claim_server_resources(const ServerConfig& server, OwnerTable& owners) {
  RETURN_IF_ERROR(owners.claim_resource(fmt::format("id {}", server.id), server));
  RETURN_IF_ERROR(owners.claim_resource("the name " + server.name, server));
  ASSIGN_OR_RETURN(const HostAndPort main_address, parse_host_and_port(server.address));
  const std::string host = is_loopback_host(main_address.host) ? "localhost" : main_address.host;

  std::vector<std::string> addresses = server.wan_addresses;
  addresses.insert(addresses.end(), {server.address, server.etcd_client_address, server.etcd_peer_address,
                                     server.s3_address, server.status_address});
  for (const std::string& address : addresses) {
    if (address.empty()) continue;
    RETURN_IF_ERROR(owners.claim_resource(fmt::format("address {} on {}", address, host), server));
  }
  for (const std::vector<std::string>* devices : {&server.flash_devices, &server.capacity_devices}) {
    for (const std::string& device : *devices) {
      RETURN_IF_ERROR(owners.claim_resource(fmt::format("device {} on {}", device, host), server));
    }
  }
  return owners.claim_resource(fmt::format("state_directory {} on {}", (server.state_directory / "").string(), host),
                               server);
}

Status check_racks(const SiteConfig& config) {
  std::map<std::string, const ServerConfig*> host_servers;
  for (const ServerConfig& server : config.servers) {
    RETURN_IF_ERROR(check_name("rack", server.rack));
    const std::string host = get_host_name(server.host, server.address);
    const ServerConfig& first = *host_servers.try_emplace(host, &server).first->second;
    if (host.empty() || first.rack == server.rack) continue;
    return make_config_error("servers {} and {} are both on host {}, but have rack '{}' and '{}'", first.name,
                             server.name, host, first.rack, server.rack);
  }
  return {};
}

}  // namespace

Status validate_site_config(const SiteConfig& config) {
  RETURN_IF_ERROR(check_settings(config));
  RETURN_IF_ERROR(check_beamlines(config.settings));
  RETURN_IF_ERROR(check_guaranteed_rates(config));
  RETURN_IF_ERROR(check_peer(config));
  OwnerTable owners;
  for (const ServerConfig& server : config.servers) {
    RETURN_IF_ERROR(check_name("server", server.name));
    RETURN_IF_ERROR(check_gateway(server, config.security));
    RETURN_IF_ERROR(claim_server_resources(server, owners));
  }
  return check_racks(config);
}

}  // namespace paldera
