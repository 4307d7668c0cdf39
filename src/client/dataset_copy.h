#pragma once

#include "client/client.h"
#include "proto/site_loss.pb.h"

// Whether a site has the whole of a dataset.
namespace paldera {

// A dataset that is made again keeps the state "removed" until its next event. This opens it if `entry`, from its
// parent, is newer.
void adopt_newer_entry(const Client& client, const pb::Entry& entry, pb::Dataset& dataset);
// The dataset at the client's own site. If the site has only the entry in its parent, it is open, and replicated if
// that entry is. kNotFound if the site has neither an entry nor a record.
Task<Result<pb::Dataset>> read_local_dataset(Client& client, std::string dataset_path);
// At a fenced site: the state of a dataset whose history a rejoin has discarded, if the key still reads that history.
Task<Result<std::optional<pb::DatasetState>>> read_discarded_state(Client& client, std::string dataset_path);
// As read_local_dataset(), but the nearest ancestor if this site lacks the dataset.
Task<Result<pb::Dataset>> read_nearest_dataset(Client& client, std::string dataset_path);
// The dataset that tells whether a lost primary may have had other files in `dataset_path`: that one, or an ancestor if
// this site lacks it or has created it since the promotion. See metadata/state/dataset_completeness.h. A server
// passes its own `view`, because that of its client can be from before a promotion or a rejoin.
Task<Result<pb::Dataset>> read_deciding_dataset(Client& client, const ClusterView& view, std::string dataset_path);

// For a dataset of a site that is not a replica: kPrimaryUnreachable if a lost primary may have had later events, or
// if the site is fenced.
Status check_no_events_lost(const pb::Dataset& dataset);
// kNotReplicated, for a staging dataset.
Error make_staging_error(std::string_view dataset_path);

// Calls CheckDatasetCopy, unless the site's own record shows that the dataset is complete.
Task<Result<pb::CheckDatasetCopy::Response>> check_dataset_copy(Client& client, pb::CheckDatasetCopy::Request request);
// For an empty listing of `path` at a replica site, which has no entry of a staging dataset. kNotReplicated if the
// primary reports `path` as one, so that no copy takes it for an empty dataset. kPrimaryUnreachable for an open dataset
// without the primary's answer.
Task<Status> check_not_staged_at_primary(Client& client, std::string path);
// The same for the response of CheckDatasetCopy.
Status check_not_staged(std::string_view dataset_path, const pb::CheckDatasetCopy::Response& copy);

}  // namespace paldera
