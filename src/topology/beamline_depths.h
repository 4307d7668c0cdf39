#pragma once

#include "proto/topology.pb.h"

// The dataset_depth of a beamline decides what a shard command does, so every replica and both sites need the same one.
namespace paldera {

using BeamlineDepths = google::protobuf::RepeatedPtrField<pb::BeamlineSettings>;

// The name and the depths of each beamline whose dataset_depth is pending or not the default.
BeamlineDepths extract_beamline_depths(const pb::SiteSettings& settings);
bool are_depths_equal(const BeamlineDepths& left, const BeamlineDepths& right);

// Gives each beamline that `primary` lists the depth that it has there. Returns whether `settings` has changed.
bool adopt_primary_depths(pb::SiteSettings& settings, const pb::SiteSettings& primary);

// Adds the beamline with default settings if `settings` does not list it.
pb::BeamlineSettings& ensure_beamline(pb::SiteSettings& settings, const std::string& name);

}  // namespace paldera
