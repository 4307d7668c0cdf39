#pragma once

#include "repair/reconciler.h"

namespace paldera {

// Serves ListQuarantinedChunks and ReleaseQuarantinedChunks.
void register_quarantine_methods(RpcServer& rpc_server, const Quarantine& quarantine, Reconciler& reconciler);

}  // namespace paldera
