#include "io/loop_thread.h"

#include <future>

#include "io/memory_release.h"

namespace paldera {

LoopThread::LoopThread(std::string name) {
  thread_ = std::thread([this, owned_name = std::move(name)] {
    pthread_setname_np(pthread_self(), owned_name.c_str());
    loop_->get_detached_tasks().spawn_task(run_thread_cache_flush(loop_->get_runtime().clock));
    loop_->run_task(stop_request_.take_value());
    loop_->get_detached_tasks().cancel_tasks();
  });
}

void LoopThread::stop_thread() {
  if (!thread_.joinable()) return;
  loop_->post_function([this] { stop_request_.set_value(true); });
  thread_.join();
}

void call_synchronously(EventLoop& loop, const std::function<void()>& function) {
  std::packaged_task<void()> call(function);
  const std::future<void> completion = call.get_future();
  loop.post_function(std::move(call));
  completion.wait();
}

}  // namespace paldera
