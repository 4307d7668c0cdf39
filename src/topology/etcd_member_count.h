#pragma once

#include <cstddef>
#include <cstdint>

namespace paldera {

// These voters survive m-1 failures. An evacuation never leaves fewer.
constexpr std::size_t get_min_etcd_member_count(std::uint32_t parity_chunk_count) { return 2 * parity_chunk_count - 1; }

}  // namespace paldera
