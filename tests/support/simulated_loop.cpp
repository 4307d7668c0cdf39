#include "support/simulated_loop.h"

namespace paldera {
namespace {

constexpr Duration kMaxMessageDelay = 60us;

}  // namespace

void SimulatedLoop::end_process() {
  get_detached_tasks().cancel_tasks();
  while (!messages_.empty()) std::exchange(messages_, {});
  if (delivery_timer_) clock_.cancel_timer(*std::exchange(delivery_timer_, std::nullopt));
}

void SimulatedLoop::post_message(std::unique_ptr<Message> message) {
  messages_.push_back(std::move(message));
  if (!delivery_timer_) schedule_delivery();
}

// As a real loop does, it takes all waiting messages at once.
void SimulatedLoop::schedule_delivery() {
  const Duration delay(random_.generate_below(kMaxMessageDelay.count()));
  delivery_timer_ = clock_.start_timer(clock_.get_deadline(delay), [this] {
    delivery_timer_.reset();
    for (std::unique_ptr<Message>& message : std::exchange(messages_, {}))
      std::exchange(message, nullptr)->call_function();
  });
}

}  // namespace paldera
