#pragma once

#include <cstdint>
#include <functional>

#include "base/task.h"

namespace paldera {

// For a close() on a mount, which cannot tell yet whether it is the last one. Requests that depend on a sealed draft
// wait until it is published, or `is_file_open` has returned true.
struct DraftSeal {
  std::uint64_t mount_id = 0;
  // Whether the file had a handle at some time during the call. Must not wait for the site, and may outlive the writer.
  std::function<Task<bool>()> is_file_open;
};

}  // namespace paldera
