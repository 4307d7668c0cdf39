#include "topology/beamline_depths.h"

#include <algorithm>

#include "topology/datasets.h"

namespace paldera {

BeamlineDepths extract_beamline_depths(const pb::SiteSettings& settings) {
  BeamlineDepths depths;
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) {
    if (get_effective_depth(beamline) == kDefaultDatasetDepth && beamline.pending_dataset_depth() == 0) continue;
    pb::BeamlineSettings& entry = *depths.Add();
    entry.set_name(beamline.name());
    entry.set_dataset_depth(beamline.dataset_depth());
    entry.set_pending_dataset_depth(beamline.pending_dataset_depth());
  }
  return depths;
}

bool are_depths_equal(const BeamlineDepths& left, const BeamlineDepths& right) {
  return std::is_permutation(
      left.begin(), left.end(), right.begin(), right.end(), [](const auto& first, const auto& second) {
        return first.name() == second.name() && first.dataset_depth() == second.dataset_depth() &&
               first.pending_dataset_depth() == second.pending_dataset_depth();
      });
}

bool adopt_primary_depths(pb::SiteSettings& settings, const pb::SiteSettings& primary) {
  bool has_changed = false;
  for (const pb::BeamlineSettings& source : primary.beamlines()) {
    const pb::BeamlineSettings* const existing = find_beamline_settings(settings, source.name());
    const std::size_t depth = existing != nullptr ? get_effective_depth(*existing) : kDefaultDatasetDepth;
    if (source.pending_dataset_depth() != 0 || depth == get_effective_depth(source)) continue;
    pb::BeamlineSettings& beamline = ensure_beamline(settings, source.name());
    beamline.set_dataset_depth(source.dataset_depth());
    beamline.clear_pending_dataset_depth();
    has_changed = true;
  }
  return has_changed;
}

pb::BeamlineSettings& ensure_beamline(pb::SiteSettings& settings, const std::string& name) {
  const auto found = std::ranges::find(*settings.mutable_beamlines(), name, &pb::BeamlineSettings::name);
  if (found != settings.mutable_beamlines()->end()) return *found;
  settings.add_beamlines()->set_name(name);
  return *settings.mutable_beamlines()->rbegin();
}

}  // namespace paldera
