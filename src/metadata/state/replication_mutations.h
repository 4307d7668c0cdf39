#pragma once

#include "metadata/state/mutation_context.h"

namespace paldera::metadata {

// At a replica: publishes the peer's next event (I13). The leader has checked the event's dependencies.
Status apply_replicated_event(const MutationContext& context, const pb::ApplyEvent& request);
// At a primary: records how far the replica has published.
Status acknowledge_events(const MutationContext& context, const pb::Mutation::AcknowledgeEvents& request);
// At either site: records how the dataset's history compares with the peer's.
Status mark_history(const MutationContext& context, const pb::Mutation::MarkHistory& request);

}  // namespace paldera::metadata
