#include "proto/relocation.pb.h"
#include "rpc/conversions.h"
#include "simulation/client_fixture.h"
#include "support/chunk_forgery.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

const std::string kPath = "/b/p/d/f";

class RepeatedWrite : public ClientFixture {
 protected:
  // Adds P(x^8), a multiple of the CRC's polynomial P, which changes no checksum of a cell, parity included.
  static Buffer make_collision(const Buffer& data, std::size_t offset) {
    constexpr std::uint64_t kReflectedPolynomial = 0xc96c5795d7870f42;
    const Buffer other = Buffer::copy_from(data);
    other.data()[offset] ^= 1;
    for (std::size_t bit = 0; bit < 64; ++bit) other.data()[offset + 1 + bit] ^= (kReflectedPolynomial >> bit) & 1;
    EXPECT_EQ(compute_checksum(other), compute_checksum(data));
    return other;
  }

  // Inverts one byte of the chunk's cell in the row.
  void corrupt_cell(int row_index, int chunk_index) {
    const pb::Segment& segment = layout_.segments(0).segment();
    Node& node = *get_chunk_server(layout_, chunk_index).get_node();
    run_task(forge_chunk_byte(node, {SegmentId{segment.segment_id()}, static_cast<std::uint32_t>(chunk_index), 0},
                              layout_.extents(row_index).chunk_offset() + 1000));
  }

  void expect_saved_file() {
    EXPECT_TRUE(has_contents(kPath, data_));
    EXPECT_EQ(require_value(run_task(open_file(kPath)->verify_file())).damaged_cell_count, 0);
    EXPECT_EQ(open_file(kPath)->get_entry().sequence(), file_id_);
  }

  void SetUp() override { world_.run_for(10s); }

  Buffer data_ = put_random_file(kPath, 2 * kRowBytes + 5000);
  pb::Layout layout_ = get_layout(kPath);
  std::uint64_t file_id_ = 1;
};

TEST_F(RepeatedWrite, OtherBytesWithEqualChecksumsAreRefused) {
  for (const std::size_t offset : {std::size_t{0}, 2 * kRowBytes + 100}) {
    EXPECT_TRUE(
        has_error(run_task(client_->put_file(kPath, make_collision(data_, offset))), ErrorCode::kAlreadyExists));
  }
  expect_saved_file();
}

TEST_F(RepeatedWrite, CorruptionInTransitIsNotReportedAsOtherBytes) {
  pb::ConfirmFileRange::Request request;
  request.set_path(kPath);
  request.set_file_id(1);
  request.set_payload_checksum(compute_checksum(data_));
  const Buffer corrupted = Buffer::copy_from(data_);
  corrupted.data()[7] ^= 1;
  Node& node = *get_chunk_server(layout_, 0).get_node();
  const CallOptions options{.deadline = node.get_runtime().clock.get_deadline(10s), .payload = {corrupted}};
  EXPECT_TRUE(has_error(
      run_task(node.get_rpc_client().call_with_payload<pb::ConfirmFileRange>(node.get_server_id(), request, options)),
      ErrorCode::kUnavailable));
}

TEST_F(RepeatedWrite, NeverChangesRowsThatAreDecodableAlthoughTooManyChunksAreDamaged) {
  for (int chunk_index = 0; chunk_index < 4; ++chunk_index) corrupt_cell(chunk_index % 2, chunk_index);
  for (int chunk_index = 0; chunk_index < 4; ++chunk_index) {
    const ChunkId chunk_id{SegmentId{layout_.extents(0).segment_id()}, static_cast<std::uint32_t>(chunk_index), 0};
    ASSERT_TRUE(is_ok(
        run_task(get_chunk_server(layout_, chunk_index).get_node()->get_chunk_store().mark_chunk_damaged(chunk_id))));
  }
  for (const Deadline deadline = get_time() + 1min;
       require_value(run_task(open_file(kPath)->get_health())).margin >= 0;) {
    ASSERT_LT(get_time(), deadline);
    world_.run_for(1ms);
  }
  EXPECT_TRUE(has_error(run_task(client_->put_file(kPath, make_collision(data_, 0))), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_contents(kPath, data_));
}

TEST_F(RepeatedWrite, RestoresUndetectedCorruptionWithOnlyTheWriteGrant) {
  pb::CreateKey::Request request;
  pb::Grant& grant = *request.mutable_key()->add_grants();
  grant.set_permission(pb::PERMISSION_WRITE);
  grant.set_path_prefix("/b");
  const auto created = require_value(run_task(client_->call_site<pb::CreateKey>(request)));
  world_.run_for(2s);
  const ClientOptions options = cluster_.get_primary().make_client_options(created.key().access_key());
  const std::unique_ptr<Client> writer = require_value(connect_client(options));
  // Without a read grant, only the key that stored a file may compare it.
  EXPECT_TRUE(has_error(run_task(writer->put_file(kPath, data_)), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(is_ok(run_task(client_->delete_file(kPath))));
  file_id_ = require_value(run_task(writer->put_file(kPath, data_))).sequence();
  world_.run_for(10s);
  layout_ = get_layout(kPath);
  for (int chunk_index = 0; chunk_index < 4; ++chunk_index) corrupt_cell(1, chunk_index);
  // The two parity cells that remain of the lost row still expose other bytes.
  EXPECT_TRUE(
      has_error(run_task(writer->put_file(kPath, make_collision(data_, kRowBytes))), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(is_ok(run_task(writer->put_file(kPath, data_))));
  EXPECT_TRUE(has_contents(kPath, data_));
  ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_primary(),
                                       [](const auto& status) { return status.degraded_segment_count() == 0; }));
  expect_saved_file();
}

TEST_F(RepeatedWrite, IsAcknowledgedOnlyWithEveryCellDurable) {
  get_chunk_server(layout_, 1).kill_process();
  EXPECT_TRUE(is_ok(run_task(client_->put_file(kPath, data_))));
  expect_saved_file();
}

TEST_F(RepeatedWrite, FailsWhileTheStoredCopyIsUnavailable) {
  // Only the two parity cells of the first row remain readable, although its other cells exist.
  for (int chunk_index = 0; chunk_index < 2; ++chunk_index) corrupt_cell(0, chunk_index);
  for (int chunk_index = 2; chunk_index < 4; ++chunk_index) get_chunk_server(layout_, chunk_index).kill_process();
  EXPECT_TRUE(has_error(run_task(client_->put_file(kPath, data_)), ErrorCode::kUnavailable));
  for (int chunk_index = 2; chunk_index < 4; ++chunk_index) get_chunk_server(layout_, chunk_index).start_process();
  EXPECT_TRUE(is_ok(run_task(client_->put_file(kPath, data_))));
  EXPECT_TRUE(has_contents(kPath, data_));
}

TEST_F(RepeatedWrite, SucceedsInAFinishedDataset) {
  ASSERT_TRUE(is_ok(run_task(client_->finish_dataset("/b/p/d", false))));
  EXPECT_TRUE(is_ok(run_task(client_->put_file(kPath, data_))));
  expect_saved_file();
}

TEST_F(RepeatedWrite, HolesEqualZeros) {
  const std::string path = "/b/p/d/sparse";
  const std::unique_ptr<FileWriter> writer = create_file(path);
  ASSERT_TRUE(is_ok(run_task(writer->write_data(12 * kRowBytes, Buffer::copy_from("tail")))));
  ASSERT_TRUE(is_ok(run_task(writer->truncate_file(14 * kRowBytes))));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  const Buffer data = concatenate_buffers(require_value(run_task(open_file(path)->read_range(0, kMaxFileBytes))));
  EXPECT_TRUE(is_ok(run_task(client_->put_file(path, data))));
  for (const std::size_t offset : {std::size_t{5}, 13 * kRowBytes}) {
    EXPECT_TRUE(has_error(run_task(client_->put_file(path, make_collision(data, offset))), ErrorCode::kAlreadyExists));
  }
}

}  // namespace
}  // namespace paldera
