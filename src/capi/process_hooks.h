#pragma once

#include <memory>

#include "capi/client_thread.h"

// The library's threads pause while the host program forks, and stop when it exits.
namespace paldera {

// Has no effect in a child of this process.
void register_client_thread(const std::shared_ptr<ClientThread>& thread);
// True once the threads have stopped. A call that waited for one would then never return.
bool is_process_exiting();

}  // namespace paldera
