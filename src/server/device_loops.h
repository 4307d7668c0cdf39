#pragma once

#include <list>

#include "io/loop_thread.h"
#include "server/node.h"

namespace paldera {

// An experiment (journal/io-loops.md): each loop owns a share of the devices, with a chunk store and listeners of its
// own, and exchanges no messages with other loops. Only chunk_load_benchmark knows their ports.
class DeviceLoops {
 public:
  static constexpr std::uint16_t kPortStep = 100;

  // Takes all devices of `options` but the first of each tier, which keep the node's logs and small files.
  DeviceLoops(std::size_t loop_count, NodeOptions& options);

  static std::string get_loop_address(const std::string& server_address, std::size_t loop_index);

 private:
  std::list<LoopThread> threads_;
};

}  // namespace paldera
