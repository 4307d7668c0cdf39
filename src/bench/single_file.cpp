#include "bench/single_file.h"

#include <ctime>

#include "bench/payload.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// The file repeats this much data: more than the processor's caches hold, and no multiple of a row.
constexpr std::uint64_t kMinPeriodBytes = 509 * kMiB;

Duration get_process_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Task<Result<TransferCost>> measure_transfer(Clock& clock, Task<Status> transfer) {
  const TimePoint start_time = clock.get_time();
  const Duration start_cpu_time = get_process_cpu_time();
  CO_RETURN_IF_ERROR(co_await transfer);
  co_return TransferCost{clock.get_time() - start_time, get_process_cpu_time() - start_cpu_time};
}

Task<Status> write_file(Client& client, SingleFileOptions options, Buffer period) {
  CO_ASSIGN_OR_RETURN(const auto writer, co_await client.create_file(options.path, {}));
  for (std::uint64_t offset = 0; offset < options.file_size; offset += options.write_size) {
    const std::uint64_t size = std::min(options.write_size, options.file_size - offset);
    CO_RETURN_IF_ERROR(co_await writer->append_data(period.get_slice(offset % period.size(), size)));
  }
  co_return to_status(co_await writer->close_file());
}

// Compares nothing if `period` is empty.
Task<Status> read_file(Client& client, SingleFileOptions options, Buffer period) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.open_file(options.path, RedirectPolicy::kRefuse));
  std::uint64_t offset = 0;
  CO_RETURN_IF_ERROR(co_await reader->stream_range(0, kMaxFileBytes, [&](Buffer buffer) -> Task<Status> {
    for (std::string_view bytes = buffer.as_string_view(); !period.empty() && !bytes.empty();) {
      const std::uint64_t position = offset + buffer.size() - bytes.size();
      const std::string_view expected = period.as_string_view().substr(position % period.size(), bytes.size());
      if (!bytes.starts_with(expected)) {
        co_return make_error(ErrorCode::kDataLoss, "{} differs after offset {}", options.path, position);
      }
      bytes.remove_prefix(expected.size());
    }
    offset += buffer.size();
    co_return Status{};
  }));
  if (offset == options.file_size) co_return Status{};
  co_return make_error(ErrorCode::kDataLoss, "{} has {} bytes; expected {}", options.path, offset, options.file_size);
}

}  // namespace

Task<Result<SingleFileResult>> measure_single_file(Client& client, SingleFileOptions options) {
  if (options.write_size == 0 || options.write_size > kGiB) {
    co_return make_error(ErrorCode::kInvalidArgument, "write_size={}; expected 1 B to 1 GiB", options.write_size);
  }
  const std::uint64_t period_size = round_up(std::min(options.file_size, kMinPeriodBytes), options.write_size);
  const Buffer period = Payload(options.path).generate_range(0, period_size);
  Clock& clock = client.get_runtime().clock;
  SingleFileResult result;
  CO_ASSIGN_OR_RETURN(result.write, co_await measure_transfer(clock, write_file(client, options, period)));
  CO_ASSIGN_OR_RETURN(result.read, co_await measure_transfer(clock, read_file(client, options, {})));
  CO_RETURN_IF_ERROR(co_await read_file(client, options, period));
  co_return result;
}

}  // namespace paldera
