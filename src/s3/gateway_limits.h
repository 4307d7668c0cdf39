#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace paldera::s3 {

// A running feed or download checks its key again after this time.
inline constexpr Duration kValidationLifetime = 1s;

// Of one gateway, for all access keys together. docs/s3.md has their shares.
struct GatewayLimits {
  static constexpr std::uint64_t kMinMemoryBytes = 512 * kMiB;
  static constexpr std::uint64_t kMinConnectionCount = 64;

  std::uint64_t memory_bytes = 2 * kGiB;
  std::uint64_t connection_count = 8192;
  std::vector<std::string> cors_origins;  // Only their pages may read responses in a browser.
};

}  // namespace paldera::s3
