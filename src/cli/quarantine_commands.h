#pragma once

#include "cli/command_line.h"

namespace paldera {

void add_quarantine_commands(Command admin);

}  // namespace paldera
