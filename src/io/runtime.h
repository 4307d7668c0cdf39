#pragma once

#include "io/clock.h"
#include "io/random.h"
#include "io/transport.h"

namespace paldera {

class IoLoops;
class Loop;

// What every service needs from its thread's event loop, real or simulated.
struct Runtime {
  Clock& clock;
  Random& random;
  Transport& transport;
  Loop& loop;
  IoLoops& io_loops;
};

}  // namespace paldera
