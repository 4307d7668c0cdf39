#pragma once

#include "metadata/state/mutation_context.h"

// Checks that a path still names the entry that the caller saw. A mismatch is kExpired.
namespace paldera::metadata {

// A caller may ask only about `request_path` and its ancestors in the dataset, which its grant lets it see.
Status validate_expected_entry(const pb::ExpectedEntry& expected, std::string_view dataset_path,
                               std::string_view request_path);
Status check_expected_entry(const KeyValueReader& store, const pb::DatasetRecord& record, pb::SiteRole role,
                            const pb::ExpectedEntry& expected);
Status check_expected_entries(const MutationContext& context, const pb::Mutation& mutation);

}  // namespace paldera::metadata
