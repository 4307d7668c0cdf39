#include "devcluster/cluster_files.h"

#include <nlohmann/json.hpp>
#include <set>

#include "http/message.h"
#include "io/host_and_port.h"
#include "security/key_ring.h"
#include "server/host_files.h"
#include "server/toml_writer.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr std::size_t kSecretBytes = 32;
constexpr const char* kAdminConfigName = "admin.toml";
constexpr const char* kClientConfigName = "client.toml";

Result<std::vector<std::string>> list_certified_hosts(const std::vector<SiteConfig>& sites) {
  std::set<std::string> hosts{"127.0.0.1", "localhost"};
  for (const SiteConfig& site : sites) {
    std::vector<std::string> addresses;
    for (const ServerConfig& server : site.servers) {
      addresses.push_back(server.address);
      if (!server.etcd_client_address.empty()) addresses.push_back(server.etcd_client_address);
      if (!server.etcd_peer_address.empty()) addresses.push_back(server.etcd_peer_address);
    }
    for (const pb::PeerServer& server : site.peer.servers()) {
      addresses.insert(addresses.end(), server.addresses().begin(), server.addresses().end());
    }
    for (const std::string& text : addresses) {
      ASSIGN_OR_RETURN(const HostAndPort address, parse_host_and_port(text));
      hosts.insert(address.host);
    }
  }
  return std::vector<std::string>(hosts.begin(), hosts.end());
}

Result<std::vector<std::string>> add_endpoint_hosts(std::vector<std::string> hosts,
                                                    const std::vector<SiteConfig>& sites) {
  for (const SiteConfig& site : sites) {
    for (const ServerConfig& server : site.servers) {
      if (server.s3_endpoint.empty()) continue;
      ASSIGN_OR_RETURN(const http::Url url, http::parse_url(server.s3_endpoint));
      if (std::ranges::count(hosts, url.host) == 0) hosts.push_back(url.host);
    }
  }
  return hosts;
}

std::string format_client_config(const SiteConfig& site, const std::optional<Credentials>& credentials) {
  std::vector<std::string> addresses;
  for (const ServerConfig& server : site.servers) addresses.push_back(server.address);
  TomlWriter writer;
  if (credentials) {
    writer.write_string("access_key", credentials->access_key);
    writer.write_string("secret_key", credentials->secret_key);
  }
  writer.write_strings("servers", addresses);
  return writer.get_text();
}

nlohmann::ordered_json describe_server(const ServerConfig& server, const std::map<std::string, int>& pids) {
  const auto pid = pids.find(server.name);
  return {{"name", server.name},
          {"pid", pid != pids.end() ? nlohmann::ordered_json(pid->second) : nullptr},
          {"address", server.address},
          {"rack", server.rack.empty() ? nullptr : nlohmann::ordered_json(server.rack)},
          {"s3_endpoint", server.s3_endpoint},
          {"status_endpoint", "http://" + server.status_address},
          {"etcd_endpoint", "https://" + server.etcd_client_address},
          {"state_directory", server.state_directory},
          {"flash_devices", server.flash_devices},
          {"capacity_devices", server.capacity_devices}};
}

}  // namespace

path get_site_config_path(const path& directory, const std::string& site_name) {
  return directory / site_name / "site.toml";
}

path get_admin_config_path(const path& directory, std::size_t site_index) {
  const path admin_path = directory / kSiteNames.at(site_index) / kAdminConfigName;
  return is_existing_path(admin_path) ? admin_path : admin_path.parent_path() / kClientConfigName;
}

Status write_certified_key(const path& stem, const CertifiedKey& certified_key) {
  RETURN_IF_ERROR(replace_host_file(stem.string() + ".crt", certified_key.certificate, FileAccess::kWorldReadable));
  return replace_host_file(stem.string() + ".key", certified_key.private_key, FileAccess::kOwnerOnly);
}

std::string generate_cluster_secret() { return generate_random_hex(kSecretBytes); }

Status write_host_certificates(const path& secrets_directory, const CertifiedKey& authority,
                               const std::vector<SiteConfig>& sites, bool includes_gateways) {
  ASSIGN_OR_RETURN(const std::vector<std::string> hosts, list_certified_hosts(sites));
  if (includes_gateways) {
    ASSIGN_OR_RETURN(const std::vector<std::string> gateway_hosts, add_endpoint_hosts(hosts, sites));
    ASSIGN_OR_RETURN(const CertifiedKey s3,
                     issue_certificate(authority, kGatewayCommonName, gateway_hosts, CertificateUse::kServer));
    RETURN_IF_ERROR(write_certified_key(secrets_directory / "s3", s3));
  }
  ASSIGN_OR_RETURN(const CertifiedKey server,
                   issue_certificate(authority, kServerCommonName, hosts, CertificateUse::kServerAndClient));
  return write_certified_key(secrets_directory / "server", server);
}

void link_sites(std::vector<SiteConfig>& sites, bool use_s3_tls) {
  const std::string cluster_id = generate_random_hex(8);
  for (std::size_t index = 0; index < sites.size(); ++index) {
    SiteConfig& site = sites[index];
    site.settings.set_cluster_id(cluster_id);
    site.settings.set_site_name(kSiteNames.at(index));
    site.security = {.secret_file = "../secrets/cluster.secret",
                     .ca_file = "../secrets/ca.crt",
                     .certificate_file = "../secrets/server.crt",
                     .private_key_file = "../secrets/server.key",
                     .s3_certificate_file = use_s3_tls ? "../secrets/s3.crt" : "",
                     .s3_private_key_file = use_s3_tls ? "../secrets/s3.key" : ""};
    if (sites.size() == 1) continue;
    site.role = index == 0 ? pb::SITE_ROLE_PRIMARY : pb::SITE_ROLE_REPLICA;
    site.peer.set_site_name(kSiteNames.at(1 - index));
    for (const ServerConfig& server : sites[1 - index].servers) {
      pb::PeerServer& peer_server = *site.peer.add_servers();
      peer_server.set_server_id(to_integer(server.id));
      peer_server.mutable_addresses()->Add(server.wan_addresses.begin(), server.wan_addresses.end());
    }
  }
}

void assign_server_addresses(ServerConfig& server, const std::string& host, const std::string& s3_host,
                             std::uint16_t base_port, bool has_peer_site) {
  server.address = format_host_and_port(host, base_port);
  server.s3_address = format_host_and_port(s3_host, base_port + 1);
  server.status_address = format_host_and_port(host, base_port + 2);
  server.etcd_client_address = format_host_and_port(host, base_port + 3);
  server.etcd_peer_address = format_host_and_port(host, base_port + 4);
  if (has_peer_site) server.wan_addresses = {format_host_and_port(host, base_port + 5)};
}

Status write_cluster_files(const path& directory, const std::vector<SiteConfig>& sites, AdminKeyFile admin_key_file) {
  const std::string secret = generate_cluster_secret();
  RETURN_IF_ERROR(create_host_directories(directory / "secrets"));
  RETURN_IF_ERROR(replace_host_file(directory / "secrets/cluster.secret", secret + "\n", FileAccess::kOwnerOnly));
  ASSIGN_OR_RETURN(const CertifiedKey authority,
                   generate_certificate_authority("Paldera CA " + sites.front().settings.cluster_id()));
  RETURN_IF_ERROR(write_certified_key(directory / "secrets/ca", authority));
  RETURN_IF_ERROR(write_host_certificates(directory / "secrets", authority, sites,
                                          !sites.front().security.s3_certificate_file.empty()));
  for (const SiteConfig& site : sites) {
    const path config_path = get_site_config_path(directory, site.settings.site_name());
    RETURN_IF_ERROR(create_host_directories(config_path.parent_path()));
    RETURN_IF_ERROR(replace_host_file(config_path, format_site_config(site), FileAccess::kWorldReadable));
    const path client_path = config_path.parent_path() / kClientConfigName;
    const bool is_separate = admin_key_file == AdminKeyFile::kSeparate;
    RETURN_IF_ERROR(replace_host_file(is_separate ? config_path.parent_path() / kAdminConfigName : client_path,
                                      format_client_config(site, derive_credentials(secret, kAdminAccessKey)),
                                      FileAccess::kOwnerOnly));
    // Owner-only, because a client host adds its own key.
    if (is_separate)
      RETURN_IF_ERROR(replace_host_file(client_path, format_client_config(site, std::nullopt), FileAccess::kOwnerOnly));
  }
  return {};
}

Result<std::vector<SiteConfig>> load_cluster_sites(const path& directory, std::size_t site_count) {
  std::vector<SiteConfig> sites(site_count);
  for (std::size_t index = 0; index < site_count; ++index) {
    ASSIGN_OR_RETURN(sites[index], load_site_config(get_site_config_path(directory, kSiteNames.at(index))));
  }
  return sites;
}

Result<ClusterSummary> write_cluster_description(const path& directory, const std::vector<SiteConfig>& sites,
                                                 const std::map<std::string, int>& pids) {
  ASSIGN_OR_RETURN(const SiteSecrets secrets, load_site_secrets(sites.front().security));
  const Credentials credentials = derive_credentials(secrets.cluster_secrets.current.value, kAdminAccessKey);
  nlohmann::ordered_json description{{"access_key", credentials.access_key},
                                     {"secret_key", credentials.secret_key},
                                     {"ca_file", sites.front().security.ca_file}};
  ClusterSummary summary{.description_path = directory / "cluster.json",
                         .primary_client_config = get_admin_config_path(directory, 0)};
  if (sites.size() > 1) summary.north_client_config = get_admin_config_path(directory, 1);
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const SiteConfig& site = sites[index];
    nlohmann::ordered_json& entry = description["sites"][site.settings.site_name()];
    entry["client_config"] = get_admin_config_path(directory, index);
    entry["server_config"] = get_site_config_path(directory, kSiteNames.at(index));
    for (const ServerConfig& server : site.servers) entry["servers"].push_back(describe_server(server, pids));
    summary.server_count += site.servers.size();
  }
  const std::string text = description.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  RETURN_IF_ERROR(replace_host_file(summary.description_path, text, FileAccess::kOwnerOnly));
  return summary;
}

}  // namespace paldera
