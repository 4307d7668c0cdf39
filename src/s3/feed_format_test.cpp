#include "s3/feed_format.h"

#include <gtest/gtest.h>

#include "support/matchers.h"

namespace paldera::s3 {
namespace {

TEST(FeedFormat, RenameWithoutDigestKeepsTheFieldsThatAMirrorReads) {
  pb::Event event;
  event.set_sequence(7);
  event.set_type(pb::EVENT_TYPE_RENAME);
  event.set_path("/b/p/d/new");
  event.set_old_path("/b/p/d/old");
  event.set_size(1000);
  event.set_is_old_path_readable(true);
  const auto messages = require_value(FeedParser().parse_bytes(format_event_message(event, "/b/p/d", false)));
  ASSERT_EQ(messages.size(), 1U);
  EXPECT_EQ(messages[0].event.value_or(pb::Event()).SerializeAsString(), event.SerializeAsString());
}

}  // namespace
}  // namespace paldera::s3
