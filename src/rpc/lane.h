#pragma once

namespace paldera {

// Each lane has its own connections, so that bulk data never delays metadata, log appends or heartbeats. Both ends give
// a bulk connection to an I/O loop, if they have any.
enum class Lane { kControl, kBulk };

}  // namespace paldera
