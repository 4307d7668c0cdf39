#pragma once

#include <string_view>

#include "base/ids.h"
#include "proto/topology.pb.h"

// Maps normalized paths to datasets and shards. The returned views point into the argument.
namespace paldera {

inline constexpr std::size_t kDefaultDatasetDepth = 3;
inline constexpr std::uint64_t kMaxFileBytes = std::uint64_t{1} << 40;

// The first component of `path`; empty for "/".
std::string_view get_beamline_name(std::string_view path);
// Null if the beamline has only default settings.
const pb::BeamlineSettings* find_beamline_settings(const pb::SiteSettings& settings, std::string_view beamline_name);
std::size_t get_effective_depth(const pb::BeamlineSettings& beamline);
std::size_t get_dataset_depth(const pb::SiteSettings& settings, std::string_view path);

// The dataset that holds the entries of the directory `directory`.
std::string_view get_directory_dataset(const pb::SiteSettings& settings, std::string_view directory);
// The dataset that holds the entry of `path` itself.
std::string_view get_entry_dataset(const pb::SiteSettings& settings, std::string_view path);
ShardId get_dataset_shard(const pb::SiteSettings& settings, std::string_view dataset_path);

}  // namespace paldera
