#pragma once

#include "metadata/service/shard_session.h"

// A mount publishes a file after its last close() has returned. A request that could tell the difference first waits
// until the sealed drafts that it depends on are settled. kUnavailable means that a mount has not answered.
namespace paldera::metadata {

// For the file that has or gets the name `path`. A mount's lookup or listing holds the kernel's lock of the directory,
// which stops its host's creates there. With `fails_early` it gets kConflict, which is not retried, once the other
// mount has been silent for 3 s.
Task<Status> wait_for_closes_of_name(ShardSession& session, std::string path, bool fails_early);
Task<Status> wait_for_closes_in_dataset(ShardSession& session, std::string dataset_path, bool fails_early = false);
// For the files at or below the paths, in any dataset of the shard.
Task<Status> wait_for_closes_in_trees(ShardSession& session, std::vector<std::string> paths);
// For the files of these sizes, in any dataset of the shard.
Task<Status> wait_for_closes_of_sizes(ShardSession& session, std::set<std::uint64_t> sizes);
// Orders the mutations of `request` that have these indexes after earlier closes. One whose outcome depends on a mount
// that does not answer gets an error in `response`. Returns the indexes of the others.
Task<std::vector<int>> wait_for_earlier_closes(ShardSession& session, const pb::Mutate::Request& request,
                                               std::vector<int> indexes, pb::Mutate::Response& response);

Task<Result<pb::ReportOpenDrafts::Response>> serve_report_open_drafts(ShardSession& session, const CallContext& call,
                                                                      pb::ReportOpenDrafts::Request request);

}  // namespace paldera::metadata
