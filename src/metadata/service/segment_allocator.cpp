#include "metadata/service/segment_allocator.h"

#include <algorithm>

#include "base/log.h"
#include "base/scope_exit.h"
#include "erasure/row_layout.h"
#include "metadata/service/authorization.h"
#include "metadata/service/crowded_segments.h"
#include "metadata/service/open_segment_limits.h"
#include "metadata/service/proposal_checks.h"
#include "metadata/service/segment_placement.h"
#include "metadata/state/limits.h"
#include "metadata/state/site_role_checks.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

// Bytes of one chunk. At k = 10, the smaller grant lasts a writer of 1 GB/s for 80 ms.
constexpr std::uint64_t kDefaultGrantLength = 8 * kMiB;
constexpr std::uint64_t kMaxGrantLength = 64 * kMiB;
constexpr Duration kMinIdleTimeout = 5s;
constexpr Duration kMaxSegmentAge = 2min;
// Then the rest of a row is granted at once, so that the row ends before its segment does.
constexpr Duration kMaxPartialRowAge = 30s;
// Then the writer gets kTimeout, which tells it that the site is throttling and not down.
constexpr Duration kMaxAdmissionWait = 2s;
constexpr Duration kInitialRetryDelay = 5ms;
constexpr int kMaxExcludedServerCount = 4096;

Duration get_idle_timeout(const ShardSession& session) {
  return std::max(kMinIdleTimeout, 3 * session.get_failure_timeout());
}

// Leaves time to create a segment and to respond.
Deadline get_admission_deadline(const ShardSession& session, const CallContext& call) {
  const Duration remaining = call.deadline - session.get_clock().get_time();
  const Duration margin = std::min(remaining / 4, session.get_failure_timeout());
  return session.get_clock().get_deadline(std::min(remaining - margin, kMaxAdmissionWait));
}

pb::Capability make_write_capability(const ShardSession& session, const CallContext& call, std::uint64_t segment_id,
                                     std::uint64_t begin_offset, std::uint64_t end_offset) {
  pb::Capability capability;
  capability.set_segment_id(segment_id);
  capability.set_is_writable(true);
  capability.set_begin_offset(begin_offset);
  capability.set_end_offset(end_offset);
  session.get_key_ring().sign_capability(capability, *call.principal);
  return capability;
}

// The dataset whose beamline is charged for a grant. Empty for a relocation, which must work at a full site (I12).
std::string get_charged_path(const CallContext& call, bool is_relocation, const std::string& dataset_path) {
  return is_relocation && call.principal->is_server() ? std::string() : dataset_path;
}

Error make_sealed_error(std::uint64_t segment_id) {
  return make_error(ErrorCode::kSealed, "segment {} is sealed", SegmentId{segment_id});
}

// Fails if a server of the segment is in `new_suspects` and not in `old_suspects`.
Status check_no_new_suspect(const pb::Segment& segment, const std::set<ServerId>& old_suspects,
                            const std::set<ServerId>& new_suspects) {
  for (const pb::ChunkLocation& chunk : segment.chunks()) {
    const ServerId server_id{chunk.server_id()};
    if (new_suspects.contains(server_id) && !old_suspects.contains(server_id)) {
      return make_error(ErrorCode::kUnavailable, "server {} stopped answering", server_id);
    }
  }
  return {};
}

// A writer that waits for the rest of a row keeps its segment active, or the part that it has stored would be lost.
GrantKind prepare_extension(ShardSession& session, std::uint64_t segment_id) {
  const auto state = session.open_segments.find(segment_id);
  if (state == session.open_segments.end() || !state->second.partial_row_time) return GrantKind::kNewRow;
  const TimePoint now = session.get_clock().get_time();
  if (now - *state->second.partial_row_time >= kMaxPartialRowAge) return GrantKind::kWholeRow;
  state->second.activity_time = now;
  return GrantKind::kRestOfRow;
}

void record_grant(OpenSegmentState& state, bool is_partial, TimePoint now) {
  state.activity_time = now;
  state.partial_row_time = is_partial ? std::optional(state.partial_row_time.value_or(now)) : std::nullopt;
}

// With too few servers, the last attempt names only one of those that are down.
std::string describe_open_failure(const ShardSession& session, const Error& error) {
  const ClusterView& view = session.get_view();
  std::vector<ServerId> up_servers = view.get_domains().get_interleaved_servers();
  std::erase_if(up_servers, [&](ServerId server_id) { return view.is_server_down(server_id); });
  const std::size_t slot_count = view.get_domains().count_chunk_slots(up_servers);
  const std::uint32_t needed_count =
      session.get_settings().data_chunk_count() + session.get_settings().parity_chunk_count();
  if (slot_count >= needed_count) return error.message;
  const std::string host_limit =
      slot_count < up_servers.size()
          ? fmt::format(", counting at most {} on a host", view.get_domains().get_chunk_limits().max_per_host)
          : "";
  return fmt::format("a write needs {} servers, but only {} are up and accept chunks{}", needed_count, slot_count,
                     host_limit);
}

// Each leadership starts at a serial number that follows the wall clock. A shard that has lost or rolled back its state
// would otherwise issue the ids of existing chunks again, and delete those chunks with its new segments (I5).
std::uint64_t get_minimum_segment_serial(ShardSession& session) {
  constexpr int kSerialBitsPerSecond = 14;
  constexpr std::int64_t kMaxSeconds = std::int64_t{1} << (kSegmentSerialBits - 1 - kSerialBitsPerSecond);
  if (!session.minimum_segment_serial) {
    const std::int64_t seconds = to_unix_nanoseconds(session.get_clock().get_wall_time()) / 1'000'000'000;
    session.minimum_segment_serial = std::clamp<std::int64_t>(seconds, 0, kMaxSeconds) << kSerialBitsPerSecond;
  }
  return *session.minimum_segment_serial;
}

pb::Operation make_seal_operation(std::uint64_t segment_id) {
  pb::Operation operation;
  operation.set_seal_segment_id(segment_id);
  return operation;
}

}  // namespace

Task<Result<SegmentAllocator::LengthGrant>> SegmentAllocator::acquire_length(ShardSession& session,
                                                                             LengthRequest request, Deadline deadline) {
  const std::uint64_t data_chunk_count = session.get_settings().data_chunk_count();
  const std::uint64_t default_length = std::min(kDefaultGrantLength, session.get_settings().chunk_size_bytes() / 8);
  const std::uint64_t minimum_length = std::min(request.minimum_length, request.max_length);
  const std::uint64_t length = std::clamp(std::clamp(request.requested_length, default_length, kMaxGrantLength),
                                          minimum_length, request.max_length);
  if (request.dataset_path.empty()) co_return LengthGrant{length};
  const GrantRequest grant_request{std::string(get_beamline_name(request.dataset_path)),
                                   minimum_length * data_chunk_count,
                                   length * data_chunk_count,
                                   request.starts_file,
                                   request.kind,
                                   session.is_staging_dataset(request.dataset_path)};
  const TimePoint start_time = session.get_clock().get_time();
  CO_ASSIGN_OR_RETURN(const std::uint64_t size_bytes, co_await admission_gate_.acquire_bytes(grant_request, deadline));
  co_return LengthGrant{size_bytes / data_chunk_count, size_bytes < grant_request.minimum_bytes,
                        session.get_clock().get_time() - start_time};
}

void SegmentAllocator::return_length(const ShardSession& session, std::string_view dataset_path, std::uint64_t length) {
  if (length == 0 || dataset_path.empty()) return;
  admission_gate_.return_bytes(std::string(get_beamline_name(dataset_path)),
                               length * session.get_settings().data_chunk_count(),
                               session.is_staging_dataset(dataset_path));
}

void SegmentAllocator::return_unused_grant(const ShardSession& session, OpenSegmentState& state,
                                           std::uint64_t used_length) {
  const std::uint64_t granted_length = std::exchange(state.granted_length, 0);
  return_length(session, state.dataset_path, granted_length - std::min(granted_length, used_length));
}

Task<Status> SegmentAllocator::check_write_access(ShardSession& session, const CallContext& call,
                                                  std::string dataset_path) {
  const Principal& principal = *call.principal;
  CO_RETURN_IF_ERROR(session.check_dataset_path(dataset_path));
  CO_RETURN_IF_ERROR(check_dataset_grant(principal, session.get_settings(), dataset_path, pb::PERMISSION_WRITE));
  if (dataset_path == "/") co_return Error{ErrorCode::kInvalidArgument, "'/' holds only beamline directories"};
  CO_RETURN_IF_ERROR(check_site_accepts_data(session.get_role(), nullptr, principal.is_server()));
  CO_RETURN_IF_ERROR(check_proposal_accepts_rows(session, principal, dataset_path));
  // At a replica only events create a dataset. A server relocating files must not bring a removed one back.
  const bool needs_dataset =
      session.get_role() != pb::SITE_ROLE_REPLICA && !(principal.is_server() && session.read_dataset(dataset_path));
  if (needs_dataset) {
    CO_RETURN_IF_ERROR(co_await lifecycle_.ensure_dataset(session, principal, dataset_path, true, call.deadline,
                                                          !principal.is_server()));
  }
  const std::optional<pb::DatasetRecord> dataset = session.read_dataset(dataset_path);
  co_return check_site_accepts_data(session.get_role(), dataset ? &*dataset : nullptr, principal.is_server());
}

std::optional<std::uint64_t> SegmentAllocator::find_idle_segment(ShardSession& session,
                                                                 const pb::OpenSegment::Request& request,
                                                                 std::uint64_t key_id) const {
  const std::set<ServerId> suspected_servers = list_suspected_servers(session, chunk_servers_);
  const auto is_avoided = [&](const pb::ChunkLocation& chunk) {
    return suspected_servers.contains(ServerId{chunk.server_id()}) ||
           std::ranges::count(request.excluded_server_ids(), chunk.server_id()) > 0;
  };
  const TimePoint now = session.get_clock().get_time();
  for (const auto& [segment_id, state] : session.open_segments) {
    if (state.has_writer || state.is_claimed || state.dataset_path != request.dataset_path()) continue;
    if (now - state.open_time > kMaxSegmentAge / 2) continue;
    const std::optional<pb::SegmentRecord> record = session.read_segment(segment_id);
    if (record && record->key_id() == key_id &&
        record->segment().length() + request.minimum_length() <= record->chunk_size_bytes() &&
        record->chunk_size_bytes() == session.get_settings().chunk_size_bytes() &&
        std::ranges::none_of(record->segment().chunks(), is_avoided)) {
      return segment_id;
    }
  }
  return std::nullopt;
}

Task<Result<pb::Segment>> SegmentAllocator::assign_segment(ShardSession& session, const CallContext& call,
                                                           const pb::OpenSegment::Request& request,
                                                           std::vector<pb::Operation>& seals) {
  const std::uint64_t key_id = get_key_id(*call.principal);
  pb::Operation operation;
  pb::Operation::AssignSegment& assignment = *operation.mutable_assign_segment();
  assignment.set_dataset_path(request.dataset_path());
  assignment.set_client_id(request.client_id());
  assignment.set_request_serial(request.request_serial());
  assignment.set_minimum_length(request.minimum_length());
  assignment.set_minimum_serial(get_minimum_segment_serial(session));
  assignment.set_chunk_size_bytes(session.get_settings().chunk_size_bytes());
  const std::optional<std::uint64_t> idle_id = find_idle_segment(session, request, key_id);
  const ScopeExit end_claim([&] {
    const auto state = session.open_segments.find(idle_id.value_or(0));
    if (state != session.open_segments.end()) state->second.is_claimed = false;
  });
  if (idle_id) {
    session.open_segments[*idle_id].is_claimed = true;
    assignment.set_segment_id(*idle_id);
  } else {
    CO_RETURN_IF_ERROR(check_open_segment_limits(session, key_id));
    CO_ASSIGN_OR_RETURN(const std::vector<ServerId> server_ids,
                        co_await choose_segment_servers(session, chunk_servers_, request));
    for (const ServerId server_id : server_ids) assignment.add_server_ids(to_integer(server_id));
  }
  const std::set<ServerId> old_suspects = list_suspected_servers(session, chunk_servers_);
  std::vector<pb::Operation> operations = std::exchange(seals, {});
  operations.push_back(std::move(operation));
  CO_ASSIGN_OR_RETURN(const auto outcomes, co_await session.submit_operations(
                                               std::move(operations), CommandPriority::kIngest, call.deadline, key_id));
  const pb::OperationOutcome& outcome = outcomes.back();
  CO_RETURN_IF_ERROR(from_proto(outcome.result().status()));
  // The commit may have waited for the timeout of one of the segment's servers.
  Status creation =
      check_no_new_suspect(outcome.segment(), old_suspects, list_suspected_servers(session, chunk_servers_));
  if (creation.is_ok() && !idle_id) {
    creation = co_await chunk_servers_.create_chunks(outcome.segment(), request.is_relocation());
  }
  if (creation.is_ok() && !idle_id) record_segment_crowding(session, outcome.segment());
  if (creation.is_ok()) co_return outcome.segment();
  seals.push_back(make_seal_operation(outcome.segment().segment_id()));
  co_return Error{ErrorCode::kUnavailable, creation.get_error().message};
}

Task<Result<pb::OpenSegment::Response>> SegmentAllocator::open_segment(ShardSession& session, const CallContext& call,
                                                                       pb::OpenSegment::Request request) {
  const std::uint64_t chunk_size = session.get_settings().chunk_size_bytes();
  request.set_minimum_length(std::max<std::uint64_t>(request.minimum_length(), 1));
  if (request.client_id() == 0 || request.minimum_length() > chunk_size) {
    co_return make_error(ErrorCode::kInvalidArgument, "client_id is 0 or minimum_length={} exceeds the chunk size {}",
                         request.minimum_length(), chunk_size);
  }
  if (request.excluded_server_ids_size() > kMaxExcludedServerCount) {
    co_return make_error(ErrorCode::kLimitExceeded, "the request has {} excluded_server_ids; the limit is {}",
                         request.excluded_server_ids_size(), kMaxExcludedServerCount);
  }
  CO_RETURN_IF_ERROR(co_await check_write_access(session, call, request.dataset_path()));
  request.set_is_relocation(request.is_relocation() && call.principal->is_server());
  const std::string charged_path = get_charged_path(call, request.is_relocation(), request.dataset_path());
  const LengthRequest length_request{charged_path, request.minimum_length(), request.requested_length(), chunk_size,
                                     !request.continues_file()};
  CO_ASSIGN_OR_RETURN(const LengthGrant grant,
                      co_await acquire_length(session, length_request, get_admission_deadline(session, call)));
  std::uint64_t unused_length = grant.length;
  const ScopeExit return_unused([&] { return_length(session, charged_path, unused_length); });

  const Deadline retry_deadline = get_admission_deadline(session, call);
  TimePoint attempt_time = session.get_clock().get_time();
  // A segment that a cancelled call leaves here is sealed as an idle one.
  std::vector<pb::Operation> seals;
  Result<pb::Segment> segment = co_await assign_segment(session, call, request, seals);
  for (Duration delay = kInitialRetryDelay; !segment.is_ok();
       delay = std::min(2 * delay, session.get_failure_timeout())) {
    CO_RETURN_IF_ERROR(session.check_active());
    log_debug("opening a segment for {} failed: {}", request.dataset_path(), segment.get_error().message);
    // An attempt that has waited for a timeout has found silent servers, which the next one avoids.
    if (session.get_clock().get_time() - attempt_time >= session.get_failure_timeout() / 10) delay = kInitialRetryDelay;
    const auto is_too_late = [&] { return session.get_clock().get_deadline(delay) >= retry_deadline; };
    // A retry that follows at once carries the seal, which saves a commit.
    if (!seals.empty() && (is_too_late() || delay > kInitialRetryDelay)) {
      CO_RETURN_IF_ERROR(
          co_await session.submit_operations(std::exchange(seals, {}), CommandPriority::kMaintenance, call.deadline));
    }
    // Only the gate refuses: the loads in the view and a full device are out of date within milliseconds.
    if (is_too_late()) {
      co_return Error{ErrorCode::kUnavailable,
                      "no segment could be opened: " + describe_open_failure(session, segment.get_error())};
    }
    co_await session.get_clock().sleep_for(delay);
    attempt_time = session.get_clock().get_time();
    segment = co_await assign_segment(session, call, request, seals);
  }

  const std::uint64_t end_offset = std::min(chunk_size, segment->length() + unused_length);
  if (const auto state = session.open_segments.find(segment->segment_id()); state != session.open_segments.end()) {
    if (!charged_path.empty()) state->second.granted_length = end_offset;
    state->second.partial_row_time.reset();
    record_grant(state->second, grant.is_partial, session.get_clock().get_time());
    unused_length -= end_offset - segment->length();
  }
  pb::OpenSegment::Response response;
  response.set_admission_delay_ns(grant.delay.count());
  *response.mutable_location()->mutable_capability() =
      make_write_capability(session, call, segment->segment_id(), segment->length(), end_offset);
  *response.mutable_location()->mutable_segment() = std::move(*segment);
  co_return response;
}

Task<Result<pb::ExtendSegment::Response>> SegmentAllocator::extend_segment(ShardSession& session,
                                                                           const CallContext& call,
                                                                           pb::ExtendSegment::Request request) {
  const pb::Capability& capability = request.capability();
  const std::uint64_t segment_id = capability.segment_id();
  CO_RETURN_IF_ERROR(session.get_key_ring().check_capability(capability, *call.principal, segment_id,
                                                             capability.begin_offset(), 0, true));
  // No read check: a capability for a segment that another leader has sealed only leads to a refused commit.
  const std::optional<pb::SegmentRecord> record = session.read_segment(segment_id);
  if (!record || record->segment().is_sealed()) co_return make_sealed_error(segment_id);
  CO_RETURN_IF_ERROR(check_site_accepts_data(session.get_role(), nullptr, call.principal->is_server()));

  const std::uint64_t old_end = std::min(capability.end_offset(), record->chunk_size_bytes());
  const std::string charged_path = get_charged_path(call, request.is_relocation(), record->dataset_path());
  LengthGrant grant;
  if (request.requested_length() > 0 && old_end < record->chunk_size_bytes()) {
    std::uint64_t minimum_length = std::min(request.requested_length(), get_full_cell_size(record->chunk_size_bytes()));
    if (request.minimum_length() != 0) minimum_length = std::min(minimum_length, request.minimum_length());
    const LengthRequest length_request{charged_path,
                                       minimum_length,
                                       request.requested_length(),
                                       record->chunk_size_bytes() - old_end,
                                       false,
                                       prepare_extension(session, segment_id)};
    CO_ASSIGN_OR_RETURN(grant, co_await acquire_length(session, length_request, get_admission_deadline(session, call)));
  }
  const std::uint64_t length = grant.length;
  pb::ExtendSegment::Response response;
  response.set_admission_delay_ns(grant.delay.count());
  const auto state = session.open_segments.find(segment_id);
  if (state == session.open_segments.end() || !state->second.has_writer) {
    return_length(session, charged_path, length);
    // The capability stays as it is, which ends the writer's use of the segment. An error could not report the delay.
    *response.mutable_capability() = capability;
    co_return response;
  }
  if (request.requested_length() == 0) state->second.activity_time = session.get_clock().get_time();  // A keepalive.
  // A repeated request covers a range that is already paid for.
  const std::uint64_t paid_end = std::clamp(state->second.granted_length, old_end, old_end + length);
  return_length(session, charged_path, paid_end - old_end);
  if (!charged_path.empty()) state->second.granted_length = std::max(state->second.granted_length, old_end + length);
  if (length > 0) record_grant(state->second, grant.is_partial, session.get_clock().get_time());
  *response.mutable_capability() =
      make_write_capability(session, call, segment_id, capability.begin_offset(), old_end + length);
  co_return response;
}

Task<Result<pb::ReleaseSegment::Response>> SegmentAllocator::release_segment(ShardSession& session,
                                                                             const CallContext& call,
                                                                             pb::ReleaseSegment::Request request) {
  // Rows that were appended and never committed stay charged, although the segment's length omits them.
  const std::optional<pb::SegmentRecord> record = session.read_segment(request.segment_id());
  const auto state = session.open_segments.find(request.segment_id());
  if (record && state != session.open_segments.end() && record->key_id() == get_key_id(*call.principal) &&
      record->writer_client_id() == request.client_id() &&
      record->writer_request_serial() == request.open_request_serial() &&
      request.length() > record->segment().length()) {
    return_unused_grant(session, state->second, request.length());
  }
  // The state machine ignores a request from any key but the segment's.
  request.DiscardUnknownFields();
  pb::Operation operation;
  *operation.mutable_release_segment() = std::move(request);
  // Any key can repeat this request, so it must not use the log space that is reserved for the site's own commands.
  const CommandPriority priority =
      call.principal->is_server() ? CommandPriority::kMaintenance : CommandPriority::kUserMaintenance;
  CO_RETURN_IF_ERROR(
      co_await session.submit_operation(std::move(operation), priority, call.deadline, get_key_id(*call.principal)));
  co_return pb::ReleaseSegment::Response{};
}

void SegmentAllocator::track_open_segments(ShardSession& session, const CommandEffects& effects) {
  const TimePoint now = session.get_clock().get_time();
  for (const OpenSegmentChange& change : effects.open_segment_changes) {
    const auto [position, is_new] = session.open_segments.try_emplace(change.segment_id, change.dataset_path, now);
    OpenSegmentState& state = position->second;
    if (is_new) state.servers_unusable_at_creation = list_unusable_servers(session.get_view());
    state.activity_time = now;
    state.has_writer = change.has_writer;
    if (!change.has_writer) return_unused_grant(session, state, change.length);
  }
  for (const pb::Segment& segment : effects.sealed_segments) {
    auto node = session.open_segments.extract(segment.segment_id());
    if (node) return_unused_grant(session, node.mapped(), segment.length());
  }
}

Task<Status> SegmentAllocator::seal_expired_segments(ShardSession& session, Deadline deadline) {
  const std::set<ServerId> unusable_servers = list_unusable_servers(session.get_view());
  const TimePoint now = session.get_clock().get_time();
  std::vector<pb::Operation> operations;
  for (const auto& [segment_id, state] : session.open_segments) {
    bool is_expired = now - state.activity_time >= get_idle_timeout(session) || now - state.open_time >= kMaxSegmentAge;
    if (!is_expired && !std::ranges::includes(state.servers_unusable_at_creation, unusable_servers)) {
      const auto is_unusable = [&](const pb::ChunkLocation& chunk) {
        const ServerId server_id{chunk.server_id()};
        return unusable_servers.contains(server_id) && !state.servers_unusable_at_creation.contains(server_id);
      };
      const std::optional<pb::SegmentRecord> record = session.read_segment(segment_id);
      is_expired = record && std::ranges::any_of(record->segment().chunks(), is_unusable);
    }
    if (is_expired) operations.push_back(make_seal_operation(segment_id));
  }
  co_return to_status(
      co_await session.submit_operations(std::move(operations), CommandPriority::kMaintenance, deadline));
}

}  // namespace paldera::metadata
