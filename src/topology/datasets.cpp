#include "topology/datasets.h"

#include "base/checksum.h"
#include "base/path.h"
#include "io/random.h"

namespace paldera {

std::string_view get_beamline_name(std::string_view path) { return get_path_prefix(path, 1).substr(1); }

const pb::BeamlineSettings* find_beamline_settings(const pb::SiteSettings& settings, std::string_view beamline_name) {
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) {
    if (beamline.name() == beamline_name) return &beamline;
  }
  return nullptr;
}

std::size_t get_effective_depth(const pb::BeamlineSettings& beamline) {
  return beamline.dataset_depth() == 0 ? kDefaultDatasetDepth : beamline.dataset_depth();
}

std::size_t get_dataset_depth(const pb::SiteSettings& settings, std::string_view path) {
  const pb::BeamlineSettings* beamline = find_beamline_settings(settings, get_beamline_name(path));
  return beamline != nullptr ? get_effective_depth(*beamline) : kDefaultDatasetDepth;
}

std::string_view get_directory_dataset(const pb::SiteSettings& settings, std::string_view directory) {
  return get_path_prefix(directory, get_dataset_depth(settings, directory));
}

std::string_view get_entry_dataset(const pb::SiteSettings& settings, std::string_view path) {
  return get_directory_dataset(settings, get_parent_path(path));
}

// Part of the stored format. A CRC is linear, so it is mixed before similar names are reduced to a shard.
ShardId get_dataset_shard(const pb::SiteSettings& settings, std::string_view dataset_path) {
  SeededRandom mixer(compute_checksum(as_byte_span(dataset_path)));
  return ShardId{static_cast<std::uint32_t>(mixer.generate_below(settings.shard_count()))};
}

}  // namespace paldera
