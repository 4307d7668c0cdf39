#include "fuse/kernel_reply.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <array>
#include <vector>

#include "base/file_descriptor.h"

namespace paldera::mount {
namespace {

class KernelReplyTest : public testing::Test {
 protected:
  static std::array<int, 2> create_pipe() {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
    return ends;
  }

  std::array<int, 2> ends_ = create_pipe();
  FileDescriptor input_{ends_[0]};
  FileDescriptor output_{ends_[1]};
  fuse_out_header header_{.unique = 7};
  std::vector<iovec> pieces_{{&header_, sizeof header_}};
};

TEST_F(KernelReplyTest, SendsMorePiecesThanWritevAccepts) {
  char byte = 'x';
  pieces_.resize(3001, {&byte, 1});
  EXPECT_EQ(write_kernel_message(output_.get(), pieces_), sizeof header_ + 3000);
}

TEST_F(KernelReplyTest, RefusedReplyIsFollowedByAnError) {
  pieces_.push_back({&header_, SIZE_MAX});
  EXPECT_EQ(write_kernel_message(output_.get(), pieces_), -1);
  fuse_out_header received{};
  ASSERT_EQ(read(input_.get(), &received, sizeof received), sizeof received);
  EXPECT_EQ(received.unique, 7);
  EXPECT_EQ(received.error, -EIO);
}

}  // namespace
}  // namespace paldera::mount
