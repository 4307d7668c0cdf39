#pragma once

#include "proto/namespace.pb.h"

namespace paldera::metadata {

// As mutation.DiscardUnknownFields(), which examines every field of every message and takes 5% of a leader's time.
void discard_unknown_fields(pb::Mutation& mutation);

}  // namespace paldera::metadata
