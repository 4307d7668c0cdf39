#pragma once

#include <cstddef>

#include "base/units.h"

namespace paldera {

// Of one command in a shard's log. Clients size their batches by it.
inline constexpr std::size_t kMaxCommandBytes = 256 * kKiB;

}  // namespace paldera
