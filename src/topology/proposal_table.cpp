#include "topology/proposal_table.h"

#include "base/checksum.h"
#include "base/log.h"

namespace paldera {
namespace {

constexpr int kReadTimeoutFactor = 8;  // In failure timeouts.

}  // namespace

std::uint32_t get_proposal_bucket_index(std::string_view proposal_path) {
  return compute_checksum(as_byte_span(proposal_path)) % kProposalBucketCount;
}

std::string make_proposal_bucket_key(std::uint32_t bucket_index) {
  return fmt::format("site/proposals/{}", bucket_index);
}

Result<pb::ProposalBucket> decode_proposal_bucket(const CoordinatorEntry& entry, std::uint32_t bucket_index) {
  pb::ProposalBucket bucket;
  if (!bucket.ParseFromString(entry.value)) {
    return make_error(ErrorCode::kDataLoss, "the value of coordinator key {} is malformed", entry.key);
  }
  bucket.set_index(bucket_index);
  return bucket;
}

ProposalTable::ProposalTable(Clock& clock, ClusterView& view, Coordinator& coordinator)
    : clock_(clock), view_(view), coordinator_(coordinator) {
  for (std::uint32_t index = 0; index < kProposalBucketCount; ++index) buckets_[index].set_index(index);
}

Task<Status> ProposalTable::load_changes() {
  if (serial_ == view_.get_map().proposals().serial()) co_return Status{};
  const Semaphore::Permit permit = co_await load_mutex_.acquire_permit();
  const pb::ProposalState state = view_.get_map().proposals();
  for (std::uint32_t index = 0; index < kProposalBucketCount; ++index) {
    const std::uint64_t bucket_serial =
        std::cmp_less(index, state.bucket_serials_size()) ? state.bucket_serials(static_cast<int>(index)) : 0;
    if (bucket_serial == bucket_serials_[index]) continue;
    const Deadline deadline = clock_.get_deadline(kReadTimeoutFactor * view_.get_failure_timeout());
    CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry,
                        co_await coordinator_.get_entry(make_proposal_bucket_key(index), deadline));
    CO_ASSIGN_OR_RETURN(pb::ProposalBucket bucket, decode_proposal_bucket(entry, index));
    install_bucket(std::move(bucket));
    bucket_serials_[index] = bucket_serial;
  }
  serial_ = state.serial();
  co_return Status{};
}

void ProposalTable::install_bucket(pb::ProposalBucket bucket) {
  pb::ProposalBucket& installed = buckets_[bucket.index()];
  for (const pb::ProposalRule& rule : installed.rules()) {
    quotas_.erase(rule.path());
    close_times_.erase(rule.path());
  }
  installed = std::move(bucket);
  for (const pb::ProposalRule& rule : installed.rules()) {
    if (rule.close_unix_ns() != 0) {
      close_times_[rule.path()] = rule.close_unix_ns();
    } else {
      quotas_[rule.path()] = rule.quota_bytes();
    }
  }
}

Task<void> ProposalTable::wait_until_loaded() {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const Status status = co_await load_changes();
    if (status.is_ok()) co_return;
    if (is_first_attempt) log_warning("cannot read the rules of the proposals: {}", status.get_error().message);
    co_await clock_.sleep_for(view_.get_failure_timeout());
  }
}

Task<void> ProposalTable::follow_changes() {
  while (true) {
    while (serial_ == view_.get_map().proposals().serial()) co_await view_.get_map_change_condition().wait();
    co_await wait_until_loaded();
  }
}

}  // namespace paldera
