#pragma once

#include "metadata/admission_gate.h"
#include "metadata/service/dataset_lifecycle.h"

namespace paldera::metadata {

// Validates, authorizes and commits the mutations. Those that the state machine reports as blocked are submitted again
// once the cause is removed. Returns the serialized response. The call's other messages join `request` on its arena.
Task<Result<std::string>> serve_mutate(ShardSession& session, DatasetLifecycle& lifecycle,
                                       AdmissionGate& admission_gate, const CallContext& call,
                                       pb::Mutate::Request& request);

}  // namespace paldera::metadata
