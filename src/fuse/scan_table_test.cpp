#include "fuse/scan_table.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

constexpr NodeId kDirectoryId = 2;
constexpr std::uint64_t kBlockBytes = 1000;

std::string get_name(std::size_t index) { return fmt::format("f{:04}", index); }

ScanPage make_page(std::size_t begin_index, std::size_t file_count, std::uint64_t size = 10) {
  ScanPage page{.last_key = get_name(begin_index + file_count - 1), .has_more = true};
  for (std::size_t index = begin_index; index < begin_index + file_count; ++index) {
    page.files.push_back({.name = get_name(index), .attributes = {.size = size}});
  }
  return page;
}

class ScanTableTest : public testing::Test {
 protected:
  void begin_scan(std::uint64_t size = 10) {
    table_.begin_scan(kDirectoryId, make_page(0, ScanTable::kFirstPageFileCount, size));
  }

  // Answers a request for a page at once, and records the requested files.
  void read_file(std::size_t index, std::uint64_t max_bytes = UINT64_MAX) {
    if (const auto request = table_.record_open(kDirectoryId, get_name(index))) {
      ++page_count_;
      const std::size_t begin_index = std::stoul(request->start_after.substr(1)) + 1;
      table_.complete_page(kDirectoryId, request->scan_id, make_page(begin_index, ScanTable::kPageEntryCount));
    }
    for (const ListedFile& file : table_.record_read(kDirectoryId, get_name(index), kBlockBytes, max_bytes)) {
      requested_names_.push_back(file.name);
    }
  }

  void read_files(std::size_t begin_index, std::size_t end_index) {
    for (std::size_t index = begin_index; index < end_index; ++index) read_file(index);
  }

  bool take_file(std::size_t index) { return table_.take_file(kDirectoryId, get_name(index)).has_value(); }

  ScanTable table_;
  std::size_t page_count_ = 0;
  std::vector<std::string> requested_names_;
};

TEST_F(ScanTableTest, RequestsEachFileOnceBeforeItsOpenAndStaysOneWindowAhead) {
  begin_scan();
  for (std::size_t index = 0; index < 1000; ++index) {
    EXPECT_EQ(take_file(index), index >= ScanTable::kMinRunLength);
    read_file(index);
    if (index + 1 < ScanTable::kMinRunLength) continue;
    const std::size_t end_index = ScanTable::kMinRunLength + requested_names_.size();
    ASSERT_GT(end_index, index + 1);
    ASSERT_LE(end_index, index + 1 + ScanTable::kPageEntryCount);
  }
  for (std::size_t index = ScanTable::kMinRunLength; const std::string& name : requested_names_) {
    ASSERT_EQ(name, get_name(index++));
  }
  EXPECT_LE(page_count_, 1000 / ScanTable::kPageEntryCount + 2);
}

TEST_F(ScanTableTest, LookupsAndOpensOutOfOrderRequestNothing) {
  const std::vector<std::vector<std::size_t>> orders{
      {}, {0, 2, 4, 6, 8}, {7, 6, 5, 4, 3, 2, 1, 0}, {0, 1, 50, 2, 3, 90, 4, 5}, {0, 0, 0, 1, 1, 1}};
  for (const std::vector<std::size_t>& order : orders) {
    begin_scan();
    for (const std::size_t index : order) read_file(index);
    for (std::size_t index = 0; index < 100; ++index) EXPECT_FALSE(take_file(index));
  }
  EXPECT_EQ(page_count_, 0);
  EXPECT_TRUE(requested_names_.empty());
}

TEST_F(ScanTableTest, OnlyTheFirstLookupOfTheNextFileGetsIt) {
  begin_scan();
  read_files(0, 3);
  EXPECT_FALSE(take_file(4));
  EXPECT_TRUE(take_file(3));
  EXPECT_FALSE(take_file(3));
  read_file(3);
  EXPECT_FALSE(take_file(4));  // The site has answered a lookup of it since the listing.
}

TEST_F(ScanTableTest, NoScanAnswersTheLookupThatRepeatsAnOpen) {
  begin_scan();
  read_files(0, 3);
  begin_scan();
  read_files(0, 3);
  read_file(3);
  EXPECT_FALSE(take_file(3));
}

TEST_F(ScanTableTest, RequestedBytesStayWithinTheLimit) {
  begin_scan(5 * kBlockBytes);
  for (std::size_t index = 0; index < 3; ++index) read_file(index, 2 * kBlockBytes);
  EXPECT_EQ(requested_names_, (std::vector{get_name(3), get_name(4)}));
}

TEST_F(ScanTableTest, TwoProgramsScanOneDirectoryBesideRandomOpens) {
  begin_scan();
  read_files(0, 200);
  begin_scan();
  read_files(0, 3);
  for (std::size_t index = 3; index < 100; ++index) {
    for (const std::size_t next_index : {index, index + 197}) {
      EXPECT_TRUE(take_file(next_index));
      read_file(next_index);
    }
    read_file(9000);
  }
}

TEST_F(ScanTableTest, OtherListingsReplaceEachOtherAndNoActiveScan) {
  begin_scan();
  read_files(0, 3);
  const NodeId first_id = kDirectoryId + 1;
  for (NodeId id = first_id; id < first_id + ScanTable::kMaxScanCount; ++id) table_.begin_scan(id, make_page(0, 8));
  EXPECT_TRUE(take_file(3));
  const auto starts_scan = [&](NodeId id) {
    for (const std::size_t index : {0, 1}) table_.record_open(id, get_name(index));
    return table_.record_open(id, get_name(2)).has_value();
  };
  EXPECT_FALSE(starts_scan(first_id));
  EXPECT_TRUE(starts_scan(first_id + 1));
}

TEST_F(ScanTableTest, RequestsOnePageAtATimeAndRepeatsAFailedOne) {
  begin_scan();
  read_files(0, 2);
  const auto request = table_.record_open(kDirectoryId, get_name(2)).value_or(ScanTable::PageRequest{});
  EXPECT_EQ(request.start_after, get_name(7));
  EXPECT_FALSE(table_.record_open(kDirectoryId, get_name(3)));
  table_.complete_page(kDirectoryId, request.scan_id, std::nullopt);
  EXPECT_EQ(table_.record_open(kDirectoryId, get_name(4)).value_or(ScanTable::PageRequest{}).start_after, get_name(7));
}

}  // namespace
}  // namespace paldera::mount
