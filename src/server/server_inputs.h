#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "server/node.h"
#include "server/site_config.h"

namespace paldera {

// How a server was started.
struct ServerInvocation {
  std::filesystem::path program;  // As the caller named it, so that a replaced file or link takes effect at a restart.
  std::filesystem::path config_path;
  std::string server_name;

  std::vector<std::string> get_arguments() const;
};

// What a server reads from its host.
struct ServerInputs {
  SiteConfig site;
  std::size_t server_index = 0;
  SiteSecrets secrets;
  std::string program_identity;  // Changes when the program file is replaced.

  const ServerConfig& get_server() const { return site.servers[server_index]; }
};

// Blocks. Every error is kInvalidArgument.
Result<ServerInputs> load_server_inputs(const ServerInvocation& invocation);
NodeOptions make_node_options(const ServerInputs& inputs);
// The clients of each listener must leave descriptors for servers, devices and the metadata store.
std::uint64_t limit_connection_count(std::uint64_t connection_count);

// Equal for equal contents. They reveal nothing about the secrets.
std::string compute_secret_fingerprint(const SiteSecrets& secrets);
std::string compute_certificate_fingerprint(const SiteSecrets& secrets);

// `running` with those parts of `loaded` that a server can apply without a restart.
ServerInputs merge_reloadable_inputs(const ServerInputs& running, const ServerInputs& loaded);
// Which of "program", "configuration", "secret" and "certificates" differ.
std::vector<std::string> list_changed_inputs(const ServerInputs& running, const ServerInputs& loaded);

}  // namespace paldera
