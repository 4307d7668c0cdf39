#include "metadata/service/removable_segments.h"

#include <algorithm>
#include <optional>
#include <set>

namespace paldera::metadata {

Task<std::vector<std::uint64_t>> select_removable_segments(ShardSession& session, ChunkServerClient& chunk_servers,
                                                           std::vector<std::uint64_t> segment_ids) {
  std::set<std::uint64_t> kept_ids;
  TaskGroup checks;
  for (const std::uint64_t segment_id : segment_ids) {
    const std::optional<pb::SegmentRecord> record = session.read_segment(segment_id);
    if (!record || record->segment().length() > 0) continue;
    checks.spawn_task([&, segment = record->segment()]() -> Task<void> {
      if (co_await chunk_servers.has_sealed_bytes(segment)) kept_ids.insert(segment.segment_id());
    });
  }
  co_await checks.join_tasks();
  std::erase_if(segment_ids, [&](std::uint64_t segment_id) { return kept_ids.contains(segment_id); });
  co_return segment_ids;
}

}  // namespace paldera::metadata
