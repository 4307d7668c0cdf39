#include "bench/history_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace paldera {
namespace {

class HistoryFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "history.jsonl";
};

TEST_F(HistoryFileTest, RoundTripsEveryField) {
  const Operation saved{.kind = OperationKind::kList,
                        .site = Site::kNorth,
                        .path = "/a/b/c",
                        .begin_time = WallTime(1'800'000'000'000'000'001ns),
                        .end_time = WallTime(1'800'000'000'000'000'002ns),
                        .error = Error{ErrorCode::kFull, "flash is full"},
                        .file = {1, 2, UINT64_MAX - 1, true},
                        .is_final = true,
                        .is_redirected = true,
                        .follower_index = 3,
                        .due_time = WallTime(4ns),
                        .close_time = WallTime(10ns),
                        .progress_times = {WallTime(5ns)},
                        .entries = {{"/a/b/c/d", {6, 7, 8}}},
                        .status = StatusSample{.admission = "throttled", .backlog_bytes = 9}};
  ASSERT_TRUE(save_history({saved}, path_).is_ok());
  const Result<History> history = load_history(path_);
  ASSERT_TRUE(history.is_ok());
  ASSERT_EQ(history->size(), 1);
  const auto get_fields = [](const Operation& operation) {
    return std::tuple(operation.kind, operation.site, operation.path, operation.begin_time, operation.end_time,
                      operation.error.value().code, operation.error.value().message, operation.file, operation.is_final,
                      operation.is_redirected, operation.follower_index, operation.due_time, operation.close_time,
                      operation.progress_times, operation.entries.at(0).path, operation.entries.at(0).file,
                      operation.status.value().admission, operation.status.value().backlog_bytes);
  };
  EXPECT_EQ(get_fields(history->front()), get_fields(saved));
}

TEST_F(HistoryFileTest, RefusesLaterVersion) {
  std::ofstream(path_) << R"({"paldera_history_version": 2})";
  EXPECT_TRUE(load_history(path_).has_error(ErrorCode::kUnsupportedVersion));
}

TEST_F(HistoryFileTest, NamesMalformedLine) {
  for (const char* line : {"{", "[]", R"({"kind": "write"})",
                           R"({"kind": "write", "site": "north", "path": "a", "begin_ns": 1, "end_ns": 2})"}) {
    std::ofstream(path_) << R"({"paldera_history_version": 1})" << '\n' << line;
    const Result<History> history = load_history(path_);
    ASSERT_FALSE(history.is_ok()) << line;
    EXPECT_THAT(history.get_error().message, testing::HasSubstr("line 2"));
  }
}

}  // namespace
}  // namespace paldera
