#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "proto/topology.pb.h"

namespace paldera {

// kFull if one of `refusals` covers a new file at `path`.
Status check_refusals(std::span<const pb::WriteRefusal> refusals, std::string_view path);

}  // namespace paldera
