#include "support/state_machine_fixture.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

using CommandDepths = StateMachineTest;

// The replica's own map has the default depth, with which the dataset is not shallow.
TEST_F(CommandDepths, DecideTheOutcomeInsteadOfTheReplicasMap) {
  const auto rename_directory = [&](const std::string& name) {
    pb::Mutation mutation;
    mutation.mutable_make_directory()->set_path(std::string(kDatasetPath) + "/" + name);
    EXPECT_TRUE(apply_mutation(mutation).is_ok());
    mutation.mutable_rename()->set_old_path(std::string(kDatasetPath) + "/" + name);
    mutation.mutable_rename()->set_new_path(std::string(kDatasetPath) + "/renamed_" + name);
    return apply_mutation(mutation);
  };
  EXPECT_TRUE(rename_directory("first").is_ok());

  pb::BeamlineSettings& beamline = *command_header_.add_beamline_depths();
  beamline.set_name(std::string(get_beamline_name(kDatasetPath)));
  beamline.set_dataset_depth(4);
  EXPECT_FALSE(rename_directory("second").is_ok());
}

}  // namespace
}  // namespace paldera::metadata
