#include "repair/source_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "proto/chunkstore.pb.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

using testing::ElementsAre;

// Chunk i of a 3+3 segment is on server i+1, which answers as `behaviors_[i]` says.
class SourceReading : public testing::Test {
 protected:
  enum class Behavior { kCorrect, kIoError, kCorruptPayload, kSlow };

  SourceReading() {
    for (std::uint32_t id = 1; id <= 6; ++id) {
      segment_.add_chunks()->set_server_id(id);
      servers_.push_back(std::make_unique<ServerFixture>(world_, etcd_, make_test_cluster_map(6), ServerId{id}));
      servers_.back()->get_rpc_server().register_method<pb::ReadChunk>(
          Access::kServer,
          [this](CallContext& call, const pb::ReadChunk::Request& request) { return serve_read(call, request); });
    }
    ServerFixture& server = *servers_.back();
    reader_ = std::make_unique<SourceReader>(server.get_runtime(), server.get_view(), server.get_rpc_client(), segment_,
                                             SourceReader::Options{{0, 1, 2, 3, 4}, 1, kNoDeadline}, failed_indexes_);
  }

  Task<Result<pb::ReadChunk::Response>> serve_read(CallContext& call, pb::ReadChunk::Request request) {
    const Behavior behavior = behaviors_.at(request.chunk_id().index());
    ++read_count_;
    if (behavior == Behavior::kIoError) co_return Error{ErrorCode::kIoError, "injected"};
    if (behavior == Behavior::kSlow) co_await world_.get_clock().sleep_for(1min);
    pb::ReadChunk::Response response;
    response.set_checksum(compute_checksum(as_byte_span("cell")));
    call.response_payload = {Buffer::copy_from(behavior == Behavior::kCorruptPayload ? "celL" : "cell")};
    co_return response;
  }

  std::vector<std::size_t> read_present_indexes(Duration timeout = 1s) {
    const BufferList cells = require_value(world_.run_task(reader_->read_cells(0, 4), timeout));
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < cells.size(); ++index) {
      if (!cells[index].empty()) indexes.push_back(index);
    }
    return indexes;
  }

  SimulatedWorld world_;
  SimulatedEtcd etcd_;
  std::array<Behavior, 6> behaviors_{};
  int read_count_ = 0;
  pb::Segment segment_;
  std::set<std::uint32_t> failed_indexes_;
  std::vector<std::unique_ptr<ServerFixture>> servers_;
  std::unique_ptr<SourceReader> reader_;
};

TEST_F(SourceReading, ReplacesFailedAndCorruptSources) {
  behaviors_[0] = Behavior::kIoError;
  behaviors_[2] = Behavior::kCorruptPayload;
  EXPECT_THAT(read_present_indexes(), ElementsAre(1, 3, 4));
  EXPECT_THAT(failed_indexes_, ElementsAre(0, 2));
}

TEST_F(SourceReading, FailsWithTheCauseIfFewerThanKSourcesWork) {
  behaviors_[0] = behaviors_[1] = behaviors_[4] = Behavior::kIoError;
  EXPECT_TRUE(has_error(world_.run_task(reader_->read_cells(0, 4)), ErrorCode::kIoError));
}

TEST_F(SourceReading, AvoidsASlowSourceAfterOneSlice) {
  behaviors_[1] = Behavior::kSlow;
  EXPECT_THAT(read_present_indexes(3s), ElementsAre(0, 2, 3));
  EXPECT_THAT(read_present_indexes(), ElementsAre(0, 2, 3));
  EXPECT_EQ(read_count_, 7);
}

TEST_F(SourceReading, AddsNoReadsWhenAllSourcesAreSlow) {
  behaviors_.fill(Behavior::kSlow);
  EXPECT_THAT(read_present_indexes(2min), ElementsAre(0, 1, 2));
  EXPECT_EQ(read_count_, 3);
}

}  // namespace
}  // namespace paldera
