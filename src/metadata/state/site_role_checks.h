#pragma once

#include "metadata/state/mutation_context.h"

// Which changes a site accepts in each of its roles. A refusal is kReadOnlySite.
namespace paldera::metadata {

// Without a peer, a site has the only history.
inline bool enforces_history_marks(pb::SiteRole role) { return is_primary_site(role) || role == pb::SITE_ROLE_REPLICA; }
inline bool is_diverged(pb::SiteRole role, const pb::DatasetRecord* dataset) {
  return dataset != nullptr && dataset->dataset().is_diverged() && enforces_history_marks(role);
}
Error make_diverged_dataset_error(ErrorCode code, std::string_view dataset_path);

// Checks that the site stores new bytes in the dataset for this caller. `dataset` is null if it has no record.
Status check_site_accepts_data(pb::SiteRole role, const pb::DatasetRecord* dataset, bool is_server);
Status check_site_role(const MutationContext& context, const pb::Mutation& mutation);

}  // namespace paldera::metadata
