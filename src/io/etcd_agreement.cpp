#include "io/etcd_agreement.h"

#include <algorithm>

#include "base/log.h"
#include "io/base64.h"
#include "io/etcd_value.h"

namespace paldera {
namespace {

using nlohmann::json;

// Absent for a member that does not have the revision.
using Vote = std::optional<EtcdAnswer>;

// A transaction without writes is a linearizable read.
json make_read_request(const json& ranges) {
  json request;
  for (const json& range : ranges) request["success"].emplace_back()["request_range"] = range;
  return request;
}

EtcdAnswer parse_answer(const json& body) {
  EtcdAnswer answer;
  for (const json& operation : get_json_field(body, "responses")) answer.push_back(parse_etcd_range(operation));
  return answer;
}

bool is_damaged(const EtcdAnswer& answer) {
  return std::ranges::any_of(answer,
                             [](const auto& range) { return std::ranges::any_of(range, is_etcd_value_damaged); });
}

bool is_same_vote(const Vote& first, const Vote& second) {
  if (!first || !second) return !first && !second;
  const auto is_same_entry = [](const CoordinatorEntry& left, const CoordinatorEntry& right) {
    return left.revision == right.revision && left.key == right.key && left.value == right.value;
  };
  return std::ranges::equal(*first, *second, [&](const auto& left, const auto& right) {
    return std::ranges::equal(left, right, is_same_entry);
  });
}

}  // namespace

std::vector<CoordinatorEntry> parse_etcd_range(const json& operation) {
  std::vector<CoordinatorEntry> entries;
  for (const json& pair : get_json_field(get_json_field(operation, "response_range"), "kvs")) {
    entries.push_back({decode_base64(get_json_string(pair, "key")).value_or(""),
                       decode_base64(get_json_string(pair, "value")).value_or(""),
                       get_json_integer(pair, "mod_revision")});
  }
  return entries;
}

Task<Result<EtcdAnswer>> EtcdAgreement::read_ranges(json ranges, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const EtcdReply reply,
                      co_await client_.call_cluster(kEtcdTransactionTarget, make_read_request(ranges), deadline));
  EtcdAnswer answer = parse_answer(reply.body);
  if (answer.size() != ranges.size()) {
    co_return make_error(ErrorCode::kUnavailable, "etcd answered {} of {} reads", answer.size(), ranges.size());
  }
  CO_RETURN_IF_ERROR(co_await confirm_answer(std::move(ranges), reply, answer, 1, deadline));
  co_return answer;
}

Task<Status> EtcdAgreement::confirm_answer(json ranges, const EtcdReply& reply, const EtcdAnswer& answer,
                                           std::size_t initial_count, Deadline deadline) {
  if (client_.has_single_voter()) {
    if (!is_damaged(answer)) co_return Status{};
    co_return make_error(ErrorCode::kUnavailable, "a value of etcd at {} does not match its checksum", reply.address);
  }
  const std::int64_t revision = get_json_integer(get_json_field(reply.body, "header"), "revision");
  for (json& range : ranges) {
    if (!range.contains("revision")) range["revision"] = revision;
  }
  const json request = make_read_request(ranges);
  std::map<std::string, Vote> votes{{reply.address, answer}};
  std::set<std::string> addresses{reply.address};
  while (true) {
    const EtcdMemberReply other =
        co_await client_.call_other_member(kEtcdTransactionTarget, request, addresses, initial_count, deadline);
    if (!other.body.is_ok() && !other.body.has_error(ErrorCode::kExpired)) {
      co_return make_error(ErrorCode::kTimeout,
                           "no other etcd member confirms the answer of {}, and {} contradict it: {}", reply.address,
                           votes.size() - 1, other.body.get_error().message);
    }
    const Vote vote = other.body.is_ok() ? Vote(parse_answer(*other.body)) : std::nullopt;
    const auto is_same = [&](const auto& entry) { return is_same_vote(entry.second, vote); };
    // A new member copies the database of the leader, so two members can have the same damage.
    if (std::ranges::none_of(votes, is_same) || (vote && is_damaged(*vote))) {
      votes[other.address] = vote;
      addresses.insert(other.address);
      continue;
    }
    for (const auto& entry : votes) {
      if (is_same(entry)) continue;
      log_error("two etcd members contradict the member at {} about revision {}", entry.first, revision);
      client_.replace_member(entry.first, other.address);
      if (outlier_handler_) outlier_handler_(entry.first);
    }
    if (is_same_vote(votes[reply.address], vote)) co_return Status{};
    co_return make_error(ErrorCode::kUnavailable, "the etcd member at {} is damaged", reply.address);
  }
}

}  // namespace paldera
