#include "server/site_config.h"

#include <algorithm>
#include <charconv>

#include "base/toml_reader.h"
#include "io/host_and_port.h"
#include "metadata/state/limits.h"
#include "rpc/rpc_client.h"
#include "s3/cors.h"
#include "server/host_files.h"
#include "topology/failure_domains.h"
#include "topology/map_entries.h"
#include "topology/staging_prefixes.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr std::uint32_t kMaxChunksPerSegment = 32;
constexpr std::int64_t kMaxServerId = RpcClient::kFirstSeedServerId - 1;
constexpr std::int64_t kMaxDatasetDepth = 16;
constexpr std::uint64_t kDefaultBacklogLimitBytes = 720'000'000'000'000;

enum class Presence { kRequired, kOptional };

std::string read_text(const TomlReader& table, std::string_view key, Presence presence) {
  if (presence == Presence::kRequired) table.require_key(key);
  const std::optional<std::string> text = table.read_string(key);
  if (text && text->empty()) table.report_error(key, "must not be empty");
  return text.value_or("");
}

path read_path(const TomlReader& table, std::string_view key, Presence presence, const path& base_directory) {
  const std::string text = read_text(table, key, presence);
  return text.empty() ? path() : (base_directory / text).lexically_normal();
}

std::vector<std::string> read_device_paths(const TomlReader& table, std::string_view key, const path& base_directory) {
  std::vector<std::string> paths = table.read_strings(key);
  if (paths.empty()) table.report_error(key, "expected at least one device");
  for (std::string& device_path : paths) device_path = (base_directory / device_path).lexically_normal();
  return paths;
}

void check_address(const TomlReader& table, std::string_view key, const std::string& address) {
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  if (!parsed.is_ok()) table.report_error(key, parsed.get_error().message);
}

std::string read_address(const TomlReader& table, std::string_view key, Presence presence) {
  std::string address = read_text(table, key, presence);
  if (!address.empty()) check_address(table, key, address);
  return address;
}

std::vector<std::string> read_addresses(const TomlReader& table, std::string_view key) {
  std::vector<std::string> addresses = table.read_strings(key);
  for (const std::string& address : addresses) check_address(table, key, address);
  return addresses;
}

std::uint32_t read_server_id(const TomlReader& table) {
  table.require_key("id");
  return table.read_integer("id", 1, kMaxServerId).value_or(0);
}

pb::SiteRole read_role(const TomlReader& site) {
  const std::string role = site.read_string("role").value_or("standalone");
  if (role == "primary") return pb::SITE_ROLE_PRIMARY;
  if (role == "replica") return pb::SITE_ROLE_REPLICA;
  if (role != "standalone") {
    site.report_error("role", fmt::format("expected primary, replica or standalone, got '{}'", role));
  }
  return pb::SITE_ROLE_STANDALONE;
}

template <typename Limits>
void read_limits(const TomlReader& site, std::string_view memory_key, std::string_view connection_key, Limits& limits) {
  constexpr std::int64_t kMaxConnectionCount = 1 << 24;
  limits.memory_bytes = site.read_size(memory_key).value_or(limits.memory_bytes);
  if (limits.memory_bytes < Limits::kMinMemoryBytes) {
    site.report_error(memory_key, fmt::format("expected at least {}MiB", Limits::kMinMemoryBytes / kMiB));
  }
  limits.connection_count = site.read_integer(connection_key, Limits::kMinConnectionCount, kMaxConnectionCount)
                                .value_or(limits.connection_count);
}

void read_site_table(const TomlReader& site, SiteConfig& config) {
  pb::SiteSettings& settings = config.settings;
  settings.set_site_name(read_text(site, "name", Presence::kRequired));
  settings.set_cluster_id(read_text(site, "cluster_id", Presence::kRequired));
  config.role = read_role(site);
  const Status code = parse_erasure_code(site.read_string("code").value_or("10+4"), settings);
  if (!code.is_ok()) site.report_error("code", code.get_error().message);
  settings.set_shard_count(site.read_integer("shard_count", 1, kMaxShardCount).value_or(kDefaultShardCount));
  settings.set_chunk_size_bytes(site.read_size("chunk_size").value_or(256 * kMiB));
  settings.set_backlog_limit_bytes(site.read_size("backlog_limit").value_or(kDefaultBacklogLimitBytes));
  settings.set_failure_timeout_ns(site.read_duration("failure_timeout").value_or(500ms).count());
  settings.set_repair_grace_ns(site.read_duration("repair_grace").value_or(kDefaultRepairGrace).count());
  settings.set_retention_ns(site.read_duration("retention").value_or(std::chrono::days(7)).count());
  const Duration history_retention =
      site.read_duration("history_retention").value_or(metadata::kDefaultHistoryRetention);
  if (history_retention < 1min) site.report_error("history_retention", "expected at least 1m");
  settings.set_history_retention_ns(history_retention.count());
  config.scrub_period = site.read_duration("scrub_period").value_or(config.scrub_period);
  config.etcd_replacement_delay = site.read_duration("etcd_replacement_delay").value_or(config.etcd_replacement_delay);
  config.redirect_bytes_per_second = site.read_rate("redirect_rate").value_or(config.redirect_bytes_per_second);
  config.s3_read_bytes_per_second = site.read_rate("s3_read_rate").value_or(config.s3_read_bytes_per_second);
  read_limits(site, "rpc_memory", "max_connections", config.rpc_limits);
  read_limits(site, "s3_memory", "s3_max_connections", config.s3_limits);
  config.s3_limits.cors_origins = site.read_strings("s3_cors_origins");
  for (const std::string& origin : config.s3_limits.cors_origins) {
    if (s3::is_valid_origin(origin)) continue;
    site.report_error("s3_cors_origins", fmt::format("'{}' is not an origin such as https://viewer.example", origin));
  }
  config.io_loop_count = site.read_integer("io_loops", 0, 64);
  config.metadata_memory_bytes = site.read_size("metadata_memory").value_or(config.metadata_memory_bytes);
}

SecurityConfig read_security_table(const TomlReader& table, const path& base_directory) {
  return {.secret_file = read_path(table, "secret_file", Presence::kRequired, base_directory),
          .ca_file = read_path(table, "ca_file", Presence::kRequired, base_directory),
          .certificate_file = read_path(table, "certificate_file", Presence::kRequired, base_directory),
          .private_key_file = read_path(table, "private_key_file", Presence::kRequired, base_directory),
          .s3_certificate_file = read_path(table, "s3_certificate_file", Presence::kOptional, base_directory),
          .s3_private_key_file = read_path(table, "s3_private_key_file", Presence::kOptional, base_directory)};
}

DiskModel read_disk_model_table(const TomlReader& table) {
  return {.seek_time = table.read_duration("seek_time").value_or(0s),
          .transfer_bytes_per_second = table.read_rate("transfer_rate").value_or(0),
          .drain_bytes_per_second = table.read_rate("drain_rate").value_or(0),
          .is_write_cap_busy_time = table.read_bool("drain_takes_all_time").value_or(false)};
}

void read_beamline_table(const TomlReader& table, pb::BeamlineSettings& beamline) {
  beamline.set_name(read_text(table, "name", Presence::kRequired));
  beamline.set_dataset_depth(table.read_integer("dataset_depth", 1, kMaxDatasetDepth).value_or(0));
  beamline.set_weight(table.read_double("weight", 1e-3, 1e3).value_or(0));
  beamline.set_quota_bytes(table.read_size("quota").value_or(0));
  for (const std::string& text : table.read_strings("staging_prefixes")) {
    const Result<std::string> prefix = parse_staging_prefix(beamline, text);
    if (!prefix.is_ok()) table.report_error("staging_prefixes", prefix.get_error().message);
    if (prefix.is_ok()) beamline.add_staging_prefixes(*prefix);
  }
  beamline.set_guaranteed_bytes_per_second(table.read_rate("guaranteed_rate").value_or(0));
}

ServerConfig read_server_table(const TomlReader& table, const path& base_directory, bool uses_https) {
  ServerConfig server{.id = ServerId{read_server_id(table)},
                      .name = read_text(table, "name", Presence::kRequired),
                      .address = read_address(table, "address", Presence::kRequired),
                      .host = read_text(table, "host", Presence::kOptional),
                      .rack = read_text(table, "rack", Presence::kOptional),
                      .wan_addresses = read_addresses(table, "wan_addresses"),
                      .etcd_client_address = read_address(table, "etcd_client_address", Presence::kRequired),
                      .etcd_peer_address = read_address(table, "etcd_peer_address", Presence::kRequired),
                      .s3_address = read_address(table, "s3_address", Presence::kOptional),
                      .s3_endpoint = read_text(table, "s3_endpoint", Presence::kOptional),
                      .status_address = read_address(table, "status_address", Presence::kOptional),
                      .state_directory = read_path(table, "state_directory", Presence::kRequired, base_directory),
                      .pid_file = read_path(table, "pid_file", Presence::kOptional, base_directory),
                      .flash_devices = read_device_paths(table, "flash_devices", base_directory),
                      .capacity_devices = read_device_paths(table, "capacity_devices", base_directory)};
  if (server.s3_endpoint.empty() && !server.s3_address.empty()) {
    server.s3_endpoint = (uses_https ? "https://" : "http://") + server.s3_address;
  }
  return server;
}

void read_peer_table(const TomlReader& table, pb::PeerSite& peer) {
  peer.set_site_name(read_text(table, "name", Presence::kRequired));
  for (const TomlReader& server_table : table.read_tables("servers")) {
    pb::PeerServer& server = *peer.add_servers();
    server.set_server_id(read_server_id(server_table));
    for (const std::string& address : read_addresses(server_table, "addresses")) server.add_addresses(address);
    if (server.addresses().empty()) server_table.report_error("addresses", "expected at least one address");
  }
}

Result<SiteConfig> read_site_config(const path& config_path) {
  ASSIGN_OR_RETURN(const TomlReader root, TomlReader::parse_file(config_path));
  const std::int64_t format = root.read_integer("format", 1, INT32_MAX).value_or(kSiteConfigFormat);
  if (format != kSiteConfigFormat) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has format {}: this program reads format {}",
                      config_path.string(), format, kSiteConfigFormat);
  }
  const path base_directory = std::filesystem::absolute(config_path).parent_path();
  SiteConfig config;
  for (const char* key : {"site", "security", "servers"}) root.require_key(key);
  if (const auto table = root.read_table("site")) read_site_table(*table, config);
  if (const auto table = root.read_table("security")) config.security = read_security_table(*table, base_directory);
  if (const auto table = root.read_table("disk_model")) config.disk_model = read_disk_model_table(*table);
  if (const auto table = root.read_table("peer")) read_peer_table(*table, config.peer);
  for (const TomlReader& table : root.read_tables("beamlines")) {
    read_beamline_table(table, *config.settings.add_beamlines());
  }
  for (const TomlReader& table : root.read_tables("servers")) {
    config.servers.push_back(read_server_table(table, base_directory, !config.security.s3_certificate_file.empty()));
  }
  RETURN_IF_ERROR(root.check_document());
  std::ranges::sort(config.servers, {}, &ServerConfig::id);
  const Status validation = validate_site_config(config);
  if (!validation.is_ok()) return add_context(validation.get_error(), config_path.string());
  return config;
}

}  // namespace

Result<SiteConfig> load_site_config(const path& config_path) {
  Result<SiteConfig> config = read_site_config(config_path);
  if (!config.is_ok()) return Error{ErrorCode::kInvalidArgument, config.get_error().message};
  return config;
}

Status parse_erasure_code(std::string_view text, pb::SiteSettings& settings) {
  const auto parse_count = [](std::string_view digits) -> std::optional<std::uint32_t> {
    std::uint16_t count = 0;
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), count);
    if (error != std::errc{} || end != digits.data() + digits.size()) return std::nullopt;
    return count;
  };
  const std::size_t separator = text.find('+');
  const auto data_count = parse_count(text.substr(0, separator));
  const auto parity_count = parse_count(separator == text.npos ? "" : text.substr(separator + 1));
  if (!data_count || !parity_count || *data_count == 0 || *data_count + *parity_count > kMaxChunksPerSegment) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid erasure code '{}': expected k+m such as 10+4, with k >= 1 and k+m <= {}", text,
                      kMaxChunksPerSegment);
  }
  if (*parity_count < kMinParityChunkCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "erasure code {} has m = {} parity chunks: at least {} are required to survive three failures",
                      text, *parity_count, kMinParityChunkCount);
  }
  settings.set_data_chunk_count(*data_count);
  settings.set_parity_chunk_count(*parity_count);
  return {};
}

Result<SiteSecrets> load_site_secrets(const SecurityConfig& security) {
  SiteSecrets secrets;
  ASSIGN_OR_RETURN(const std::string secret_text, read_secret_file(security.secret_file));
  Result<ClusterSecrets> cluster_secrets = parse_cluster_secrets(secret_text);
  if (!cluster_secrets.is_ok()) return add_context(cluster_secrets.get_error(), security.secret_file.string());
  secrets.cluster_secrets = *std::move(cluster_secrets);
  ASSIGN_OR_RETURN(secrets.cluster_tls.ca_certificate, read_host_file(security.ca_file));
  ASSIGN_OR_RETURN(secrets.cluster_tls.certificate, read_host_file(security.certificate_file));
  ASSIGN_OR_RETURN(secrets.cluster_tls.private_key, read_secret_file(security.private_key_file));
  if (!security.s3_certificate_file.empty()) {
    secrets.s3_tls.ca_certificate = secrets.cluster_tls.ca_certificate;
    ASSIGN_OR_RETURN(secrets.s3_tls.certificate, read_host_file(security.s3_certificate_file));
    ASSIGN_OR_RETURN(secrets.s3_tls.private_key, read_secret_file(security.s3_private_key_file));
  }
  return secrets;
}

pb::ClusterMap make_configured_map(const SiteConfig& config, const std::string& ca_certificate) {
  pb::ClusterMap map;
  *map.mutable_settings() = config.settings;
  map.set_role(config.role);
  for (const ServerConfig& server : config.servers) {
    pb::ServerInfo& info = *map.add_servers();
    info.set_format_version(kProgramFormatVersion);
    info.set_server_id(to_integer(server.id));
    info.set_name(server.name);
    info.set_address(server.address);
    info.set_s3_endpoint(server.s3_endpoint);
    add_to_server_group(*map.mutable_settings()->mutable_hosts(), server.host, server.id);
    add_to_server_group(*map.mutable_settings()->mutable_racks(), server.rack, server.id);
  }
  if (config.role != pb::SITE_ROLE_STANDALONE) {
    *map.mutable_peer() = config.peer;
    map.mutable_peer()->set_ca_certificate(ca_certificate);
  }
  return map;
}

}  // namespace paldera
