#pragma once

#include "cli/command_line.h"

namespace paldera {

void add_file_bench_command(Command bench);

}  // namespace paldera
