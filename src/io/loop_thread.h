#pragma once

#include <memory>
#include <string>
#include <thread>

#include "io/event_loop.h"

namespace paldera {

// An event loop that runs on a thread of its own until this object is destroyed. That cancels its detached tasks.
class LoopThread {
 public:
  // `name` has at most 15 bytes.
  explicit LoopThread(std::string name);
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread() { stop_thread(); }

  EventLoop& get_loop() const { return *loop_; }
  // Afterwards the loop still accepts messages, but calls none.
  void stop_thread();

 private:
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  Promise<bool> stop_request_;
  std::thread thread_;
};

// Blocks the calling thread, which must not be that of `loop`, until `loop` has called `function`. Meanwhile `function`
// may use the state of both threads. For construction and destruction only.
void call_synchronously(EventLoop& loop, const std::function<void()>& function);

}  // namespace paldera
