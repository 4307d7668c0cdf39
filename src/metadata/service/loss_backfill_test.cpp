#include "metadata/state/missing_files.h"
#include "proto/loss_backfill.pb.h"
#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

class LossBackfillTest : public MetadataServiceTest {
 protected:
  LossBackfillTest() {
    set_format_version(kListedLossFormatVersion - 1);
    site_.set_role(pb::SITE_ROLE_PRIMARY);
  }

  void set_format_version(std::uint32_t format_version) {
    site_.map.mutable_servers(0)->set_format_version(format_version);
    site_.publish_map();
  }

  std::uint64_t create_file(const std::string& path) {
    return require_value(admin_.apply_mutation(make_close(path))).entry().sequence();
  }

  std::uint64_t create_lost_file(const std::string& dataset_path, std::size_t index) {
    pb::Mutation mutation;
    mutation.set_dataset_path(dataset_path);
    mutation.mutable_record_lost_file()->set_file_id(create_file(fmt::format("{}/{}", dataset_path, index)));
    admin_.require_mutations({mutation});
    return mutation.record_lost_file().file_id();
  }

  bool run_step(const std::string& dataset_path) {
    return require_value(server_.call_method<pb::BackfillLostFiles>(dataset_path)).is_complete();
  }
};

TEST_F(LossBackfillTest, ListsOnlyLostFilesOfEveryDataset) {
  std::map<std::string, std::uint64_t> lost_file_ids;
  for (int index = 0; index < 12; ++index) {
    const std::string dataset_path = fmt::format("{}{}", kDataset, index);
    create_file(dataset_path + "/intact");
    lost_file_ids[dataset_path] = create_lost_file(dataset_path, 0);
  }
  set_format_version(kListedLossFormatVersion);
  for (const auto& [dataset_path, file_id] : lost_file_ids) {
    ASSERT_TRUE(run_step(dataset_path));
    EXPECT_THAT(admin_.get_dataset(dataset_path).missing_file_ids(), testing::ElementsAre(file_id));
  }
}

TEST_F(LossBackfillTest, ResumesAfterFullStep) {
  std::vector<std::uint64_t> file_ids(kMaxStepItemCount + 1);
  for (std::size_t index = 0; std::uint64_t& file_id : file_ids) file_id = create_lost_file(kDataset, index++);
  set_format_version(kListedLossFormatVersion);
  ASSERT_FALSE(run_step(kDataset));
  ASSERT_TRUE(run_step(kDataset));
  EXPECT_THAT(admin_.get_dataset(kDataset).missing_file_ids(), testing::ElementsAreArray(file_ids));
}

TEST_F(LossBackfillTest, IsRefusedInEarlierFormat) {
  create_lost_file(kDataset, 0);
  EXPECT_FALSE(server_.call_method<pb::BackfillLostFiles>(kDataset).is_ok());
  EXPECT_THAT(admin_.get_dataset(kDataset).missing_file_ids(), testing::IsEmpty());
}

}  // namespace
}  // namespace paldera::metadata
