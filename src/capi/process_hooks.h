#pragma once

#include <memory>

#include "capi/client_thread.h"

// The library's threads pause while the host program forks, and stop when it exits.
namespace paldera {

// Fails if the process is exiting, or out of descriptors or threads.
Result<std::shared_ptr<ClientThread>> start_client_thread();
// True once the threads have stopped. A call that waited for one would then never return.
bool is_process_exiting();

}  // namespace paldera
