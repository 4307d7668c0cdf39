#include "base/log.h"
#include "base/path.h"
#include "base/text_format.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "proto/proposals.pb.h"
#include "topology/proposal_refusals.h"

namespace paldera {
namespace {

Task<Status> change_proposals(Session& session, const pb::ChangeProposals::Request& request) {
  Client& client = session.get_client();
  CO_RETURN_IF_ERROR(co_await client.call_site<pb::ChangeProposals>(request));
  const int wait_factor = request.is_closed() ? kOldClientCloseNoticeFactor : kMapPropagationFactor;
  co_await session.get_clock().sleep_for(wait_factor * client.get_view().get_failure_timeout());
  co_return Status{};
}

Task<void> print_rule(Session& session, const pb::ProposalRule& rule) {
  const bool is_closed = rule.close_unix_ns() != 0;
  const std::string close_time = format_unix_time(rule.close_unix_ns());
  JsonObject json;
  json.add_string("path", rule.path()).add_boolean("closed", is_closed);
  is_closed ? json.add_string("closed_at", close_time) : json.add_null("closed_at");
  rule.quota_bytes() != 0 ? json.add_number("quota_bytes", rule.quota_bytes()) : json.add_null("quota_bytes");
  co_await session.print_result(
      json,
      fmt::format("{}: {}, {}", escape_control_characters(rule.path()), is_closed ? "closed at " + close_time : "open",
                  rule.quota_bytes() != 0 ? "quota " + format_size(rule.quota_bytes()) : "no quota"));
}

Task<Status> list_proposals(Session& session) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.get_client().call_site<pb::ListProposals>({}));
  std::map<std::string_view, const pb::ProposalRule*> rules;
  for (const pb::ProposalBucket& bucket : response.buckets()) {
    for (const pb::ProposalRule& rule : bucket.rules()) rules[rule.path()] = &rule;
  }
  for (const auto& [path, rule] : rules) co_await print_rule(session, *rule);
  co_return Status{};
}

Result<std::uint64_t> parse_quota(const std::string& text) {
  if (text == "none") return 0;
  ASSIGN_OR_RETURN(const std::uint64_t quota_bytes, parse_size(text));
  if (quota_bytes != 0) return quota_bytes;
  return Error{ErrorCode::kInvalidArgument, "the quota is 0: pass 'none' to remove it, or close the proposal"};
}

ValueSetter append_path(pb::ChangeProposals::Request& request) {
  return [&request](const std::string& text) -> Status {
    ASSIGN_OR_RETURN(*request.add_paths(), normalize_path(text));
    return {};
  };
}

void add_closing_command(Command command, bool is_closed) {
  auto& request = command.create_options<pb::ChangeProposals::Request>();
  request.set_is_closed(is_closed);
  command.add_repeated_argument("PROPOSAL", "Store path, such as /mx1/p2041", 1, append_path(request));
  command.set_client_action([&request](Session& session) { return change_proposals(session, request); });
}

}  // namespace

void add_proposal_commands(Command admin) {
  Command proposal = admin.add_command("proposal", "Set the quota of a proposal, or close it to writes");

  Command quota = proposal.add_command("quota", "Limit the size of a proposal");
  auto& request = quota.create_options<pb::ChangeProposals::Request>();
  quota.add_argument("PROPOSAL", "Store path, such as /mx1/p2041. It need not exist yet", append_path(request));
  quota.add_argument("SIZE", "A size such as 20TB, or 'none'", [&request](const std::string& text) -> Status {
    ASSIGN_OR_RETURN(const std::uint64_t quota_bytes, parse_quota(text));
    request.set_quota_bytes(quota_bytes);
    return {};
  });
  quota.set_client_action([&request](Session& session) { return change_proposals(session, request); });

  add_closing_command(proposal.add_command("close", "Refuse writes to proposals; open files can be completed"), true);
  add_closing_command(proposal.add_command("open", "Accept writes to closed proposals again"), false);
  proposal.add_command("list", "List the proposals that are closed or have a quota").set_client_action(list_proposals);
}

}  // namespace paldera
