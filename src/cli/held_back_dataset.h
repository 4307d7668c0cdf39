#pragma once

#include "base/log.h"
#include "cli/json_object.h"
#include "proto/replication.pb.h"

namespace paldera {

inline JsonObject describe_held_back_dataset(const pb::HeldBackDataset& dataset) {
  return JsonObject()
      .add_string("path", dataset.path())
      .add_number("sequence", dataset.next_sequence())
      .add_number("seconds", dataset.seconds())
      .add_string("cause", dataset.cause());
}

}  // namespace paldera
