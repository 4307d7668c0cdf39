#include "metadata/metadata_service.h"

#include "base/scope_exit.h"
#include "metadata/service/ancestor_access.h"
#include "metadata/service/close_waits.h"
#include "metadata/service/crowded_segments.h"
#include "metadata/service/discarded_history.h"
#include "metadata/service/draft_leases.h"
#include "metadata/service/history_checks.h"
#include "metadata/service/list_deleted_files.h"
#include "metadata/service/list_packed_segments.h"
#include "metadata/service/loss_backfill.h"
#include "metadata/service/mutate_method.h"
#include "metadata/service/pending_events.h"
#include "metadata/service/purged_reusable_files.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/relocation_methods.h"
#include "metadata/service/segment_methods.h"
#include "metadata/service/shard_maintenance.h"
#include "metadata/state/metadata_state_machine.h"
#include "topology/beamline_depths.h"

namespace paldera::metadata {
namespace {

using RequestKind = HistoryGate::RequestKind;

class MetadataServiceImpl final : public MetadataService {
 public:
  MetadataServiceImpl(Dependencies dependencies, ChunkStore& chunk_store, KeyValueStore& store, ShardRouter& router,
                      AdmissionGate& admission_gate, LoopChannel chunk_store_channel)
      : dependencies_(dependencies),
        chunk_store_(chunk_store),
        proposal_table_(dependencies.runtime.clock, dependencies.view, dependencies.coordinator),
        read_scheduler_(dependencies.runtime.clock),
        lifecycle_(router),
        chunk_servers_(dependencies.runtime.clock, dependencies.view, dependencies.rpc_client),
        allocator_(lifecycle_, chunk_servers_, admission_gate),
        state_machine_(dependencies.view, std::bind_front(&MetadataServiceImpl::handle_effects, this)),
        shard_host_(ShardHost::create({dependencies.runtime, dependencies.server_id, dependencies.view,
                                       dependencies.rpc_server, dependencies.rpc_client, dependencies.coordinator},
                                      chunk_store, store, state_machine_, std::move(chunk_store_channel))) {
    shard_host_->add_leader_task(std::bind_front(&MetadataServiceImpl::lead_shard, this));
    register_methods();
    tasks_.spawn_task(proposal_table_.follow_changes());
  }

  ShardHost& get_shard_host() override { return *shard_host_; }

  std::vector<pb::ShardSummary> get_shard_summaries() override {
    std::vector<pb::ShardSummary> summaries;
    for (const auto& [shard_id, session] : sessions_) {
      pb::ShardSummary summary = read_shard_summary(*session);
      if (session->check_active().is_ok()) summaries.push_back(std::move(summary));
    }
    return summaries;
  }

  std::vector<std::vector<std::uint64_t>> take_segment_merges(ShardId shard_id, std::uint64_t max_surplus_count,
                                                              std::size_t max_count) override {
    const auto session = sessions_.find(shard_id);
    if (session == sessions_.end()) return {};
    return session->second->short_segments.take_merges(max_surplus_count, max_count);
  }

  void set_read_observer(ReadObserver observer) override { read_observer_ = std::move(observer); }
  void set_history_gate(HistoryGate& gate) override { history_gate_ = &gate; }

 private:
  void register_methods() {
    dependencies_.rpc_server.register_serialized(get_method_id<pb::Mutate>(), pb::Mutate().GetTypeName(),
                                                 Access::kAnyKey,
                                                 std::bind_front(&MetadataServiceImpl::serve_serialized_mutate, this));
    register_method<pb::RenewDrafts>(Access::kAnyKey, serve_renew_drafts);
    register_method<pb::ReportOpenDrafts>(Access::kAnyKey, serve_report_open_drafts);
    register_read_method<pb::LookUp>(serve_look_up);
    register_method<pb::ListDrafts>(Access::kAnyKey, serve_list_drafts);
    register_read_method<pb::GetLayout>(serve_get_layout);
    register_read_method<pb::ListDirectory>(serve_list_directory);
    register_method<pb::ListDeletedFiles>(Access::kAnyKey, serve_list_deleted_files);
    register_read_method<pb::ReadEvents>(serve_read_events);
    register_method<pb::GetPendingEvents>(Access::kAnyKey,
                                          std::bind_front(&PendingEventFinder::serve_request, &pending_event_finder_));
    register_method<pb::ListDatasets>(Access::kAdmin,
                                      std::bind_front(&MetadataServiceImpl::serve_dataset_listing, this));
    register_method<pb::BackfillLostFiles>(Access::kServer, serve_backfill_lost_files);
    register_method<pb::GetDirectoryAccess>(
        Access::kServer, std::bind_front(serve_get_directory_access, std::ref(lifecycle_.get_router())));
    register_method<pb::ListReusableFiles>(Access::kServer, serve_list_reusable_files);
    register_method<pb::FindPurgedReusableFiles>(Access::kServer, serve_find_purged_reusable_files);
    register_method<pb::ListDiscardedEvents>(Access::kServer, serve_list_discarded_events);
    register_method<pb::GetDiscardedState>(Access::kAnyKey, serve_get_discarded_state);
    register_method<pb::OpenSegment>(Access::kAnyKey, std::bind_front(&SegmentAllocator::open_segment, &allocator_));
    register_method<pb::ExtendSegment>(Access::kAnyKey,
                                       std::bind_front(&SegmentAllocator::extend_segment, &allocator_));
    register_method<pb::ReleaseSegment>(Access::kAnyKey,
                                        std::bind_front(&SegmentAllocator::release_segment, &allocator_));
    register_method<pb::GetSegments>(Access::kAdmin, serve_get_segments);
    register_method<pb::ListSegments>(Access::kAdmin, serve_list_segments);
    register_method<pb::ListServerSegments>(Access::kAdmin, serve_list_server_segments);
    register_method<pb::ListPackedSegments>(Access::kAdmin, serve_list_packed_segments);
    register_method<pb::ListCrowdedSegments>(Access::kServer, serve_list_crowded_segments);
    register_method<pb::ReportChunks>(Access::kServer, serve_report_chunks);
    register_method<pb::BeginRepair>(Access::kServer, serve_begin_repair);
    register_method<pb::CommitRepair>(Access::kServer, serve_commit_repair);
    register_method<pb::AbortRepair>(Access::kServer, serve_abort_repair);
    register_method<pb::ListSegmentFiles>(Access::kAdmin, serve_list_segment_files);
    register_method<pb::GetShardSummary>(Access::kAdmin, serve_get_shard_summary);
    register_method<pb::ListSparseSegments>(Access::kServer, serve_list_sparse_segments);
    register_method<pb::ListSegmentExtents>(Access::kServer, serve_list_segment_extents);
  }

  template <typename Method, typename Handler>
  void register_read_method(Handler handler) {
    register_method<Method>(Access::kAnyKey, add_history_checks<Method>(handler));
  }

  template <typename Method, typename Handler>
  void register_method(Access access, Handler handler) {
    dependencies_.rpc_server.register_method<Method>(access, [this, access, handler](CallContext& call,
                                                                                     typename Method::Request request) {
      const ShardId shard_id{request.shard_id()};
      // This request becomes part of a command, which every replica must be able to parse.
      if constexpr (std::is_same_v<Method, pb::ReleaseSegment>) request.DiscardUnknownFields();
      std::optional<RequestKind> kind;
      // Recovery commands use the admin methods. An open file keeps its draft.
      if (access == Access::kAnyKey && !std::is_same_v<Method, pb::RenewDrafts> &&
          !std::is_same_v<Method, pb::ReportOpenDrafts>) {
        const bool is_write = std::is_same_v<Method, pb::OpenSegment> || std::is_same_v<Method, pb::ExtendSegment> ||
                              std::is_same_v<Method, pb::ReleaseSegment>;
        kind = is_write ? RequestKind::kWrite : RequestKind::kRead;
      }
      return call_in_session(shard_id, call, kind,
                             [&handler, &call, owned = std::move(request)](ShardSession& session) mutable {
                               return handler(session, call, std::move(owned));
                             });
    });
  }

  // A user's request with a `kind` passes the history gate of a primary.
  template <typename Handler>
  std::invoke_result_t<Handler&, ShardSession&> call_in_session(ShardId shard_id, const CallContext& call,
                                                                std::optional<RequestKind> kind, Handler handler) {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<ShardSession> session, find_session(shard_id));
    if (kind && !call.principal->is_server() && is_primary_site(session->get_role())) {
      CO_RETURN_IF_ERROR(history_gate_->check_primary_history(shard_id, *kind));
    }
    auto response = co_await handler(*session);
    // After a failure of the local store, reads find nothing, so not even an error may be passed on.
    CO_RETURN_IF_ERROR(session->check_active());
    co_return response;
  }

  Task<Result<pb::ListDatasets::Response>> serve_dataset_listing(ShardSession& session, const CallContext& call,
                                                                 pb::ListDatasets::Request request) {
    const bool is_compared =
        call.principal->is_server() && request.compared_leadership_id() == session.get_leadership_id();
    Result<pb::ListDatasets::Response> response = co_await serve_list_datasets(session, call, std::move(request));
    if (is_compared && response.is_ok()) history_gate_->record_comparison(session.get_shard_id());
    co_return response;
  }

  // A batch has thousands of small messages, whose allocation would be a large part of the leader's time.
  Task<Result<std::string>> serve_serialized_mutate(CallContext& call, Buffer bytes) {
    google::protobuf::Arena arena;
    auto& request = *google::protobuf::Arena::CreateMessage<pb::Mutate::Request>(&arena);
    if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      co_return make_error(ErrorCode::kInvalidArgument, "malformed {} of {} bytes", request.GetTypeName(),
                           bytes.size());
    }
    co_return co_await call_in_session(
        ShardId{request.shard_id()}, call, RequestKind::kWrite, [&](ShardSession& session) {
          return serve_mutate(session, lifecycle_, allocator_.get_admission_gate(), call, request);
        });
  }

  Result<std::shared_ptr<ShardSession>> find_session(ShardId shard_id) {
    RETURN_IF_ERROR(shard_host_->find_leader(shard_id));
    const auto session = sessions_.find(shard_id);
    if (session == sessions_.end()) {
      return make_error(ErrorCode::kUnavailable, "the leader of shard {} is starting", shard_id);
    }
    RETURN_IF_ERROR(session->second->check_active());
    return session->second;
  }

  // A leader with an older map than its predecessor's would assign paths to other datasets.
  Task<void> wait_for_stored_depths(ShardLeader& leader) {
    const auto shard = read_record<pb::ShardRecord>(leader.get_state(), make_key(Table::kShard));
    ClusterView& view = dependencies_.view;
    while (shard && shard->format_version() >= 3 && view.get_map().version() < shard->map_version() &&
           !are_depths_equal(shard->beamline_depths(), extract_beamline_depths(view.get_settings()))) {
      co_await view.get_map_change_condition().wait();
    }
  }

  Task<void> lead_shard(std::shared_ptr<ShardLeader> leader) {
    co_await proposal_table_.wait_until_loaded();
    co_await wait_for_stored_depths(*leader);
    const ShardId shard_id = leader->get_shard_id();
    const auto session = std::make_shared<ShardSession>(
        dependencies_.runtime, dependencies_.server_id, dependencies_.view, dependencies_.key_ring, std::move(leader),
        read_observer_, proposal_table_, read_scheduler_, *history_gate_,
        [&chunk_store = chunk_store_] { return chunk_store.get_last_ingest_time(); });
    sessions_[shard_id] = session;
    const ScopeExit end_session([&] {
      session->end_session();
      const auto current = sessions_.find(shard_id);
      if (current != sessions_.end() && current->second == session) sessions_.erase(current);
    });
    TaskGroup tasks;
    tasks.spawn_task(session->sealed_drafts.load_drafts(session->get_state(), session->get_failure_timeout()));
    tasks.spawn_task(session->move_index.run_indexer(move_item_count_));
    tasks.spawn_task(session->lost_segments.run_scans(session->get_state()));
    tasks.spawn_task(session->short_segments.load_segments(session->get_state()));
    tasks.spawn_task(count_crowded_segments(*session));
    co_await run_shard_maintenance(*session, allocator_, lifecycle_);
  }

  void handle_effects(ShardId shard_id, const CommandEffects& effects) {
    const auto found = sessions_.find(shard_id);
    if (found == sessions_.end()) return;
    const std::shared_ptr<ShardSession> session = found->second;
    session->record_effects(effects);
    allocator_.track_open_segments(*session, effects);
    chunk_servers_.push_effects(effects, session->get_leader_pointer());
  }

  Dependencies dependencies_;
  const ChunkStore& chunk_store_;  // Of the main loop.
  ReadObserver read_observer_;
  HistoryGate open_gate_;
  HistoryGate* history_gate_ = &open_gate_;
  ProposalTable proposal_table_;
  ReadScheduler read_scheduler_;
  std::size_t move_item_count_ = 0;  // Of the MoveIndex of every session.
  DatasetLifecycle lifecycle_;
  PendingEventFinder pending_event_finder_;
  ChunkServerClient chunk_servers_;
  SegmentAllocator allocator_;
  std::map<ShardId, std::shared_ptr<ShardSession>> sessions_;
  MetadataStateMachine state_machine_;
  std::unique_ptr<ShardHost> shard_host_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace paldera::metadata

namespace paldera {

std::unique_ptr<MetadataService> MetadataService::create(Dependencies dependencies, ChunkStore& chunk_store,
                                                         KeyValueStore& store, ShardRouter& router,
                                                         AdmissionGate& admission_gate,
                                                         LoopChannel chunk_store_channel) {
  return std::make_unique<metadata::MetadataServiceImpl>(dependencies, chunk_store, store, router, admission_gate,
                                                         std::move(chunk_store_channel));
}

}  // namespace paldera
