#include "metadata/service/unknown_fields.h"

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

// Visits `message` and then every message that it can contain, one path of fields at a time.
void visit_nested_messages(google::protobuf::Message& message,
                           const std::function<void(google::protobuf::Message&)>& visitor) {
  visitor(message);
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* const field = message.GetDescriptor()->field(index);
    if (field->message_type() == nullptr) continue;
    if (field->is_repeated()) reflection.AddMessage(&message, field);
    visit_nested_messages(
        field->is_repeated() ? *reflection.AddMessage(&message, field) : *reflection.MutableMessage(&message, field),
        visitor);
    reflection.ClearField(&message, field);
  }
}

TEST(UnknownFields, AreDiscardedFromEveryNestedMessage) {
  pb::Mutation mutation;
  int message_count = 0;
  visit_nested_messages(mutation, [&](google::protobuf::Message& message) {
    const std::string expected_bytes = mutation.SerializeAsString();
    add_nested_groups(message, 1);
    discard_unknown_fields(mutation);
    EXPECT_EQ(mutation.SerializeAsString(), expected_bytes) << message.GetTypeName();
    ++message_count;
  });
  EXPECT_GT(message_count, 30);
}

}  // namespace
}  // namespace paldera::metadata
