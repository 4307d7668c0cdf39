#pragma once

#include "base/task.h"
#include "io/clock.h"

namespace paldera {

// Returns heap memory that has not been needed for 10 to 20 s to the kernel, until it is cancelled. Each event loop of
// a server or mount runs it, because only its own thread can flush a thread cache. The process must have called
// disable_huge_heap_pages(). See journal/soak-run.md.
Task<void> run_memory_release(Clock& clock);
// For the further loops of a process that runs run_memory_release(): passes their unused memory to it.
Task<void> run_thread_cache_flush(Clock& clock);

}  // namespace paldera
