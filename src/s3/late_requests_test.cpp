#include "s3/late_requests.h"

#include <gtest/gtest.h>

#include "s3/errors.h"

namespace paldera::s3 {
namespace {

constexpr UnixSeconds kStartTime(1'800'000'000s);

std::int64_t get_unix_ns(Duration offset) { return (kStartTime.time_since_epoch() + offset).count(); }

Authorization make_authorization(std::chrono::seconds offset) {
  return {.timestamp = format_time(kStartTime + offset, kSignatureTimeFormat)};
}

// All times are offsets from kStartTime.
bool is_refused(const Authorization& authorization, Duration change_time, Duration arrival_time,
                http::PeerState& peer_state) {
  pb::Entry entry;
  entry.set_creation_unix_ns(get_unix_ns(change_time));
  const std::int64_t send_unix_ns = estimate_send_time(authorization, get_unix_ns(arrival_time), peer_state);
  return check_entry_precedes_request(entry, send_unix_ns, get_unix_ns(arrival_time)).has_error(kRequestOutdated);
}

TEST(LateRequests, RefusesOnlyAnEntryThatChangedAfterTheSignature) {
  for (const Duration change_time : {-5s, 2s, 3s}) {
    http::PeerState peer_state;
    EXPECT_EQ(is_refused(make_authorization(0s), change_time, 60s, peer_state), change_time == 3s);
  }
}

TEST(LateRequests, AcceptsTheRepetitionOfAClientWhoseClockLags) {
  http::PeerState peer_state;
  EXPECT_TRUE(is_refused(make_authorization(-600s), 0s, 100ms, peer_state));
  EXPECT_FALSE(is_refused(make_authorization(-597s), 0s, 3200ms, peer_state));
  EXPECT_TRUE(is_refused(make_authorization(-596s), 30s, 60s, peer_state));
}

TEST(LateRequests, RequestsThatWereHeldBackDoNotVouchForEachOther) {
  for (const Duration arrival_interval : {Duration(1ms), kClockLagProofDuration}) {
    http::PeerState peer_state;
    for (int index = 0; index < 5; ++index) {
      EXPECT_TRUE(is_refused(make_authorization(index * 1s), 30s, 60s + index * arrival_interval, peer_state));
    }
  }
}

TEST(LateRequests, FastClockDoesNotMakeOtherRequestsOfTheConnectionLate) {
  http::PeerState peer_state;
  EXPECT_FALSE(is_refused(make_authorization(600s), 0s, 0s, peer_state));
  EXPECT_FALSE(is_refused(make_authorization(1s), 1s, 1s, peer_state));
}

TEST(LateRequests, AcceptsPromptRequestForAnEntryWithAFutureTime) {
  http::PeerState peer_state;
  EXPECT_FALSE(is_refused(make_authorization(0s), 24h, 1s, peer_state));
}

TEST(LateRequests, SendTimeFollowsASteadyBodyButNotAPause) {
  EXPECT_EQ(advance_send_time(get_unix_ns(0s), 2s), get_unix_ns(2s));
  EXPECT_EQ(advance_send_time(get_unix_ns(0s), 3s), get_unix_ns(0s));
}

TEST(LateRequests, IgnoresTheAgeOfAPresignedUrl) {
  Authorization authorization = make_authorization(-3600s);
  authorization.expiry_time = kStartTime + 1h;
  http::PeerState peer_state;
  EXPECT_FALSE(is_refused(authorization, 0s, 1s, peer_state));
  EXPECT_FALSE(peer_state.min_request_age);
}

}  // namespace
}  // namespace paldera::s3
