// A close whose earlier rows are unreadable only while some servers are down.
#include "simulation/repair_fixture.h"

namespace paldera {
namespace {

class ReturningServerTest : public RepairFixture {
 protected:
  // Leaves one chunk of the draft damaged, and three on servers that are down.
  void SetUp() override {
    start_cluster({.server_count = 12});
    const std::string& bytes = files_["/b/p/d/f"] = get_world().get_random().generate_bytes(100'000);
    writer_ = require_value(get_world().run_task(client_->create_file("/b/p/d/f", {})));
    ASSERT_TRUE(is_ok(get_world().run_task(writer_->append_data(Buffer::copy_from(bytes)))));
    ASSERT_TRUE(is_ok(get_world().run_task(writer_->save_draft(pb::DRAFT_KIND_UPLOAD))));
    get_world().run_for(10s);
    std::vector<std::size_t> holder_indexes;
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
      if (!list_data_chunks(index).empty()) holder_indexes.push_back(index);
    }
    for (int count = 0; count < kParityCount; ++count) get_server(holder_indexes.at(count)).kill_process();
    SimulatedServer& server = get_server(holder_indexes.at(kParityCount));
    for (SimulatedMedium* medium :
         {&server.get_flash(0), &server.get_flash(1), &server.get_disk(0), &server.get_disk(1)}) {
      medium->is_dead = true;
    }
    ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.failed_device_count() >= 4; }));
    get_world().run_for(5s);  // The server has reported its missing chunk.
  }

  std::unique_ptr<FileWriter> writer_;
};

TEST_F(ReturningServerTest, CloseWaitsForServersThatRestart) {
  TaskGroup restart;
  restart.spawn_task([this]() -> Task<void> {
    co_await get_world().get_clock().sleep_for(5s);
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) get_server(index).start_process();
  });
  EXPECT_TRUE(is_ok(get_world().run_task(writer_->close_file())));
}

TEST_F(ReturningServerTest, CloseFailsIfTheyStayDown) {
  EXPECT_TRUE(has_error(get_world().run_task(writer_->close_file()), ErrorCode::kDataLoss));
}

}  // namespace
}  // namespace paldera
