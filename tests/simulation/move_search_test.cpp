#include <gtest/gtest-spi.h>

#include "metadata/service/unreplicated_copies.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

// North publishes a deletion only after this search, so its cost must not depend on the number of other files.
class MoveSearchTest : public ReplicationFixture {
 protected:
  static constexpr std::uint64_t kFileCount = 2000;  // Their keys exceed the cache of a SimulatedStore.

  std::uint64_t count_scanned_keys() {
    SimulatedSite& site = cluster_.get_primary();
    std::uint64_t key_count = 0;
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      key_count += site.get_server(index).get_host().get_store().get_scanned_key_count();
    }
    return key_count;
  }

  // Writes kFileCount unreplicated files, and returns the number of keys that the search for the last one scans.
  std::uint64_t measure_search() {
    cluster_.set_wan_cut(true);
    pb::Entry target;
    for (std::uint64_t index = 0; index < kFileCount; ++index) target = put_file(fmt::format("/a/p/many/{}", index), 8);
    world_.run_for(10s);  // The changes reach the stores.
    pb::DeletedFile source;
    *source.mutable_entry() = target;
    source.mutable_entry()->set_path("/a/p/other/source");
    source.set_deletion_unix_ns(target.creation_unix_ns());
    const std::uint64_t initial_key_count = count_scanned_keys();
    auto targets = require_value(run_task(
        metadata::search_site_for_copies(primary_->get_view(), primary_->get_router(), {source}, "", get_deadline())));
    EXPECT_EQ(targets[0].path(), target.path());
    return count_scanned_keys() - initial_key_count;
  }
};

TEST_F(MoveSearchTest, SearchDoesNotScanOtherStagedFiles) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/a/p/many"))));
  EXPECT_LT(measure_search(), kFileCount / 2);
}

// A known issue: see journal/bug-move-search-delays-deletions.md.
TEST_F(MoveSearchTest, SearchScansWholeBacklog) {
  const std::uint64_t scanned_key_count = measure_search();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(scanned_key_count, kFileCount / 2), "scanned_key_count");
}

}  // namespace
}  // namespace paldera
