#pragma once

#include "metadata/admission_gate.h"
#include "metadata/service/chunk_server_client.h"
#include "metadata/service/dataset_lifecycle.h"

namespace paldera::metadata {

// Gives segments and write capabilities to writers, and seals the segments that they no longer use.
class SegmentAllocator {
 public:
  SegmentAllocator(DatasetLifecycle& lifecycle, ChunkServerClient& chunk_servers, AdmissionGate& admission_gate)
      : lifecycle_(lifecycle), chunk_servers_(chunk_servers), admission_gate_(admission_gate) {}

  Task<Result<pb::OpenSegment::Response>> open_segment(ShardSession& session, const CallContext& call,
                                                       pb::OpenSegment::Request request);
  Task<Result<pb::ExtendSegment::Response>> extend_segment(ShardSession& session, const CallContext& call,
                                                           pb::ExtendSegment::Request request);
  Task<Result<pb::ReleaseSegment::Response>> release_segment(ShardSession& session, const CallContext& call,
                                                             pb::ReleaseSegment::Request request);

  AdmissionGate& get_admission_gate() { return admission_gate_; }
  ChunkServerClient& get_chunk_servers() { return chunk_servers_; }
  // Seals the open segments that are idle or old or have a server that has become unusable.
  Task<Status> seal_expired_segments(ShardSession& session, Deadline deadline);
  // Keeps session.open_segments equal to the shard's open segments.
  void track_open_segments(ShardSession& session, const CommandEffects& effects);

 private:
  // Lengths are in bytes of one chunk.
  struct LengthRequest {
    std::string dataset_path;  // Empty: the request is admitted at once.
    std::uint64_t minimum_length = 0;
    std::uint64_t requested_length = 0;
    std::uint64_t max_length = 0;
    bool starts_file = false;
    GrantKind kind = GrantKind::kNewRow;
  };
  struct LengthGrant {
    std::uint64_t length = 0;
    bool is_partial = false;  // Less than minimum_length.
    Duration delay{};
  };

  Task<Status> check_write_access(ShardSession& session, const CallContext& call, std::string dataset_path);
  Task<Result<LengthGrant>> acquire_length(ShardSession& session, LengthRequest request, Deadline deadline);
  void return_length(const ShardSession& session, std::string_view dataset_path, std::uint64_t length);
  void return_unused_grant(const ShardSession& session, OpenSegmentState& state, std::uint64_t used_length);

  std::optional<std::uint64_t> find_idle_segment(ShardSession& session, const pb::OpenSegment::Request& request,
                                                 std::uint64_t key_id) const;
  // One attempt to take over an idle segment or to create a new one. Its command begins with the operations of `seals`,
  // which it removes. If it abandons its own segment, it adds the seal of that one.
  Task<Result<pb::Segment>> assign_segment(ShardSession& session, const CallContext& call,
                                           const pb::OpenSegment::Request& request, std::vector<pb::Operation>& seals);

  DatasetLifecycle& lifecycle_;
  ChunkServerClient& chunk_servers_;
  AdmissionGate& admission_gate_;
};

}  // namespace paldera::metadata
