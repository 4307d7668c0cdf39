#include "client/rewrite_policy.h"

#include <algorithm>

namespace paldera {
namespace {

// Short timeouts may rewrite this share of the acknowledged bytes.
constexpr double kRewriteFraction = 0.04;
// Bounds both the burst of rewrites after a quiet period, and the time for which an overload disables short timeouts.
constexpr double kMaxCreditBytes = 16 * kMiB;
constexpr double kMaxDebtBytes = 256 * kMiB;
constexpr int kTimeoutHistoryDuration = 4;  // In failure timeouts.
constexpr int kSlowServerTimeout = 3;       // In failure timeouts.

}  // namespace

// A server is a straggler only relative to the others of its segment, so uniform overload causes no rewrites. The
// timeout also grows with the rate of timeouts, which bounds rewrites under uneven overload.
Duration RewritePolicy::get_timeout(const Stragglers& stragglers, TimePoint now) const {
  const Duration relative_timeout = 3 * stragglers.median_latency;
  const ReplacementOutlook outlook = assess_replacement(view_, stragglers.server_ids);
  if (outlook == ReplacementOutlook::kNoFaster) {
    return std::max(kSlowServerTimeout * view_.get_failure_timeout(), relative_timeout);
  }
  if (outlook == ReplacementOutlook::kFaster && (credit_bytes_ >= 0 || stragglers.has_suspect)) {
    return std::max(straggler_timeout_.get_timeout(now), relative_timeout);
  }
  const auto timeout_count = std::ranges::count_if(timeout_times_, [&](TimePoint time) {
    return now - time < kTimeoutHistoryDuration * view_.get_failure_timeout();
  });
  return std::max(straggler_timeout_.get_max_timeout(), relative_timeout) *
         std::max<std::int64_t>(1, timeout_count - 2);
}

void RewritePolicy::record_acknowledgement(std::uint64_t length) {
  credit_bytes_ = std::min(credit_bytes_ + kRewriteFraction * static_cast<double>(length), kMaxCreditBytes);
}

void RewritePolicy::record_timeout(std::uint64_t length, TimePoint now) {
  credit_bytes_ = std::max(credit_bytes_ - static_cast<double>(length), -kMaxDebtBytes);
  const Duration failure_timeout = view_.get_failure_timeout();
  std::erase_if(timeout_times_,
                [&](TimePoint time) { return now - time >= kTimeoutHistoryDuration * failure_timeout; });
  if (timeout_times_.empty() || now - timeout_times_.back() >= failure_timeout / 2) timeout_times_.push_back(now);
}

}  // namespace paldera
