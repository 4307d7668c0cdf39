#pragma once

#include "proto/metadata.pb.h"

// After a handover, every dataset and entry of the replica counts as replicated from its peer, and none of the
// primary's does, whichever site wrote it. A handover rewrites no record: each is converted when it is loaded.
namespace paldera::metadata {

inline void apply_dataset_origin(const pb::DatasetOrigin& origin, pb::DatasetRecord& record) {
  if (record.origin().serial() >= origin.serial()) return;
  *record.mutable_origin() = origin;
  record.set_origin_sequence(record.dataset().last_sequence());
  pb::Dataset& dataset = *record.mutable_dataset();
  dataset.set_is_replicated_from_peer(origin.is_peer());
  if (dataset.has_outdated_names()) dataset.clear_catch_up_sequence();
  dataset.clear_has_outdated_names();
  dataset.clear_is_known_complete();
  dataset.clear_may_lack_events();
  record.clear_has_incomplete_parent();
}

inline bool is_entry_from_peer(const pb::DatasetRecord& record, const pb::Entry& entry) {
  return entry.sequence() <= record.origin_sequence() ? record.origin().is_peer() : entry.is_replicated_from_peer();
}

// True at the primary of a handover, until its next one.
inline bool is_origin_local(const pb::DatasetOrigin& origin) { return origin.serial() != 0 && !origin.is_peer(); }

}  // namespace paldera::metadata
