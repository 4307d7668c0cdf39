#include "security/audit_log.h"

#include <gmock/gmock.h>

#include <fstream>
#include <map>

#include "io/event_loop.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

using testing::ElementsAre;
using testing::Pair;

class AuditLogTest : public testing::Test {
 protected:
  void append_records(std::string_view characters) {
    for (const char character : characters) loop_->run_task(audit_log_.append_lines({character, '\n'}));
  }

  std::map<std::string, std::string> read_files() const {
    std::map<std::string, std::string> files;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      if (entry.is_regular_file()) std::getline(std::ifstream(entry.path()), files[entry.path().filename()], '\0');
    }
    return files;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  FileAuditLog audit_log_{*loop_, directory_.get_path() / "audit", {.max_file_bytes = 4, .rotated_file_count = 2}};
};

TEST_F(AuditLogTest, KeepsTheNewestRecordsWithinItsLimits) {
  append_records("abc");
  EXPECT_THAT(read_files(), ElementsAre(Pair("audit", "c\n"), Pair("audit.1", "a\nb\n")));
  append_records("defg");
  EXPECT_THAT(read_files(), ElementsAre(Pair("audit", "g\n"), Pair("audit.1", "e\nf\n"), Pair("audit.2", "c\nd\n")));
}

TEST_F(AuditLogTest, RecordsOfOneKeyDisplaceNeitherThoseOfOthersNorItsOwnSuccesses) {
  const std::string other_record = "{\"access_key\":\"other\",\"succeeded\":false}\n";
  const std::string success_record = "{\"access_key\":\"busy\",\"succeeded\":true}\n";
  std::string failure_records;
  for (int index = 0; index < 10; ++index) failure_records += "{\"access_key\":\"busy\",\"succeeded\":false}\n";
  loop_->run_task(audit_log_.append_lines(other_record + success_record + failure_records));
  for (int index = 0; index < 10; ++index) loop_->run_task(audit_log_.append_lines(failure_records));
  EXPECT_EQ(read_files().size(), 3U);
  EXPECT_EQ(read_files().at("audit.2"), failure_records + success_record + other_record);
}

TEST_F(AuditLogTest, FailedRotationLosesNoRecord) {
  std::filesystem::create_directory(directory_.get_path() / "audit.2");
  append_records("abcdef");
  EXPECT_THAT(read_files(), ElementsAre(Pair("audit", "c\nd\ne\nf\n"), Pair("audit.1", "a\nb\n")));
}

}  // namespace
}  // namespace paldera
