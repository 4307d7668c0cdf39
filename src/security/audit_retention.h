#pragma once

#include <string>
#include <string_view>

namespace paldera {

// The records of the oldest audit file that outlive it, so that one access key cannot push out those of the others.
// Records are grouped by access key and success. The largest groups are dropped until at most half of the bytes remain.
std::string select_retained_records(std::string_view lines);

}  // namespace paldera
