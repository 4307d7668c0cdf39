#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "topology/cluster_view.h"

// A beamline's setting that makes its new datasets below some paths staging datasets.
namespace paldera {

// Returns an element of BeamlineSettings.staging_prefixes. The beamline's dataset_depth must be set.
Result<std::string> parse_staging_prefix(const pb::BeamlineSettings& beamline, std::string_view text);
// Whether the dataset is a staging dataset if this site creates it now.
bool is_staged_by_default(const ClusterView& view, std::string_view dataset_path);

}  // namespace paldera
