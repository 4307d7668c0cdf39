#include "s3/cors.h"

#include <gtest/gtest.h>

namespace paldera::s3 {
namespace {

TEST(Cors, AcceptsOnlyOriginsThatABrowserCanSend) {
  for (const char* origin : {"https://viewer.example", "http://localhost:8080", "https://[::1]:8443"}) {
    EXPECT_TRUE(is_valid_origin(origin)) << origin;
  }
  for (const char* origin : {"", "*", "null", "viewer.example", "https://viewer.example/", "https://*.example",
                             "https://Viewer.example", "https://viewer.example:443"}) {
    EXPECT_FALSE(is_valid_origin(origin)) << origin;
  }
}

}  // namespace
}  // namespace paldera::s3
