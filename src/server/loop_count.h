#pragma once

#include "server/site_config.h"

namespace paldera {

// The I/O loops of `server`, on a host with `core_count` usable cores that it shares with the servers of both sites
// that have its host name. 0 leaves all work on one loop, which is fastest when cores are scarce.
std::size_t choose_io_loop_count(const SiteConfig& site, const ServerConfig& server, std::size_t core_count);

}  // namespace paldera
