#pragma once

#include <vector>

#include "io/device.h"

namespace paldera {

struct SalvagedBlocks {
  Buffer bytes;  // Zeros for the unreadable blocks.
  std::vector<std::uint64_t> unreadable_offsets;
};

// Reads a range around its unreadable blocks. Fails if the device as a whole does not answer, so that an outage is
// never taken for damage.
Task<Result<SalvagedBlocks>> salvage_blocks(Device& device, std::uint64_t offset, std::size_t size);

}  // namespace paldera
