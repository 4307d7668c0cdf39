#include "metadata/state/missing_files.h"

#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

class ListedLossTest : public StateMachineTest {
 protected:
  ListedLossTest() : StateMachineTest(kListedLossFormatVersion - 1) {
    command_header_.set_role(pb::SITE_ROLE_PRIMARY);
    command_header_.set_map_version(command_header_.map_version() + 1);
  }

  // Unlike apply_mutation(), it does not copy the tables.
  Status submit_mutation(pb::Mutation mutation) {
    mutation.set_dataset_path(std::string(kDatasetPath));
    mutation.set_client_id(1);
    mutation.set_request_serial(++request_serial_);
    pb::Operation operation;
    *operation.mutable_apply_mutation()->mutable_mutation() = std::move(mutation);
    return get_operation_status(operation);
  }

  Status record_lost_file(std::uint64_t file_id) {
    pb::Mutation mutation;
    mutation.mutable_record_lost_file()->set_file_id(file_id);
    return submit_mutation(mutation);
  }

  std::uint64_t create_file(int index) {
    EXPECT_TRUE(is_ok(submit_mutation(make_close(fmt::format("{}/{}", kDatasetPath, index)))));
    return read_dataset().dataset().last_sequence();
  }

  std::uint64_t request_serial_ = 0;
};

TEST_F(ListedLossTest, EarlierFormatListsNoLostFile) {
  ASSERT_TRUE(is_ok(record_lost_file(create_file(0))));
  EXPECT_TRUE(read_dataset().dataset().missing_file_ids().empty());
}

TEST_F(ListedLossTest, FullListKeepsLowestIdsInOrder) {
  command_header_.set_format_version(kListedLossFormatVersion);
  std::vector<std::uint64_t> file_ids(kMaxMissingFileCount + 2);
  for (int index = 0; std::uint64_t& file_id : file_ids) file_id = create_file(index++);
  // The first file displaces a listed one, and the last one follows an unlisted one.
  for (int index = kMaxMissingFileCount; index >= 0; --index) ASSERT_TRUE(is_ok(record_lost_file(file_ids[index])));
  ASSERT_TRUE(is_ok(record_lost_file(file_ids.back())));
  const pb::DatasetRecord record = read_dataset();
  for (const std::uint64_t file_id : file_ids) ASSERT_TRUE(is_file_missing(store_, record, file_id));
  EXPECT_EQ(record.dataset().missing_file_ids_size(), kMaxMissingFileCount);
  EXPECT_EQ(record.dataset().first_unlisted_file_id(), file_ids[kMaxMissingFileCount]);
}

}  // namespace
}  // namespace paldera::metadata
