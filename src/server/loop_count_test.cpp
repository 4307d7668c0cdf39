#include "server/loop_count.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

TEST(LoopCount, FollowsTheShareOfTheHostsCores) {
  SiteConfig site;
  for (const char* address : {"alone:7400", "shared:7400", "shared:7406"})
    site.servers.emplace_back().address = address;
  site.peer.add_servers()->add_addresses("shared:7417");
  EXPECT_EQ(choose_io_loop_count(site, site.servers[0], 2), 0);
  EXPECT_EQ(choose_io_loop_count(site, site.servers[0], 4), 3);
  EXPECT_EQ(choose_io_loop_count(site, site.servers[0], 64), 8);
  EXPECT_EQ(choose_io_loop_count(site, site.servers[1], 8), 0);
  EXPECT_EQ(choose_io_loop_count(site, site.servers[1], 12), 3);
  site.io_loop_count = 1;
  EXPECT_EQ(choose_io_loop_count(site, site.servers[0], 64), 1);
}

}  // namespace
}  // namespace paldera
