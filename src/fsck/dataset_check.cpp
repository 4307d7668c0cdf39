#include <map>

#include "fsck/checks.h"
#include "fsck/record_rules.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventsPerPage = 1000;

class DatasetCheck {
 public:
  DatasetCheck(FsckContext& context, std::string dataset_path) : context_(context), path_(std::move(dataset_path)) {}

  // Lists the entries at one sequence number first, because that state expires, then replays the events up to it.
  Task<Status> run_check() {
    const Status listing = co_await list_files(path_);
    const bool is_unlisted = listing.has_error(ErrorCode::kNotFound) && !listed_sequence_;
    if (!is_unlisted) CO_RETURN_IF_ERROR(listing);
    CO_RETURN_IF_ERROR(co_await replay_events());
    if (is_unlisted) co_return Status{};  // It was removed, so only its history remains.
    // A fenced site lists the entries of a history that a rejoin has discarded, but not its events.
    if (listed_sequence_ == UINT64_MAX) co_return Status{};
    // Staged entries have no events, and no snapshot that the counters could be compared with.
    if (!has_staged_entries_ && !dataset_.has_staging()) co_await compare_files();
    co_return Status{};
  }

 private:
  struct File {
    std::uint64_t size = 0;
    Checksum checksum = 0;
    bool is_bound = true;
    bool has_record = true;
  };

  const pb::SiteSettings& get_settings() const { return context_.client.get_view().get_settings(); }
  Task<void> report_error(std::string message) const {
    return context_.report_finding(Severity::kError, path_, std::move(message));
  }

  Task<Status> list_files(std::string directory) {
    pb::ListDirectory::Request request;
    request.set_path(std::move(directory));
    for (bool has_more = true; has_more;) {
      if (listed_sequence_) request.set_at_sequence(*listed_sequence_);
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.call_dataset<pb::ListDirectory>(path_, request));
      listed_sequence_ = page.at_sequence();
      has_more = page.has_more();
      for (const pb::Entry& entry : page.entries()) {
        request.set_start_after(get_sort_key(entry));
        has_staged_entries_ |= entry.has_staged();
        if (entry.type() == pb::ENTRY_TYPE_DIRECTORY && get_directory_dataset(get_settings(), entry.path()) == path_) {
          CO_RETURN_IF_ERROR(co_await list_files(entry.path()));
        } else if (entry.type() == pb::ENTRY_TYPE_FILE && entry.has_staged()) {
          CO_RETURN_IF_ERROR(co_await check_staged_file(entry));
        } else if (entry.type() == pb::ENTRY_TYPE_FILE &&
                   !listed_files_.try_emplace(entry.sequence(), File{entry.size(), entry.checksum()}).second) {
          co_await report_error(fmt::format("file {} has a second name, {}", entry.sequence(), entry.path()));
        }
      }
    }
    co_return Status{};
  }

  Task<Status> replay_events() {
    pb::ReadEvents::Request request;
    request.set_dataset_path(path_);
    request.set_limit(kEventsPerPage);
    request.set_includes_layouts(true);
    std::optional<pb::Dataset> target = std::nullopt;  // As of the first page, so that a writer cannot prolong this.
    while (!target || sequence_ < target->last_sequence()) {
      request.set_from_sequence(sequence_ + 1);
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.call_dataset<pb::ReadEvents>(path_, request));
      if (!target) target = page.dataset();
      for (int index = 0; index < page.events_size() && sequence_ < target->last_sequence(); ++index) {
        CO_RETURN_IF_ERROR(co_await replay_event(page.events(index), page.layouts(index)));
      }
      if (page.events().empty()) break;
    }
    if (sequence_ != target->last_sequence() || digest_ != target->last_digest()) {
      co_await report_error(fmt::format("the record ends at event {} with digest {}, the events at {} with digest {}",
                                        target->last_sequence(), format_checksum(target->last_digest()), sequence_,
                                        format_checksum(digest_)));
    }
    dataset_ = *std::move(target);
    co_return Status{};
  }

  Task<Status> replay_event(const pb::Event& event, const pb::Layout& layout) {
    const Status chain = check_event_chain(event, sequence_ + 1, digest_);
    if (!chain.is_ok()) co_await report_error(chain.get_error().message);
    sequence_ = event.sequence();
    digest_ = event.digest();
    ++context_.counts.event_count;

    const bool is_listed = sequence_ <= listed_sequence_.value_or(0);
    if (event.type() == pb::EVENT_TYPE_FILE || event.type() == pb::EVENT_TYPE_RECOVERED) {
      CO_ASSIGN_OR_RETURN(const bool has_record, co_await check_file(event, layout));
      if (has_record) ++context_.counts.file_count;
      if (is_listed) replayed_files_[sequence_] = {event.size(), event.checksum(), true, has_record};
    } else if (event.type() == pb::EVENT_TYPE_TRIMMED) {
      replayed_files_.clear();
    } else if (is_listed && (event.type() == pb::EVENT_TYPE_DELETE || event.type() == pb::EVENT_TYPE_RESTORE)) {
      const auto file = replayed_files_.find(event.file_id());
      if (file != replayed_files_.end()) file->second.is_bound = event.type() == pb::EVENT_TYPE_RESTORE;
    }
    co_return Status{};
  }

  // Returns false if the file has no record, which is correct after a purge.
  Task<Result<bool>> check_file(const pb::Event& event, const pb::Layout& first_page) {
    LayoutProgress first_progress;
    if (first_page.end_offset() >= event.size() &&
        check_layout_page(first_page, get_settings(), first_progress).is_ok() &&
        check_layout_end(first_progress, event).is_ok()) {
      co_return true;
    }
    pb::GetLayout::Request request;
    request.set_dataset_path(path_);
    request.set_file_id(event.sequence());
    co_return co_await check_layout(std::move(request), event);
  }

  // A file that has changed since the listing is skipped.
  Task<Status> check_staged_file(const pb::Entry& entry) {
    pb::GetLayout::Request request;
    request.set_dataset_path(path_);
    request.mutable_staged()->set_staged_id(entry.staged().staged_id());
    request.mutable_staged()->set_version(entry.staged().version());
    pb::Event expected;
    expected.set_size(entry.size());
    expected.set_checksum(entry.checksum());
    const Result<bool> has_record = co_await check_layout(std::move(request), expected);
    if (has_record.is_ok()) ++context_.counts.file_count;
    co_return has_record.has_error(ErrorCode::kExpired) ? Status{} : to_status(has_record);
  }

  Task<Result<bool>> check_layout(pb::GetLayout::Request request, const pb::Event& event) {
    for (LayoutProgress progress;;) {
      const auto page = co_await context_.call_dataset<pb::GetLayout>(path_, request);
      if (page.has_error(ErrorCode::kNotFound)) co_return false;
      if (page.has_error(ErrorCode::kDataLoss) || (page.is_ok() && page->entry().is_lost())) {
        co_await context_.report_finding(Severity::kWarning, event.path(), "is recorded as lost");
        co_return true;
      }
      CO_RETURN_IF_ERROR(page);
      const bool is_last_page = page->layout().end_offset() >= event.size() || page->layout().extents().empty();
      Status status = check_layout_page(page->layout(), get_settings(), progress);
      if (status.is_ok() && is_last_page) status = check_layout_end(progress, event);
      if (!status.is_ok()) {
        co_await context_.report_finding(Severity::kError, page->entry().path(), status.get_error().message);
      }
      if (!status.is_ok() || is_last_page) co_return true;
      request.set_offset(page->layout().end_offset());
    }
  }

  Task<void> compare_files() {
    std::uint64_t size_bytes = 0;
    const std::uint64_t file_count = listed_files_.size();
    for (const auto& [file_id, listed] : listed_files_) {
      size_bytes += listed.size;
      const auto file = replayed_files_.find(file_id);
      if (file == replayed_files_.end() || !file->second.is_bound || file->second.size != listed.size ||
          file->second.checksum != listed.checksum) {
        co_await report_error(fmt::format("the entry of file {} contradicts the events", file_id));
      } else if (!file->second.has_record && co_await is_unchanged_since_listing()) {
        co_await report_error(fmt::format("file {} has an entry and no record", file_id));
      }
    }
    for (const auto& [file_id, file] : replayed_files_) {
      if (file.is_bound && !listed_files_.contains(file_id)) {
        co_await report_error(fmt::format("file {} was not deleted and has no entry", file_id));
      }
    }
    if (dataset_.last_sequence() == listed_sequence_ &&
        (dataset_.file_count() != file_count || dataset_.size_bytes() != size_bytes)) {
      co_await report_error(fmt::format("the record counts {} files and {} bytes, the entries {} files and {} bytes",
                                        dataset_.file_count(), dataset_.size_bytes(), file_count, size_bytes));
    }
  }

  Task<bool> is_unchanged_since_listing() {
    pb::ReadEvents::Request request;
    request.set_dataset_path(path_);
    const auto response = co_await context_.call_dataset<pb::ReadEvents>(path_, request);
    co_return response.is_ok() && response->dataset().last_sequence() == listed_sequence_;
  }

  FsckContext& context_;
  std::string path_;
  std::optional<std::uint64_t> listed_sequence_;
  bool has_staged_entries_ = false;
  std::map<std::uint64_t, File> listed_files_;
  std::map<std::uint64_t, File> replayed_files_;
  std::uint64_t sequence_ = 0;
  Checksum digest_ = 0;
  pb::Dataset dataset_;
};

}  // namespace

Task<Status> check_dataset(FsckContext& context, std::string dataset_path) {
  ++context.counts.dataset_count;
  DatasetCheck check(context, std::move(dataset_path));
  co_return co_await check.run_check();
}

}  // namespace paldera
