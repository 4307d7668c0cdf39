#pragma once

#include <string>

#include "devcluster/local_cluster.h"
#include "server/site_config.h"

namespace paldera {

inline constexpr std::uint32_t kFlashDevicesPerServer = 2;
inline constexpr std::uint32_t kWanLinkCount = 2;

// Returns `options` with every unset field taken from its profile. A rate of 0 means no limit. `core_count` is the
// number of cores that all servers share.
Result<ClusterOptions> resolve_cluster_options(ClusterOptions options, std::uint32_t core_count);

// A site without names, servers or secrets, from resolved options.
Result<SiteConfig> make_site_template(const ClusterOptions& resolved);

std::string serialize_cluster_options(const ClusterOptions& resolved);
Result<ClusterOptions> parse_cluster_options(const std::string& text);
// kInvalidArgument, naming the option, if `requested` sets a value that differs from `stored`.
Status check_options_match(const ClusterOptions& requested, const ClusterOptions& stored);

}  // namespace paldera
