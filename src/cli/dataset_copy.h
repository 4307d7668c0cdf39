#pragma once

#include <string>

#include "proto/namespace.pb.h"

namespace paldera {

// A dataset as one site has it.
struct DatasetCopy {
  std::string path;
  pb::DatasetState state = pb::DATASET_STATE_OPEN;
  bool is_complete = true;  // The site is known to have all of its events.

  bool operator==(const DatasetCopy&) const = default;
};

}  // namespace paldera
