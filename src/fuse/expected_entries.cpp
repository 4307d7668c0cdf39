#include "fuse/expected_entries.h"

#include "topology/datasets.h"
#include "topology/entry_identity.h"

namespace paldera::mount {
namespace {

Task<Status> check_expected_entry(Client& client, pb::ExpectedEntry expected) {
  const Result<pb::Entry> entry = co_await client.look_up_local_entry(expected.path());
  if (!entry.is_ok() && !is_stale_path(to_status(entry))) co_return entry.get_error();
  if (expected.has_identity() ? entry.is_ok() && has_identity(*entry, expected.identity()) : !entry.is_ok()) {
    co_return Status{};
  }
  co_return make_error(ErrorCode::kExpired, "another client has changed the name {}", expected.path());
}

// What a site of format 3 does atomically with the mutation.
Task<Status> prepare_mutation_before_format_3(Client& client, const pb::Mutation& mutation, std::string path) {
  for (const pb::ExpectedEntry& expected : mutation.expected_entries()) {
    CO_RETURN_IF_ERROR(co_await check_expected_entry(client, expected));
  }
  const pb::Attributes& change =
      mutation.has_rename() ? mutation.rename().attributes() : mutation.make_hard_link().attributes();
  if (change.ByteSizeLong() == 0) co_return Status{};
  co_return to_status(co_await client.set_attributes(std::move(path), change));
}

}  // namespace

pb::ExpectedEntry expect_entry(std::string path, const NodeAttributes& attributes) {
  return make_expected_entry(std::move(path), make_file_entry(attributes, {}));
}

pb::ExpectedEntry expect_free_name(std::string path) {
  pb::ExpectedEntry expected;
  expected.set_path(std::move(path));
  return expected;
}

std::optional<pb::ExpectedEntry> expect_directory(const NodeState& directory) {
  if (directory.id == kRootNodeId) return std::nullopt;
  return expect_entry(directory.path, directory.attributes);
}

bool is_stale_path(const Status& status) {
  return status.has_error(ErrorCode::kExpired) || status.has_error(ErrorCode::kNotFound) ||
         status.has_error(ErrorCode::kNotDirectory);
}

bool checks_expected_entries(const Client& client) { return client.get_view().get_format_version() >= 3; }

Task<Status> check_directory(Client& client, NodeState directory) {
  const std::optional<pb::ExpectedEntry> expected = expect_directory(directory);
  if (!expected) co_return Status{};
  co_return co_await check_expected_entry(client, *expected);
}

Task<Result<pb::Entry>> apply_expecting(Client& client, pb::Mutation mutation, std::string path,
                                        ExpectedEntries expected_entries) {
  const std::string dataset_path(mutation.has_remove_directory() ? get_directory_dataset(client.get_settings(), path)
                                                                 : get_entry_dataset(client.get_settings(), path));
  for (pb::ExpectedEntry& expected : expected_entries) {
    if (expected.path() == "/") continue;
    if (expected.path() != dataset_path && get_entry_dataset(client.get_settings(), expected.path()) != dataset_path) {
      continue;
    }
    *mutation.add_expected_entries() = std::move(expected);
  }
  if (!checks_expected_entries(client)) {
    CO_RETURN_IF_ERROR(co_await prepare_mutation_before_format_3(client, mutation, std::move(path)));
    mutation.clear_expected_entries();
  }
  CO_ASSIGN_OR_RETURN(pb::MutationResult result, co_await client.apply_mutation(std::move(mutation)));
  co_return std::move(*result.mutable_entry());
}

}  // namespace paldera::mount
