#include <gtest/gtest-spi.h>

#include "simulation/client_fixture.h"

namespace paldera {
namespace {

class ConstructedCollisionTest : public ClientFixture {
 protected:
  void delete_data_chunks() {
    SimulatedSite& site = cluster_.get_primary();
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      ChunkStore& store = site.get_server(index).get_node()->get_chunk_store();
      for (const LocalChunk& chunk : store.list_chunks({}, SIZE_MAX)) {
        if (is_log_segment(chunk.chunk_id.segment_id)) continue;
        ASSERT_TRUE(is_ok(run_task(store.delete_chunk(chunk.chunk_id))));
      }
    }
  }

  // Records a file as lost, and returns the outcome of writing other bytes with the same checksum in every cell. The
  // difference is the eighth power of the CRC's polynomial, which every parity cell's difference is a multiple of.
  Status replace_lost_file(bool destroys_cells) {
    constexpr std::uint64_t kPolynomial = 0x42f0e1eba9ea3693;
    std::string bytes = world_.get_random().generate_bytes(10'000);
    pb::Mutation record;
    record.set_dataset_path("/b/p/d");
    record.mutable_record_lost_file()->set_file_id(
        require_value(run_task(client_->put_file("/b/p/d/f", Buffer::copy_from(bytes)))).sequence());
    if (destroys_cells) delete_data_chunks();
    EXPECT_TRUE(is_ok(run_task(client_->apply_mutation(record))));
    bytes[0] ^= 1;
    for (int bit = 0; bit < 64; ++bit) bytes[64 - bit] ^= static_cast<char>(kPolynomial >> bit & 1);
    return to_status(run_task(client_->put_file("/b/p/d/f", Buffer::copy_from(bytes))));
  }
};

TEST_F(ConstructedCollisionTest, SurvivingCellsOfALostFileAreCompared) {
  EXPECT_TRUE(has_error(replace_lost_file(false), ErrorCode::kAlreadyExists));
}

// A known issue: see journal/bug-lost-file-accepts-other-bytes.md.
TEST_F(ConstructedCollisionTest, LostFileWithoutCellsAcceptsOtherBytes) {
  const bool is_refused = !replace_lost_file(true).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

}  // namespace
}  // namespace paldera
