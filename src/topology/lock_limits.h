#pragma once

#include "base/units.h"

namespace paldera {

// A shard's leader ends the locks of a holder that has not renewed its lease for this long.
inline constexpr Duration kLockLease = 60s;
// Of one client in one dataset.
inline constexpr int kMaxHeldLockCount = 4096;

}  // namespace paldera
