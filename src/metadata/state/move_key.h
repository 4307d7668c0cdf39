#pragma once

#include <string_view>
#include <utility>

#include "base/checksum.h"
#include "base/path.h"

namespace paldera::metadata {

// What the source and the target of a move between datasets have in common: a size and a checksum.
using MoveKey = std::pair<std::uint64_t, Checksum>;

// The min_sequence of a MoveTarget that is one of several possible ones, so that its arrival proves nothing.
inline constexpr std::uint64_t kAmbiguousTargetSequence = UINT64_MAX;

inline constexpr std::uint32_t kRecordMoveTargetFormatVersion = 6;

// All empty files and links have equal checksums, so their keys have that of the base name. `path` may be only that.
inline MoveKey make_move_key(std::uint64_t size, Checksum checksum, std::string_view path) {
  return {size, size > 0 ? checksum : compute_checksum(as_byte_span(get_base_name(path)))};
}

// `record` is an Entry or an Event.
template <typename Record>
MoveKey make_move_key(const Record& record) {
  return make_move_key(record.size(), record.checksum(), record.path());
}

}  // namespace paldera::metadata
