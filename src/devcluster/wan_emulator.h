#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace paldera {

// A TCP proxy for the connections that reach one server over one link.
struct WanRoute {
  std::string listen_address;
  std::string target_address;
  std::uint32_t link_index = 0;
  std::uint32_t target_site_index = 0;  // 0 or 1.
};

struct WanOptions {
  std::vector<WanRoute> routes;
  Duration round_trip_time = 4ms;
  std::uint64_t link_bytes_per_second = 0;  // For each link and direction; 0 means no limit.
  std::uint32_t thread_count = 1;
  std::vector<bool> cut_links;  // The initial state of each link.
};

// Forwards on its own threads until it is destroyed. The connections of a link share its rate by round robin.
class WanEmulator {
 public:
  static Result<std::unique_ptr<WanEmulator>> start(const WanOptions& options);
  virtual ~WanEmulator() = default;

  // A cut link is silent: it delivers no data, connection or close until it is healed, and then loses nothing.
  // No further write starts after the call returns.
  virtual void set_link_cut(std::uint32_t link_index, bool is_cut) = 0;
};

}  // namespace paldera
