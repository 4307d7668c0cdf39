#pragma once

#include "client/store_reader.h"

namespace paldera {

// Visits the entry to which the event `rename` gave its new path and everything below it, as they were at that event.
// For a follower that could not see the entry under its old path.
Task<Status> visit_renamed_entries(StoreReader& reader, pb::Event rename, StoreReader::EntryVisitor visitor);

// An event that creates what `entry` describes.
pb::Event make_creation_event(const pb::Entry& entry);

}  // namespace paldera
