#include "server/server_inputs.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "security/hmac.h"

namespace paldera {
namespace {

constexpr std::size_t kFingerprintBytes = 8;

std::string compute_fingerprint(std::string_view contents) {
  return boost::algorithm::hex_lower(Hmac(contents).sign_message("fingerprint").substr(0, kFingerprintBytes));
}

// Empty if the file is missing.
std::string get_file_identity(const std::filesystem::path& path) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0) return "";
  return fmt::format("{}:{}:{}:{}.{}", attributes.st_dev, attributes.st_ino, attributes.st_size,
                     attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

// Omits what concerns only other servers.
std::string format_own_configuration(const ServerInputs& inputs) {
  SiteConfig site = inputs.site;
  for (ServerConfig& server : site.servers) {
    if (server.id == inputs.get_server().id) continue;
    server.flash_devices.clear();
    server.capacity_devices.clear();
  }
  return format_site_config(site);
}

}  // namespace

std::vector<std::string> ServerInvocation::get_arguments() const {
  return {program, "server", "--config", config_path, "--name", server_name};
}

Result<ServerInputs> load_server_inputs(const ServerInvocation& invocation) {
  ServerInputs inputs{.program_identity = get_file_identity(invocation.program)};
  ASSIGN_OR_RETURN(inputs.site, load_site_config(invocation.config_path));
  const std::vector<ServerConfig>& servers = inputs.site.servers;
  const auto server = std::ranges::find(servers, invocation.server_name, &ServerConfig::name);
  if (server == servers.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no server named '{}'; its first server is {}",
                      invocation.config_path.string(), invocation.server_name, servers.front().name);
  }
  inputs.server_index = server - servers.begin();
  Result<SiteSecrets> secrets = load_site_secrets(inputs.site.security);
  if (!secrets.is_ok()) return Error{ErrorCode::kInvalidArgument, secrets.get_error().message};
  inputs.secrets = *std::move(secrets);
  return inputs;
}

NodeOptions make_node_options(const ServerInputs& inputs) {
  const ServerConfig& server = inputs.get_server();
  NodeOptions options{.server_id = server.id,
                      .configured_map = make_configured_map(inputs.site, inputs.secrets.cluster_tls.ca_certificate),
                      .cluster_secrets = inputs.secrets.cluster_secrets,
                      .listen_address = server.address,
                      .wan_listen_addresses = server.wan_addresses,
                      .wan_tls = inputs.secrets.cluster_tls,
                      .chunk_store = {.flash_paths = server.flash_devices,
                                      .capacity_paths = server.capacity_devices,
                                      .wrap_disk = make_disk_emulator(inputs.site.disk_model),
                                      .scrub_period = inputs.site.scrub_period}};
  options.rpc_limits = inputs.site.rpc_limits;
  options.rpc_limits.connection_count = limit_connection_count(options.rpc_limits.connection_count);
  options.redirect_bytes_per_second = inputs.site.redirect_bytes_per_second;
  options.supervises_etcd = true;
  return options;
}

std::uint64_t limit_connection_count(std::uint64_t connection_count) {
  rlimit descriptors{};
  CHECK(::getrlimit(RLIMIT_NOFILE, &descriptors) == 0);
  return std::min(connection_count, descriptors.rlim_max / 4);
}

std::string compute_secret_fingerprint(const SiteSecrets& secrets) {
  std::string contents;
  for (const ClusterSecret* secret : secrets.cluster_secrets.list_secrets()) {
    contents += fmt::format("{}:{}\n", secret->generation, secret->value);
  }
  return compute_fingerprint(contents);
}

std::string compute_certificate_fingerprint(const SiteSecrets& secrets) {
  return compute_fingerprint(secrets.cluster_tls.ca_certificate + secrets.cluster_tls.certificate +
                             secrets.s3_tls.certificate);
}

ServerInputs merge_reloadable_inputs(const ServerInputs& running, const ServerInputs& loaded) {
  ServerInputs merged = running;
  merged.site.settings = loaded.site.settings;
  // etcd's own timeouts follow from it.
  merged.site.settings.set_failure_timeout_ns(running.site.settings.failure_timeout_ns());
  if (loaded.site.role == running.site.role) merged.site.peer = loaded.site.peer;
  merged.site.servers = loaded.site.servers;
  merged.server_index = loaded.server_index;
  ServerConfig& server = merged.site.servers[merged.server_index] = running.get_server();
  server.host = loaded.get_server().host;
  server.rack = loaded.get_server().rack;
  server.flash_devices = loaded.get_server().flash_devices;
  server.capacity_devices = loaded.get_server().capacity_devices;
  return merged;
}

std::vector<std::string> list_changed_inputs(const ServerInputs& running, const ServerInputs& loaded) {
  std::vector<std::string> names;
  const auto compare = [&](const char* name, const auto& describe) {
    if (describe(running) != describe(loaded)) names.emplace_back(name);
  };
  compare("program", [](const ServerInputs& inputs) { return inputs.program_identity; });
  compare("configuration", format_own_configuration);
  compare("secret", [](const ServerInputs& inputs) { return compute_secret_fingerprint(inputs.secrets); });
  compare("certificates", [](const ServerInputs& inputs) { return compute_certificate_fingerprint(inputs.secrets); });
  return names;
}

}  // namespace paldera
