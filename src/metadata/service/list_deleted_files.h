#pragma once

#include "metadata/service/shard_session.h"
#include "metadata/state/dataset_reader.h"
#include "proto/site_loss.pb.h"

namespace paldera::metadata {

pb::DeletedFile describe_deleted_file(const pb::DatasetRecord& record, const LocatedFile& file);

Task<Result<pb::ListDeletedFiles::Response>> serve_list_deleted_files(ShardSession& session, const CallContext& call,
                                                                      pb::ListDeletedFiles::Request request);

}  // namespace paldera::metadata
