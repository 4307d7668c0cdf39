#include "cli/transfer_pool.h"

#include <unistd.h>

#include <algorithm>

namespace paldera {
namespace {

// Up to 512 small files or 8 large ones at a time.
constexpr std::uint64_t kBudgetBytes = 256 * kMiB;
constexpr std::uint64_t kMinCostBytes = 512 * kKiB;
constexpr std::uint64_t kMaxCostBytes = 32 * kMiB;
constexpr Duration kProgressInterval = 500ms;

}  // namespace

TransferPool::TransferPool(Session& session) : session_(session), budget_(kBudgetBytes) {
  if (isatty(STDERR_FILENO) != 0) progress_task_.spawn_task(update_progress());
}

Task<Semaphore::Permit> TransferPool::acquire_budget(std::uint64_t size) {
  co_return co_await budget_.acquire_permit(std::clamp(size, kMinCostBytes, kMaxCostBytes));
}

Task<void> TransferPool::start_transfer(std::uint64_t size, Task<Status> transfer) {
  Semaphore::Permit permit = co_await acquire_budget(size);
  transfers_.spawn_task(run_transfer(std::move(transfer), std::move(permit)));
}

JsonObject TransferPool::get_summary() const {
  return JsonObject()
      .add_number("file_count", file_count_)
      .add_number("skipped_file_count", skipped_file_count_)
      .add_number("byte_count", byte_count_);
}

Task<void> TransferPool::run_transfer(Task<Status> transfer, Semaphore::Permit /*permit*/) {
  const Status status = co_await transfer;
  if (!status.is_ok()) ++error_count_;
  session_.report_status(status);
}

Task<void> TransferPool::update_progress() {
  while (true) {
    const std::uint64_t previous_byte_count = byte_count_;
    co_await session_.get_clock().sleep_for(kProgressInterval);
    const double rate = static_cast<double>(byte_count_ - previous_byte_count) / to_seconds(kProgressInterval);
    session_.show_progress(fmt::format("{} files, {} skipped, {}, {}/s", file_count_, skipped_file_count_,
                                       format_size(byte_count_), format_size(static_cast<std::uint64_t>(rate))));
  }
}

Status add_path_context(Status status, std::string_view path) {
  if (status.is_ok() || status.get_error().message.find(path) != std::string::npos) return status;
  return add_context(status.get_error(), path);
}

}  // namespace paldera
