#include "metadata/service/sliced_scanner.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kSliceKeyCount = 1024;

}  // namespace

Task<Status> SlicedScanner::scan_range(std::string begin, std::string end, Visitor visitor) {
  for (bool has_more = true; has_more && begin < end;) {
    has_more = false;
    std::string resume_key;
    session_.get_state().scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      ++scanned_key_count_;
      if (!visitor(key, value)) return false;
      has_more = scanned_key_count_ >= kSliceKeyCount;
      if (has_more) resume_key = get_key_successor(key);
      return !has_more;
    });
    if (scanned_key_count_ < kSliceKeyCount) break;
    scanned_key_count_ = 0;
    begin = std::move(resume_key);
    co_await yield_execution();
    CO_RETURN_IF_ERROR(session_.check_active());
    if (session_.get_clock().get_time() >= deadline_) co_return Error{ErrorCode::kTimeout, "deadline exceeded"};
  }
  co_return Status{};
}

}  // namespace paldera::metadata
