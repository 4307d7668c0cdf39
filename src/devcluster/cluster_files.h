#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "devcluster/certificates.h"
#include "devcluster/local_cluster.h"
#include "server/site_config.h"

// The files that describe a cluster, local or on real hosts.
namespace paldera {

inline constexpr std::array<const char*, 2> kSiteNames{"primary", "north"};

std::filesystem::path get_site_config_path(const std::filesystem::path& directory, const std::string& site_name);
// The client configuration that holds the admin key: admin.toml if there is one, or else client.toml.
// The directory of a site keeps its name from kSiteNames, also if the site is replaced by one of another name.
std::filesystem::path get_admin_config_path(const std::filesystem::path& directory, std::size_t site_index);

std::string generate_cluster_secret();
// Writes STEM.crt and STEM.key.
Status write_certified_key(const std::filesystem::path& stem, const CertifiedKey& certified_key);
inline constexpr const char* kServerCommonName = "Paldera server";
inline constexpr const char* kGatewayCommonName = "Paldera S3";
// Issues the servers' certificate, and with `includes_gateways` also theirs, for the hosts of `sites`.
Status write_host_certificates(const std::filesystem::path& secrets_directory, const CertifiedKey& authority,
                               const std::vector<SiteConfig>& sites, bool includes_gateways);

// Gives the sites their names, roles, common cluster id and secret files, and makes each the peer of the other at its
// own WAN addresses.
void link_sites(std::vector<SiteConfig>& sites, bool use_s3_tls);
// The ports base_port to base_port + kPortsPerServer - 1 on `host`. The S3 gateway listens on `s3_host`.
void assign_server_addresses(ServerConfig& server, const std::string& host, const std::string& s3_host,
                             std::uint16_t base_port, bool has_peer_site);
inline constexpr std::uint16_t kPortsPerServer = 6;

// client.toml goes to client hosts, so only a local cluster keeps the admin key in it.
enum class AdminKeyFile { kClientConfig, kSeparate };

// Generates the secrets and certificates, and writes them with each site's configuration files.
Status write_cluster_files(const std::filesystem::path& directory, const std::vector<SiteConfig>& sites,
                           AdminKeyFile admin_key_file);
Result<std::vector<SiteConfig>> load_cluster_sites(const std::filesystem::path& directory, std::size_t site_count);

// Writes cluster.json. `pids` are by server name.
Result<ClusterSummary> write_cluster_description(const std::filesystem::path& directory,
                                                 const std::vector<SiteConfig>& sites,
                                                 const std::map<std::string, int>& pids);

}  // namespace paldera
