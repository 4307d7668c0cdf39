#pragma once

#include <cstddef>

namespace paldera {

// The cores that this process may use, by its affinity and its control group's quota. At least 1.
std::size_t count_usable_cores();

}  // namespace paldera
