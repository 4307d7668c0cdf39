#include "s3/late_requests.h"

#include <algorithm>

#include "s3/errors.h"

namespace paldera::s3 {
namespace {

constexpr Duration kSignatureTimeResolution = 1s;
constexpr Duration kTimeTolerance = kSignatureTimeResolution + 1s;
constexpr Duration kSteadyAgeTolerance = kSignatureTimeResolution + 500ms;

}  // namespace

std::int64_t estimate_send_time(const Authorization& authorization, std::int64_t arrival_unix_ns,
                                http::PeerState& peer_state) {
  const std::optional<UnixSeconds> signature_time = parse_time(authorization.timestamp, kSignatureTimeFormat);
  if (authorization.expiry_time || !signature_time) return arrival_unix_ns;
  const Duration age = Duration(arrival_unix_ns) - signature_time->time_since_epoch();
  if (!peer_state.min_request_age || std::chrono::abs(age - peer_state.steady_age) > kSteadyAgeTolerance) {
    peer_state.steady_age = age;
    peer_state.steady_since_unix_ns = arrival_unix_ns;
  } else if (Duration(arrival_unix_ns - peer_state.steady_since_unix_ns) >= kClockLagProofDuration) {
    peer_state.is_age_clock_lag = true;
  }
  const Duration known_age = peer_state.is_age_clock_lag ? peer_state.min_request_age.value_or(age) : Duration{};
  // Never negative: behind a proxy, one client with a fast clock would make the requests of all others look late.
  const Duration clock_lag = std::max(known_age - kSignatureTimeResolution, Duration{});
  peer_state.min_request_age = std::min(age, peer_state.min_request_age.value_or(age));
  return arrival_unix_ns - std::max(age - clock_lag, Duration{}).count();
}

std::int64_t advance_send_time(std::int64_t send_unix_ns, Duration interval) {
  return interval <= kTimeTolerance ? send_unix_ns + interval.count() : send_unix_ns;
}

Status check_entry_precedes_request(const pb::Entry& entry, std::int64_t send_unix_ns, std::int64_t now_unix_ns) {
  // After a step of a server's clock, the times of an entry can be in the future.
  const std::int64_t change_unix_ns =
      std::min(now_unix_ns, std::max({entry.creation_unix_ns(), entry.binding_unix_ns(), entry.change_unix_ns()}));
  const Duration delay(change_unix_ns - send_unix_ns);
  if (delay <= kTimeTolerance) return {};
  return make_error(kRequestOutdated,
                    "{} was changed {:.0f} s after this request was signed; repeat the request, and check the client's "
                    "clock if the error persists",
                    entry.path(), to_seconds(delay));
}

}  // namespace paldera::s3
