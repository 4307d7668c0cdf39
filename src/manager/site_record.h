#pragma once

#include "io/coordinator.h"
#include "proto/manager.pb.h"
#include "topology/map_entries.h"

namespace paldera {

// Programs of formats 1 and 2 read only version 1. The version of the map's record rises with each later format of the
// site, so that an older server exits before it opens a replica.
inline constexpr std::uint32_t get_site_record_version(std::uint32_t site_format_version) {
  return std::max(site_format_version, 2U) - 1;
}
inline constexpr std::uint32_t kSiteRecordFormatVersion = get_site_record_version(kProgramFormatVersion);

inline std::string encode_site_record(pb::SiteRecord record) {
  record.set_format_version(record.has_map() ? get_site_record_version(get_site_format_version(record.map())) : 1);
  return record.SerializeAsString();
}

// Returns an empty record if the key does not exist.
inline Result<pb::SiteRecord> decode_site_record(const CoordinatorEntry& entry) {
  pb::SiteRecord record;
  if (entry.revision == 0) return record;
  if (!record.ParseFromString(entry.value)) {
    return make_error(ErrorCode::kDataLoss, "the value of coordinator key {} is malformed", entry.key);
  }
  if (record.format_version() == 0 || record.format_version() > kSiteRecordFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "coordinator key {} has format_version={}, expected 1 to {}",
                      entry.key, record.format_version(), kSiteRecordFormatVersion);
  }
  return record;
}

}  // namespace paldera
