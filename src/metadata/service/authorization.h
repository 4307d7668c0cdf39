#pragma once

#include <optional>
#include <set>
#include <string>

#include "proto/namespace.pb.h"
#include "proto/topology.pb.h"
#include "security/principal.h"

// What a key's grants permit in the namespace (I15).
namespace paldera::metadata {

// Identifies an access key in stored records.
std::uint64_t get_key_id(const Principal& principal);

// Succeeds if a grant with `permission`, or any grant if it is unset, covers at least one entry of the dataset.
Status check_dataset_grant(const Principal& principal, const pb::SiteSettings& settings, std::string_view dataset_path,
                           std::optional<pb::Permission> permission);
// A file that cannot be replicated holds back its dataset, and with a shallow one all new datasets below it. So a grant
// on one entry of a shallow dataset gives no right to write a file there.
Status authorize_file_write(const Principal& principal, const pb::SiteSettings& settings,
                            std::string_view dataset_path);
// The mutation must be valid.
Status authorize_mutation(const Principal& principal, const pb::Mutation& mutation);
// True if a grant of any kind covers `path`, so that the key may look its entry up.
bool has_any_permission(const Principal& principal, std::string_view path);
// True if a grant of any kind covers `directory` or lies below it.
inline bool is_directory_visible(const Principal& principal, std::string_view directory) {
  return has_any_permission(principal, directory) || principal.has_grant_within(directory);
}
// The names in `directory` that lead to grants below it.
std::set<std::string> list_granted_names(const Principal& principal, std::string_view directory);
// For a key that cannot read the whole dataset: removes what it may not see, and returns false if that is everything.
bool redact_event(const Principal& principal, const pb::SiteSettings& settings, std::string_view dataset_path,
                  pb::Event& event);

}  // namespace paldera::metadata
