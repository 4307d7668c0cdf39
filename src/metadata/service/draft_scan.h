#pragma once

#include <functional>

#include "base/scheduler.h"
#include "base/task.h"
#include "metadata/state/keys.h"

namespace paldera::metadata {

// Visits the id and the serialized record of every draft. Draft ids are random, so slices by their first byte bound
// each step, also over the keys of erased drafts.
inline Task<void> scan_drafts(const KeyValueReader& state,
                              std::function<void(std::uint64_t draft_id, std::string_view value)> visit_draft) {
  constexpr std::uint64_t kSliceCount = 256;
  const auto get_slice_start = [](std::uint64_t slice) {
    return slice < kSliceCount ? make_key(Table::kDraft, slice << 56) : get_prefix_end(make_key(Table::kDraft));
  };
  for (std::uint64_t slice = 0; slice < kSliceCount; ++slice) {
    state.scan_range(get_slice_start(slice), get_slice_start(slice + 1),
                     [&](std::string_view key, std::string_view value) {
                       key.remove_prefix(1);
                       visit_draft(take_key_integer(key), value);
                       return true;
                     });
    co_await yield_execution();
  }
}

}  // namespace paldera::metadata
