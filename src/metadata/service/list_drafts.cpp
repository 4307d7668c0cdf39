#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/service/read_methods.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxScanKeyCount = 1024;

bool is_selected(const pb::ListDrafts::Request& request, const pb::DraftRecord& record) {
  if (!request.is_path_prefix()) return record.path() == request.path();
  return record.size() == 0 && record.path().starts_with(request.path());
}

}  // namespace

Task<Result<pb::ListDrafts::Response>> serve_list_drafts(ShardSession& session, const CallContext& call,
                                                         pb::ListDrafts::Request request) {
  if (!request.is_path_prefix()) {
    CO_RETURN_IF_ERROR(validate_path(request.path()));
    CO_RETURN_IF_ERROR(session.check_dataset_path(get_entry_dataset(session.get_settings(), request.path())));
    CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_WRITE, request.path()));
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  const ReadClass read_class = request.is_path_prefix() ? ReadClass::kScan : ReadClass::kWriterLookup;
  CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(call, read_class));
  pb::ListDrafts::Response response;
  if (request.first_draft_id() > request.last_draft_id()) co_return response;
  const std::uint64_t key_id = get_key_id(*call.principal);
  std::size_t key_count = 0;
  std::size_t size_bytes = 0;
  const auto add_draft = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(1);
    const std::uint64_t draft_id = take_key_integer(key);
    if (++key_count > kMaxScanKeyCount || size_bytes > kMaxPageBytes) {
      response.set_next_draft_id(draft_id);
      return false;
    }
    const auto record = parse_record<pb::DraftRecord>(value);
    const bool is_own_upload = record.kind() == pb::DRAFT_KIND_MULTIPART && record.key_id() == key_id &&
                               is_selected(request, record) &&
                               call.principal->has_permission(pb::PERMISSION_WRITE, record.path());
    // A server asks whether anybody writes below the prefix.
    if (is_own_upload ||
        (call.principal->is_server() && request.is_path_prefix() && record.path().starts_with(request.path()))) {
      pb::ListDrafts::Draft& draft = *response.add_drafts();
      draft.set_draft_id(draft_id);
      draft.set_path(record.path());
      draft.set_list_id(record.list_id());
      draft.set_change_unix_ns(record.change_unix_ns());
      *draft.mutable_attributes() = record.attributes();
      size_bytes += value.size();
    }
    return true;
  };
  session.get_state().scan_range(make_key(Table::kDraft, request.first_draft_id()),
                                 get_prefix_end(make_key(Table::kDraft, request.last_draft_id())), add_draft);
  co_return response;
}

}  // namespace paldera::metadata
