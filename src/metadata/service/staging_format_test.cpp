#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

using StagingFormat = MetadataServiceTest;

TEST_F(StagingFormat, NoDatasetIsStagedUntilEveryServerHasFormat2) {
  pb::BeamlineSettings& beamline = *site_.map.mutable_settings()->add_beamlines();
  beamline.set_name("b");
  beamline.add_staging_prefixes("processed");
  site_.map.mutable_servers(0)->set_format_version(1);
  site_.publish_map();
  admin_.require_mutations({make_mkdir(kDataset), make_close("/b/processed/old/f")});
  EXPECT_FALSE(admin_.get_dataset("/b/processed/old").has_staging());

  std::vector<pb::Mutation> mutations(3);
  mutations[0].mutable_stage_dataset();
  pb::Mutation::OpenStagedFile& request = *mutations[1].mutable_open_staged_file();
  request.set_path("/b/p/d/f");
  request.set_draft_id(1);
  request.set_creates_file(true);
  mutations[2].mutable_make_hard_link()->set_old_path("/b/p/d/f");
  mutations[2].mutable_make_hard_link()->set_new_path("/b/p/d/g");
  for (pb::Mutation& mutation : mutations) {
    mutation.set_dataset_path(kDataset);
    EXPECT_TRUE(has_error(admin_.apply_mutation(mutation), ErrorCode::kUnsupportedVersion)) << mutation.DebugString();
  }

  site_.map.mutable_servers(0)->set_format_version(2);
  site_.publish_map();
  admin_.require_mutations(mutations);
  admin_.require_mutations({make_close("/b/processed/new/f")});
  EXPECT_TRUE(admin_.get_dataset(kDataset).has_staging());
  EXPECT_TRUE(admin_.get_dataset("/b/processed/new").has_staging());
}

}  // namespace
}  // namespace paldera::metadata
