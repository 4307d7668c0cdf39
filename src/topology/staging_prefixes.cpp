#include "topology/staging_prefixes.h"

#include <algorithm>

#include "base/path.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {

Result<std::string> parse_staging_prefix(const pb::BeamlineSettings& beamline, std::string_view text) {
  ASSIGN_OR_RETURN(const std::string path, normalize_path(fmt::format("/{}", text)));
  const std::size_t dataset_depth = beamline.dataset_depth() != 0 ? beamline.dataset_depth() : kDefaultDatasetDepth;
  if (!text.starts_with('/') && path != "/" && get_path_depth(path) < dataset_depth) return path.substr(1);
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' must be relative to the beamline and have 1 to {} names, because dataset_depth is {}", text,
                    dataset_depth - 1, dataset_depth);
}

bool is_staged_by_default(const ClusterView& view, std::string_view dataset_path) {
  const pb::SiteSettings& settings = view.get_settings();
  const pb::BeamlineSettings* beamline = find_beamline_settings(settings, get_beamline_name(dataset_path));
  if (beamline == nullptr || get_path_depth(dataset_path) != get_dataset_depth(settings, dataset_path) ||
      view.get_format_version() < 2 || is_read_only_site(view.get_map().role())) {
    return false;
  }
  const std::vector<std::string_view> names = split_path(dataset_path);
  const auto matches_name = [](std::string_view pattern, std::string_view name) {
    return pattern == "*" || pattern == name;
  };
  return std::ranges::any_of(beamline->staging_prefixes(), [&](const std::string& prefix) {
    const std::string path = "/" + prefix;
    const std::vector<std::string_view> patterns = split_path(path);
    return patterns.size() < names.size() &&
           std::equal(patterns.begin(), patterns.end(), names.begin() + 1, matches_name);
  });
}

}  // namespace paldera
