#include "metadata/service/sealed_drafts.h"

#include <algorithm>

#include "metadata/service/draft_scan.h"

namespace paldera::metadata {

Task<void> SealedDrafts::load_drafts(const KeyValueReader& state, Duration reconnection_timeout) {
  const Deadline deadline = clock_.get_deadline(reconnection_timeout);
  co_await scan_drafts(state, [&](std::uint64_t draft_id, std::string_view value) {
    const auto record = parse_record<pb::DraftRecord>(value);
    if (record.has_seal()) put_draft(draft_id, record).reconnection_deadline = deadline;
  });
  is_loaded_ = true;
  drafts_changed_.notify_all();
}

Task<void> SealedDrafts::wait_until_loaded() {
  while (!is_loaded_ && !has_ended_) co_await drafts_changed_.wait();
}

void SealedDrafts::record_effects(const CommandEffects& effects) {
  for (const auto& [draft_id, exists] : effects.changed_drafts) {
    if (const auto sealed = effects.sealed_drafts.find(draft_id); sealed != effects.sealed_drafts.end()) {
      put_draft(draft_id, sealed->second);
    } else {
      erase_draft(draft_id);
    }
  }
}

void SealedDrafts::end_leadership() {
  has_ended_ = true;
  drafts_changed_.notify_all();
  query_added_.notify_all();
}

SealedDrafts::Draft* SealedDrafts::find_draft(std::uint64_t draft_id) {
  const auto path = dataset_paths_.find(draft_id);
  return path == dataset_paths_.end() ? nullptr : &datasets_.at(path->second).at(draft_id);
}

SealedDrafts::Draft& SealedDrafts::put_draft(std::uint64_t draft_id, const pb::DraftRecord& record) {
  const std::string& dataset_path = dataset_paths_.try_emplace(draft_id, record.dataset_path()).first->second;
  Draft& draft = datasets_[dataset_path][draft_id];
  draft.reserved_name_key = record.reserved_name_key();
  draft.mount_id = record.seal().mount_id();
  draft.writer = {record.key_id(), record.seal().client_id()};
  draft.answer_deadline = clock_.get_deadline(kAnswerTimeout);
  return draft;
}

void SealedDrafts::erase_draft(std::uint64_t draft_id) {
  const auto path = dataset_paths_.extract(draft_id);
  if (!path) return;
  const auto dataset = datasets_.find(path.mapped());
  dataset->second.erase(draft_id);
  if (dataset->second.empty()) datasets_.erase(dataset);
  if (unanswered_ids_.erase(draft_id) > 0) drafts_changed_.notify_all();
}

Task<SealedDrafts::DraftIds> SealedDrafts::settle_drafts(DraftIds draft_ids) {
  if (draft_ids.empty()) co_return draft_ids;
  const std::uint64_t serial = ++last_serial_;
  const Deadline own_deadline = clock_.get_deadline(kAnswerTimeout);
  for (const std::uint64_t draft_id : draft_ids) {
    Draft* const draft = find_draft(draft_id);
    if (draft == nullptr) continue;
    draft->asked_serial = serial;
    if (unanswered_ids_.insert(draft_id).second) draft->answer_deadline = own_deadline;
  }
  query_added_.notify_all();
  while (true) {
    Deadline deadline;
    std::erase_if(draft_ids, [&](std::uint64_t draft_id) {
      const Draft* const draft = find_draft(draft_id);
      // A draft that was never asked has been sealed again.
      if (draft == nullptr || draft->open_serial >= serial || draft->asked_serial < serial) return true;
      deadline = std::max({deadline, std::min(draft->answer_deadline, own_deadline), draft->reconnection_deadline});
      return false;
    });
    if (draft_ids.empty() || has_ended_ || clock_.get_time() >= deadline) co_return draft_ids;
    co_await clock_.wait_for_notification(drafts_changed_, deadline);
  }
}

Task<pb::ReportOpenDrafts::Response> SealedDrafts::serve_report(std::uint64_t leadership_id, std::uint64_t key_id,
                                                                pb::ReportOpenDrafts::Request request,
                                                                Deadline deadline) {
  const std::pair writer{key_id, request.client_id()};
  const bool is_own_query = request.answered_query().leadership_id() == leadership_id;
  const std::uint64_t answered_serial = is_own_query ? std::min(request.answered_query().serial(), last_serial_) : 0;
  for (const std::uint64_t draft_id : request.open_draft_ids()) {
    Draft* const draft = find_draft(draft_id);
    if (draft == nullptr || draft->writer != writer || answered_serial <= draft->open_serial) continue;
    draft->open_serial = answered_serial;
    draft->answer_deadline = clock_.get_deadline(kAnswerTimeout);
    if (answered_serial >= draft->asked_serial) unanswered_ids_.erase(draft_id);
    drafts_changed_.notify_all();
  }
  pb::ReportOpenDrafts::Response response;
  while (true) {
    for (const std::uint64_t draft_id : unanswered_ids_) {
      const Draft* const draft = find_draft(draft_id);
      if (draft != nullptr && draft->writer == writer && draft->asked_serial > answered_serial) {
        response.add_draft_ids(draft_id);
      }
    }
    if (!response.draft_ids().empty() || has_ended_ || clock_.get_time() >= deadline) break;
    co_await clock_.wait_for_notification(query_added_, deadline);
  }
  response.mutable_query()->set_leadership_id(leadership_id);
  response.mutable_query()->set_serial(last_serial_);
  co_return response;
}

}  // namespace paldera::metadata
