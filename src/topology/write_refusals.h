#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "proto/topology.pb.h"

namespace paldera {

// How long clients have to learn of a refusal and to create drafts for their open files, in failure timeouts.
inline constexpr int kRefusalNoticeFactor = 20;
// The only SiteStatus.admission_cause under which some beamlines may still write.
inline constexpr char kUnreadableBacklogCause[] = "unreadable_backlog";

// Files in progress may overshoot the backlog limit or a quota until this holds.
bool exceeds_hard_limit(std::uint64_t size_bytes, std::uint64_t limit_bytes);
// The usage that is compared with a quota. The `draft_bytes` of open files count only if they pass its hard limit.
std::uint64_t count_quota_bytes(std::uint64_t size_bytes, std::uint64_t draft_bytes, std::uint64_t quota_bytes);

// kFull if one of `refusals` covers a new file at `path`.
Status check_refusals(std::span<const pb::WriteRefusal> refusals, std::string_view path, bool is_staged);
// The same for only the quota of its beamline.
Status check_beamline_quota(std::span<const pb::WriteRefusal> refusals, std::string_view path);

}  // namespace paldera
