#include "server/loop_count.h"

#include <algorithm>

#include "io/host_and_port.h"

namespace paldera {
namespace {

constexpr std::size_t kMinThreadedCoreCount = 3;
// The loop that owns the chunk table is saturated before more than these are.
constexpr std::size_t kMaxIoLoopCount = 8;

std::string get_host(const std::string& address) {
  const Result<HostAndPort> parts = parse_host_and_port(address);
  return parts.is_ok() ? parts->host : address;
}

}  // namespace

std::size_t choose_io_loop_count(const SiteConfig& site, const ServerConfig& server, std::size_t core_count) {
  if (site.io_loop_count) return *site.io_loop_count;
  const auto is_on_host = [host = get_host(server.address)](const std::string& address) {
    return get_host(address) == host;
  };
  const auto is_peer_on_host = [&](const pb::PeerServer& peer) {
    return std::ranges::any_of(peer.addresses(), is_on_host);
  };
  const std::size_t own_core_count =
      core_count / (std::ranges::count_if(site.servers, is_on_host, &ServerConfig::address) +
                    std::ranges::count_if(site.peer.servers(), is_peer_on_host));
  return own_core_count < kMinThreadedCoreCount ? 0 : std::min(own_core_count - 1, kMaxIoLoopCount);
}

}  // namespace paldera
