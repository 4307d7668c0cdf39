#pragma once

#include <string_view>

#include "base/path.h"

namespace paldera {

// A mount claims a name with this prefix in a dataset's root for an exclusive flock(), and never binds it.
inline constexpr std::string_view kLockClaimPrefix = ".paldera-flock-";

inline bool is_lock_claim_path(std::string_view dataset_path, std::string_view path) {
  return path.starts_with(join_path(dataset_path, kLockClaimPrefix));
}

}  // namespace paldera
