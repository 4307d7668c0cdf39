#pragma once

#include <string_view>

namespace paldera {

// A mount claims a name with this prefix in a dataset's root for an exclusive flock(), and never binds it.
inline constexpr std::string_view kLockClaimPrefix = ".paldera-flock-";

}  // namespace paldera
