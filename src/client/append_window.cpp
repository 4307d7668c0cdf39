#include "client/append_window.h"

#include <utility>

namespace paldera {

bool AppendWindow::try_take_turn(Sender& sender) {
  if (current_sender_ == &sender) {
    current_sender_ = nullptr;
    return true;
  }
  if (waiting_senders_.empty() && used_bytes_ < limit_bytes_) return true;
  if (!sender.is_linked()) waiting_senders_.push_back(sender);
  return false;
}

Task<void> AppendWindow::run_turns() {
  while (true) {
    while (!waiting_senders_.empty() && used_bytes_ < limit_bytes_) {
      current_sender_ = &waiting_senders_.front();
      waiting_senders_.pop_front();
      current_sender_->send_appends();
      current_sender_ = nullptr;
    }
    co_await has_room_.wait();
  }
}

void AppendWindow::release_bytes(std::uint64_t size_bytes) {
  used_bytes_ -= size_bytes;
  if (!waiting_senders_.empty() && used_bytes_ < limit_bytes_) has_room_.notify_all();
}

// The limit doubles or halves in each round trip. It stays below four times the most bytes that were ever in use.
void AppendWindow::record_latency(std::uint64_t size_bytes, std::uint64_t used_bytes, Duration median_latency) {
  last_latency_ = median_latency;
  if (median_latency > 2 * target_latency_) {
    limit_bytes_ -= std::min(size_bytes / 2, limit_bytes_ - min_bytes_);
  } else if (median_latency < target_latency_ && 2 * used_bytes >= limit_bytes_) {
    limit_bytes_ += size_bytes;
  }
}

}  // namespace paldera
