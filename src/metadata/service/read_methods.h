#pragma once

#include "metadata/service/shard_session.h"

// The methods of namespace.proto that change nothing. The caller checks that the leadership is active afterwards.
namespace paldera::metadata {

// A response ends with the item that takes it past this size.
inline constexpr std::size_t kMaxPageBytes = 1 * kMiB;
inline constexpr std::uint32_t kMaxPageItemCount = 4096;

// `limit`, bounded; 0 selects a default.
inline int get_page_item_count(std::uint32_t limit) {
  return static_cast<int>(limit == 0 ? 1000 : std::min(limit, kMaxPageItemCount));
}

Task<Result<pb::LookUp::Response>> serve_look_up(ShardSession& session, const CallContext& call,
                                                 pb::LookUp::Request request);
Task<Result<pb::GetLayout::Response>> serve_get_layout(ShardSession& session, const CallContext& call,
                                                       pb::GetLayout::Request request);
Task<Result<pb::ListDirectory::Response>> serve_list_directory(ShardSession& session, const CallContext& call,
                                                               pb::ListDirectory::Request request);
Task<Result<pb::ListDrafts::Response>> serve_list_drafts(ShardSession& session, const CallContext& call,
                                                         pb::ListDrafts::Request request);
Task<Result<pb::ReadEvents::Response>> serve_read_events(ShardSession& session, const CallContext& call,
                                                         pb::ReadEvents::Request request);
Task<Result<pb::ListDatasets::Response>> serve_list_datasets(ShardSession& session, const CallContext& call,
                                                             pb::ListDatasets::Request request);
Task<Result<pb::ListReusableFiles::Response>> serve_list_reusable_files(ShardSession& session, const CallContext& call,
                                                                        pb::ListReusableFiles::Request request);

}  // namespace paldera::metadata
