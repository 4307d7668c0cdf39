#include <google/protobuf/unknown_field_set.h>

#include "metadata/service/mutation_validation.h"
#include "support/server_fixture.h"
#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

// Protocol Buffers parses 100 levels, and a command embeds a request more deeply than the request did.
void add_nested_groups(google::protobuf::Message& message, int depth) {
  google::protobuf::UnknownFieldSet* fields = message.GetReflection()->MutableUnknownFields(&message);
  for (int level = 0; level < depth; ++level) fields = fields->AddGroup(1000);
}

using CommittedUnknownFields = StateMachineTest;

TEST_F(CommittedUnknownFields, CommandOfEarlierLeaderIsApplied) {
  pb::Operation operation;
  pb::Mutation& mutation = *operation.mutable_apply_mutation()->mutable_mutation();
  mutation.set_dataset_path(std::string(kDatasetPath));
  mutation.mutable_make_directory()->set_path(std::string(kDatasetPath) + "/directory");
  add_nested_groups(mutation, 99);
  EXPECT_TRUE(get_operation_status(operation).is_ok());
}

TEST(UnknownFields, AreDiscardedFromMutation) {
  pb::Mutation mutation;
  mutation.set_client_id(1);
  mutation.set_dataset_path("/b/p/d");
  mutation.mutable_write_file()->set_path("/b/p/d/f");
  mutation.mutable_write_file()->set_publishes(true);
  const std::string expected_bytes = mutation.SerializeAsString();
  add_nested_groups(mutation, 99);
  add_nested_groups(*mutation.mutable_write_file(), 98);
  ASSERT_TRUE(normalize_mutation(make_test_cluster_map(8).settings(), mutation).is_ok());
  EXPECT_EQ(mutation.SerializeAsString(), expected_bytes);
}

}  // namespace
}  // namespace paldera::metadata
