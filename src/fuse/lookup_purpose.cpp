#include "fuse/lookup_purpose.h"

#include <sys/syscall.h>

#include "fuse/process_inspection.h"

namespace paldera::mount {
namespace {

// An inspection blocks while the process is in execve(), and has no result until the thread sleeps.
constexpr Duration kPurposeInspectionTimeout = 10s;
constexpr Duration kPurposePollInterval = 1ms;

LookupPurpose classify_system_call(const SystemCall& call) {
#ifdef SYS_mkdir
  if (call.number == SYS_mkdir) return LookupPurpose::kCreation;
#endif
  return call.number == SYS_mkdirat ? LookupPurpose::kCreation : LookupPurpose::kExistenceCheck;
}

// The default value if the thread cannot be inspected.
Task<SystemCall> wait_for_system_call(Worker& worker, pid_t thread_id) {
  Clock& clock = worker.get_clock();
  const Deadline deadline = clock.get_deadline(kPurposeInspectionTimeout);
  const auto inspect_thread = [thread_id]() -> Result<std::optional<SystemCall>> {
    return read_system_call(thread_id);
  };
  while (clock.get_time() < deadline) {
    const auto call = co_await run_with_deadline(clock, deadline, worker.get_loop().run_blocking(inspect_thread));
    if (call.is_ok() && *call) co_return **call;
    co_await clock.sleep_for(kPurposePollInterval);
  }
  co_return SystemCall{};
}

}  // namespace

Task<LookupPurpose> read_lookup_purpose(Worker& worker, pid_t thread_id) {
  co_return classify_system_call(co_await wait_for_system_call(worker, thread_id));
}

Task<bool> is_creating_name(Worker& worker, pid_t thread_id) {
  const SystemCall call = co_await wait_for_system_call(worker, thread_id);
  switch (call.number) {
#ifdef SYS_mkdir
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_symlink:
    case SYS_link:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlinkat:
    case SYS_linkat:
      co_return true;
    default:
      co_return false;
  }
}

}  // namespace paldera::mount
