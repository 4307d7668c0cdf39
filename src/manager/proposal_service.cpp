#include "manager/proposal_service.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "base/path.h"
#include "base/task_group.h"
#include "manager/proposal_evaluation.h"
#include "manager/proposal_merge.h"
#include "rpc/audited_method.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"
#include "topology/proposal_refusals.h"

namespace paldera {
namespace {

// Bounds the shard summaries in heartbeats, the refusals in the map and the status.
constexpr std::size_t kMaxOpenQuotaCount = 2000;
constexpr int kMaxChangePathCount = 1000;
constexpr std::size_t kMaxBucketBytes = 256 * kKiB;
constexpr int kMapChangeFactor = 20;  // In failure timeouts.

Checksum compute_bucket_digest(const pb::ProposalBucket& bucket) {
  return compute_checksum(as_byte_span(bucket.SerializeAsString()));
}

Status apply_change(const pb::ChangeProposals::Request& request, std::int64_t now_unix_ns, pb::ProposalBucket& bucket,
                    bool records_change_time = false) {
  ProposalRules rules = read_bucket_rules(bucket);
  for (const std::string& path : request.paths()) {
    if (get_proposal_bucket_index(path) != bucket.index()) continue;
    pb::ProposalRule& rule = rules[path];
    rule.set_path(path);
    if (records_change_time) start_rule_version(rule, now_unix_ns);
    if (request.has_quota_bytes()) rule.set_quota_bytes(request.quota_bytes());
    if (request.has_is_closed() && request.is_closed() != (rule.close_unix_ns() != 0)) {
      rule.set_close_unix_ns(request.is_closed() ? now_unix_ns : 0);
    }
  }
  write_bucket_rules(std::move(rules), bucket);
  if (bucket.ByteSizeLong() <= kMaxBucketBytes) return {};
  return make_error(ErrorCode::kLimitExceeded, "the rules in {} would have {} bytes; the limit is {}",
                    make_proposal_bucket_key(bucket.index()), bucket.ByteSizeLong(), kMaxBucketBytes);
}

// As it would be after `request`.
Result<std::size_t> count_open_quotas(const ProposalTable& table, const pb::ChangeProposals::Request& request) {
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < kProposalBucketCount; ++index) {
    pb::ProposalBucket bucket = table.get_bucket(index);
    RETURN_IF_ERROR(apply_change(request, 1, bucket));
    count += std::ranges::count(bucket.rules(), 0, &pb::ProposalRule::close_unix_ns);
  }
  return count;
}

}  // namespace

ProposalService::ProposalService(Clock& clock, ClusterView& view, RpcServer& rpc_server, Coordinator& coordinator,
                                 ManagerService& manager_service)
    : clock_(clock),
      view_(view),
      coordinator_(coordinator),
      manager_service_(manager_service),
      table_(clock, view, coordinator) {
  register_audited_method<pb::ChangeProposals>(rpc_server, std::bind_front(&ProposalService::change_proposals, this));
  rpc_server.register_method<pb::ListProposals>(Access::kAdmin,
                                                std::bind_front(&ProposalService::list_proposals, this));
  manager_service.add_manager_task(std::bind_front(&ProposalService::run_evaluation_loop, this));
}

Status ProposalService::check_change(const pb::ChangeProposals::Request& request) const {
  if (const pb::SiteRole role = view_.get_map().role(); is_read_only_site(role)) {
    return make_error(ErrorCode::kReadOnlySite, "change proposals at the primary site; site {} is read-only: {}",
                      view_.get_settings().site_name(), get_read_only_cause(role));
  }
  if (view_.get_format_version() < 2) {
    return Error{ErrorCode::kUnsupportedVersion, "the rules of proposals need format 2 on every server of the site"};
  }
  if (request.paths().empty() || request.paths_size() > kMaxChangePathCount) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} paths, expected 1 to {}", request.paths_size(),
                      kMaxChangePathCount);
  }
  for (const std::string& path : request.paths()) {
    RETURN_IF_ERROR(validate_path(path));
    if (get_proposal_path(path) != path) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not a proposal, expected /BEAMLINE/PROPOSAL", path);
    }
    if (const std::string_view dataset = get_directory_dataset(view_.get_settings(), path); dataset != path) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not a proposal; it lies in dataset {}", path, dataset);
    }
  }
  ASSIGN_OR_RETURN(const std::size_t quota_count, count_open_quotas(table_, request));
  if (quota_count <= std::max(kMaxOpenQuotaCount, table_.get_quotas().size())) return {};
  return make_error(ErrorCode::kLimitExceeded, "{} open proposals would have a quota; the limit is {}, so close some",
                    quota_count, kMaxOpenQuotaCount);
}

Task<Result<pb::ChangeProposals::Response>> ProposalService::change_proposals(CallContext& call,
                                                                              pb::ChangeProposals::Request request) {
  CO_RETURN_IF_ERROR(co_await table_.load_changes());
  CO_RETURN_IF_ERROR(check_change(request));
  BucketChanges changes;
  for (const std::string& path : request.paths()) {
    changes[get_proposal_bucket_index(path)] = [&](pb::ProposalBucket& bucket) {
      return apply_change(request, to_unix_nanoseconds(clock_.get_wall_time()), bucket,
                          view_.get_format_version() >= 3);
    };
  }
  CO_RETURN_IF_ERROR(co_await store_changes(std::move(changes), call.deadline));
  const std::uint64_t serial = view_.get_map().proposals().serial();
  while (view_.get_map().proposals().evaluated_serial() < serial) {
    if (!co_await clock_.wait_for_notification(view_.get_map_change_condition(), call.deadline)) {
      co_return Error{ErrorCode::kTimeout, "the change is stored, but the manager or a shard has not confirmed it"};
    }
  }
  co_return pb::ChangeProposals::Response{};
}

Task<Status> ProposalService::store_bucket(std::uint32_t index, const BucketChange& change_bucket, Deadline deadline) {
  const std::string key = make_proposal_bucket_key(index);
  while (true) {
    CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, co_await coordinator_.get_entry(key, deadline));
    CO_ASSIGN_OR_RETURN(pb::ProposalBucket bucket, decode_proposal_bucket(entry, index));
    CO_RETURN_IF_ERROR(change_bucket(bucket));
    std::string value = bucket.SerializeAsString();
    if (value == entry.value) co_return Status{};
    const auto revision = co_await coordinator_.compare_and_swap(key, entry.revision, std::move(value), deadline);
    if (!revision.has_error(ErrorCode::kConflict)) co_return to_status(revision);
  }
}

Task<Status> ProposalService::store_changes(BucketChanges changes, Deadline deadline) {
  // Concurrent writes share the coordinator's syncs.
  std::vector<Task<Status>> writes;
  for (const auto& [index, change_bucket] : changes) writes.push_back(store_bucket(index, change_bucket, deadline));
  for (const Status& status : co_await wait_for_all(std::move(writes))) CO_RETURN_IF_ERROR(status);
  const auto announce_buckets = [&](pb::ClusterMap& map) {
    pb::ProposalState& state = *map.mutable_proposals();
    state.set_serial(state.serial() + 1);
    state.mutable_bucket_serials()->Resize(kProposalBucketCount, 0);
    for (const auto& [index, change_bucket] : changes)
      state.set_bucket_serials(static_cast<int>(index), state.serial());
    return Status{};
  };
  co_return co_await manager_service_.change_map(announce_buckets, deadline);
}

Task<Result<pb::ListProposals::Response>> ProposalService::list_proposals(CallContext& /*call*/,
                                                                          pb::ListProposals::Request request) {
  CO_RETURN_IF_ERROR(co_await manager_service_.wait_for_stored_map());
  CO_RETURN_IF_ERROR(co_await table_.load_changes());
  pb::ListProposals::Response response;
  for (int index = 0; std::cmp_less(index, kProposalBucketCount); ++index) {
    const pb::ProposalBucket& bucket = table_.get_bucket(index);
    if (index >= request.known_digests_size() || request.known_digests(index) != compute_bucket_digest(bucket)) {
      *response.add_buckets() = bucket;
    }
  }
  co_return response;
}

Task<Result<pb::ListProposals::Request>> ProposalService::make_copy_request() {
  CO_RETURN_IF_ERROR(co_await table_.load_changes());
  pb::ListProposals::Request request;
  for (std::uint32_t index = 0; index < kProposalBucketCount; ++index) {
    request.add_known_digests(compute_bucket_digest(table_.get_bucket(index)));
  }
  co_return request;
}

Task<Status> ProposalService::adopt_buckets(pb::ListProposals::Response response, Deadline deadline) {
  const bool is_replica = view_.get_map().role() == pb::SITE_ROLE_REPLICA;
  BucketChanges changes;
  for (const pb::ProposalBucket& peer_bucket : response.buckets()) {
    if (peer_bucket.index() >= kProposalBucketCount) {
      co_return make_error(ErrorCode::kInternal, "the peer site sent proposal bucket {}", peer_bucket.index());
    }
    const pb::ProposalBucket& known = table_.get_bucket(peer_bucket.index());
    if (compute_bucket_digest(merge_buckets(known, peer_bucket, is_replica)) == compute_bucket_digest(known)) continue;
    changes[peer_bucket.index()] = [&peer_bucket, is_replica](pb::ProposalBucket& bucket) {
      bucket = merge_buckets(bucket, peer_bucket, is_replica);
      return Status{};
    };
  }
  if (changes.empty()) co_return Status{};
  co_return co_await store_changes(std::move(changes), deadline);
}

Task<void> ProposalService::run_evaluation_loop(ActiveManager& manager) {
  manager.add_status_source([this, &manager](pb::SiteStatus& status) {
    for (pb::ProposalStatus& proposal : list_proposal_statuses(table_, manager.get_shard_summaries())) {
      *status.add_proposals() = std::move(proposal);
    }
  });
  const auto evaluate_map = [&](const pb::ClusterMap& map) {
    return map.proposals().serial() != table_.get_serial()
               ? map.proposals()
               : evaluate_proposals(map, table_, manager.get_shard_summaries(), clock_.get_wall_time());
  };
  const auto update_map = [&](pb::ClusterMap& map) {
    *map.mutable_proposals()->mutable_refusals() = view_.get_map().proposals().refusals();
    *map.mutable_proposals() = evaluate_map(map);
    return Status{};
  };
  // While the coordinator does not answer, the refusals reach the servers through their heartbeats.
  bool has_unstored_refusals = true;
  const auto publish_refusals = [&] { has_unstored_refusals |= view_.replace_refusals(evaluate_map(view_.get_map())); };
  while (!view_.get_map().has_proposals()) co_await view_.get_map_change_condition().wait();
  while (true) {
    co_await table_.wait_until_loaded();
    if (std::exchange(has_unstored_refusals, false) ||
        evaluate_map(view_.get_map()).SerializeAsString() != view_.get_map().proposals().SerializeAsString()) {
      TaskGroup publisher;
      publisher.spawn_task([&]() -> Task<void> {
        while (true) {
          co_await clock_.sleep_for(view_.get_failure_timeout());
          publish_refusals();
        }
      });
      const Deadline deadline = clock_.get_deadline(kMapChangeFactor * view_.get_failure_timeout());
      const Status status = co_await manager_service_.change_map(update_map, deadline);
      if (!status.is_ok()) log_warning("cannot store the refusals of proposals: {}", status.get_error().message);
      has_unstored_refusals |= !status.is_ok();
      publish_refusals();
    }
    co_await clock_.sleep_for(view_.get_failure_timeout() / 2);
  }
}

}  // namespace paldera
