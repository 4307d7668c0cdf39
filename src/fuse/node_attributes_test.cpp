#include "fuse/node_attributes.h"

#include <gtest/gtest.h>

#include <set>

#include "topology/staged_inode_numbers.h"

namespace paldera::mount {
namespace {

std::uint64_t get_reported_number(std::string_view dataset_path, std::uint64_t stored_number, std::uint64_t staged_id) {
  pb::Entry entry;
  entry.set_inode_number(stored_number);
  if (staged_id != 0) entry.mutable_staged()->set_staged_id(staged_id);
  return to_file_status(make_node_attributes(entry, dataset_path)).st_ino;
}

TEST(NodeAttributes, EqualInodeNumbersOfFormat2AreReportedAsDistinctAlsoAfterAFinish) {
  std::set<std::uint64_t> stored_numbers;
  std::set<std::uint64_t> reported_numbers;
  for (const std::string_view dataset_path : {"/b21/p1/analysis", "/i21/p1/analysis"}) {
    for (std::uint64_t staged_id = 1; staged_id <= 4000; ++staged_id) {
      const std::uint64_t stored_number = compute_staged_inode_number(dataset_path, staged_id, 2);
      const std::uint64_t reported_number = get_reported_number(dataset_path, stored_number, staged_id);
      ASSERT_EQ(get_reported_number(dataset_path, stored_number, 0), reported_number);
      stored_numbers.insert(stored_number);
      reported_numbers.insert(reported_number);
    }
  }
  EXPECT_LT(stored_numbers.size(), 8000U);
  EXPECT_EQ(reported_numbers.size(), 8000U);
}

TEST(NodeAttributes, InodeNumbersOfFormat3AreReportedAsStored) {
  for (std::uint64_t staged_id = 1; staged_id <= 4000; ++staged_id) {
    const std::uint64_t stored_number = compute_staged_inode_number("/b21/p1/analysis", staged_id, 3);
    ASSERT_EQ(get_reported_number("/b21/p1/analysis", stored_number, staged_id), stored_number);
  }
}

}  // namespace
}  // namespace paldera::mount
