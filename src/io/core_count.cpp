#include "io/core_count.h"

#include <sched.h>

#include <algorithm>
#include <fstream>

#include "base/units.h"

namespace paldera {

std::size_t count_usable_cores() {
  cpu_set_t cores;
  std::uint64_t core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
  std::uint64_t quota = 0;
  std::uint64_t period = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period && quota > 0 && period > 0) {
    core_count = std::min(core_count, divide_rounding_up(quota, period));
  }
  return core_count;
}

}  // namespace paldera
