#include "metadata/service/sliced_scanner.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kSliceKeyCount = 1024;

}  // namespace

Task<Status> SlicedScanner::scan_range(std::string begin, std::string end, Visitor visitor) {
  for (bool has_more = true; has_more && begin < end;) {
    has_more = false;
    std::string resume_key;
    std::size_t key_count = 0;
    session_.get_state().scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      ++key_count;
      if (!visitor(key, value)) return false;
      has_more = scanned_key_count_ + key_count >= kSliceKeyCount;
      if (has_more) resume_key = get_key_successor(key);
      return !has_more;
    });
    begin = std::move(resume_key);
    CO_RETURN_IF_ERROR(co_await count_keys(key_count));
  }
  co_return Status{};
}

Task<Status> SlicedScanner::count_keys(std::size_t key_count) {
  scanned_key_count_ += key_count;
  if (scanned_key_count_ < kSliceKeyCount) co_return Status{};
  scanned_key_count_ = 0;
  co_return co_await session_.wait_for_read_turn(call_, ReadClass::kScan);
}

}  // namespace paldera::metadata
