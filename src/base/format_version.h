#pragma once

#include <cstdint>

namespace paldera {

// The newest format of stored data and of shard commands that this program reads and writes.
inline constexpr std::uint32_t kProgramFormatVersion = 6;

}  // namespace paldera
