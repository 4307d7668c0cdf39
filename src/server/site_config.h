#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "chunkstore/chunk_store.h"
#include "io/emulated_disk.h"
#include "proto/topology.pb.h"
#include "rpc/rpc_server.h"
#include "s3/gateway_limits.h"
#include "security/cluster_secrets.h"

// The configuration file of one site, which all of its servers share. docs/configuration.md describes every key.
namespace paldera {

inline constexpr std::int64_t kSiteConfigFormat = 1;
inline constexpr std::uint32_t kDefaultShardCount = 256;
inline constexpr Duration kDefaultRepairGrace = 15min;
inline constexpr std::uint32_t kMinParityChunkCount = 3;

struct ServerConfig {
  ServerId id{};
  std::string name;
  std::string address;
  std::string host;                        // Empty: that of `address`.
  std::string rack;                        // Empty: its host is a failure domain of its own.
  std::vector<std::string> wan_addresses;  // Listeners for the peer site.
  std::string etcd_client_address;
  std::string etcd_peer_address;
  std::string s3_address;      // Empty: no gateway.
  std::string s3_endpoint;     // The gateway's public URL.
  std::string status_address;  // Empty: no status page or metrics.
  std::filesystem::path state_directory;
  std::filesystem::path pid_file;  // Empty: none.
  std::vector<std::string> flash_devices;
  std::vector<std::string> capacity_devices;
};

struct SecurityConfig {
  std::filesystem::path secret_file;
  // For the WAN and etcd.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
  // Empty: the gateways serve plain HTTP, on loopback addresses only.
  std::filesystem::path s3_certificate_file;
  std::filesystem::path s3_private_key_file;
};

struct SiteConfig {
  pb::SiteSettings settings;
  pb::SiteRole role = pb::SITE_ROLE_STANDALONE;
  Duration scrub_period = ChunkStoreOptions().scrub_period;
  // How long an etcd member may be down before another server replaces it.
  Duration etcd_replacement_delay = 5min;
  std::uint64_t metadata_memory_bytes = kGiB;
  std::optional<std::size_t> io_loop_count;  // By default it follows the cores.
  RpcLimits rpc_limits;
  s3::GatewayLimits s3_limits;
  // Bounds what users of the peer site read over the WAN, so that replication keeps the rest. 0: no limit.
  std::uint64_t redirect_bytes_per_second = 6'250'000'000;
  // Bounds the downloads through each gateway, which its access keys share equally. 0: no limit.
  std::uint64_t s3_read_bytes_per_second = 500'000'000;
  DiskModel disk_model;
  SecurityConfig security;
  std::vector<ServerConfig> servers;  // In the order of their ids.
  pb::PeerSite peer;                  // Without its CA certificate.
};

// The secrets and certificates that a SecurityConfig names.
struct SiteSecrets {
  ClusterSecrets cluster_secrets;
  TlsMaterial cluster_tls;
  TlsMaterial s3_tls;
};

// Relative paths are resolved against the directory of the file. Every error is kInvalidArgument.
Result<SiteConfig> load_site_config(const std::filesystem::path& config_path);
// The text that load_site_config() reads. Paths are written as they are.
std::string format_site_config(const SiteConfig& config);
// The checks that concern more than one key.
Status validate_site_config(const SiteConfig& config);

// Sets k and m from "10+4".
Status parse_erasure_code(std::string_view text, pb::SiteSettings& settings);
Result<SiteSecrets> load_site_secrets(const SecurityConfig& security);
// Version 0 of the cluster map.
pb::ClusterMap make_configured_map(const SiteConfig& config, const std::string& ca_certificate);

}  // namespace paldera
