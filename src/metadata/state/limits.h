#pragma once

#include <cstddef>

#include "base/units.h"

namespace paldera::metadata {

inline constexpr std::size_t kMaxMutationBytes = 240 * kKiB;
inline constexpr std::size_t kMaxAttributeBytes = 32 * kKiB;
inline constexpr std::size_t kMaxPartCount = 10000;
// Files with more extents store them one per key.
inline constexpr int kMaxInlineExtentCount = 32;
// The extents, files or names that one operation removes, which bounds its time on the event loop.
inline constexpr std::size_t kMaxStepItemCount = 256;
inline constexpr int kMaxHardLinkCount = 1000;
// The extents that one version of a staged file adds, and those that it replaces.
inline constexpr std::size_t kMaxVersionExtentCount = 8192;
// A reader of a staged file falls behind by at most this many closes.
inline constexpr std::size_t kMaxOldVersionCount = 256;

inline constexpr Duration kRequestIdLifetime = 10min;
// Outcomes stay this much longer, so that a busy group needs only one expiry record.
inline constexpr Duration kRequestIdSlack = 1min;
inline constexpr Duration kDefaultHistoryRetention = 24h;
inline constexpr Duration kDraftLease = 60s;
inline constexpr Duration kMultipartLifetime = 7 * 24h;
// A replaced or deleted version of a staged file stays readable for this long after its last reader's renewal.
inline constexpr Duration kRetirementPeriod = 30s;

// Decodes the field history_retention_ns of SiteSettings or MetadataCommand.
constexpr Duration decode_history_retention(std::uint64_t history_retention_ns) {
  return history_retention_ns == 0 ? kDefaultHistoryRetention : Duration(history_retention_ns);
}

}  // namespace paldera::metadata
