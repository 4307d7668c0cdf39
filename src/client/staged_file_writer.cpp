#include "client/staged_file_writer.h"

#include <algorithm>
#include <set>

#include "client/buffered_file_writer.h"
#include "topology/attribute_size.h"
#include "topology/entry_identity.h"

namespace paldera {
namespace {

// From the first change after a version to the start of the next one.
constexpr Duration kPublicationDelay = 50ms;
// A version has at most this many new extents, by the worst case of each row that it changes. The shard accepts twice
// as many.
constexpr std::size_t kMaxVersionExtentCount = 4096;
constexpr std::size_t kOverwrittenRowExtentCount = 128;
constexpr std::size_t kMaxAttributeBytes = 32 * kKiB;

// The change that has the effect of both. It names each extended attribute once.
pb::Attributes combine_changes(pb::Attributes first, const pb::Attributes& second) {
  auto& extended = *first.mutable_extended();
  const auto is_replaced = [&](const pb::ExtendedAttribute& attribute) {
    return std::ranges::find(second.extended(), attribute.name(), &pb::ExtendedAttribute::name) !=
           second.extended().end();
  };
  extended.erase(std::remove_if(extended.begin(), extended.end(), is_replaced), extended.end());
  first.MergeFrom(second);
  return first;
}

// A version must hold every write before it and none after it, so writes wait while it is stored.
class PublishingWriter final : public StagedFileWriter {
 public:
  PublishingWriter(WriteContext& context, ReadContext& read_context, std::string path)
      : context_(context),
        file_(context, read_context, std::move(path), {.accepts_identical = false, .recovers_after_finish = false}) {}

  Task<Status> open_file(pb::Mutation mutation) {
    const bool awaits_truncation = mutation.open_staged_file().awaits_truncation();
    CO_ASSIGN_OR_RETURN(entry_, co_await file_.open_staged_file(std::move(mutation)));
    awaits_truncation_ = awaits_truncation && entry_.size() > 0;
    co_return Status{};
  }

  const pb::Entry& get_entry() const override { return entry_; }
  std::uint64_t get_size() const override { return awaits_truncation_ ? entry_.size() : file_.get_size(); }

  Task<Status> write_data(std::uint64_t offset, Buffer data) override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    CO_RETURN_IF_ERROR(check_access());
    CO_RETURN_IF_ERROR(file_.check_open(offset, data.size()));
    for (std::size_t position = 0; position < data.size();) {
      const std::uint64_t row_index = (offset + position) / context_.row_bytes;
      const std::size_t size =
          std::min(data.size() - position, (row_index + 1) * context_.row_bytes - offset - position);
      if (extent_count_ >= kMaxVersionExtentCount) CO_RETURN_IF_ERROR(co_await publish_version(false));
      if (changed_rows_.insert(row_index).second) {
        extent_count_ += offset + position < get_size() ? kOverwrittenRowExtentCount : RowFragments::kMaxFragmentCount;
      }
      record_content_change();
      CO_RETURN_IF_ERROR(co_await file_.write_data(offset + position, data.get_slice(position, size)));
      position += size;
    }
    co_return Status{};
  }

  Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size) override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    CO_RETURN_IF_ERROR(check_access());
    co_return co_await file_.read_data(offset, size);
  }

  // A long truncation takes several versions, which must not precede earlier writes.
  Task<Status> truncate_file(std::uint64_t size) override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    if (awaits_truncation_ && size == 0 && status_.is_ok()) {
      status_ = co_await open_file(make_truncation());
      co_return status_;
    }
    CO_RETURN_IF_ERROR(check_access());
    if (size < get_size() && has_changes_) CO_RETURN_IF_ERROR(co_await publish_version(false));
    if (size != get_size()) record_content_change();
    co_return co_await file_.truncate_file(size);
  }

  Status change_attributes(const pb::Attributes& change) override {
    RETURN_IF_ERROR(check_access());
    pb::Attributes merged_change = combine_changes(attribute_change_, change);
    pb::Attributes result = combine_changes(combine_changes(entry_.attributes(), committing_change_), merged_change);
    result.mutable_extended()->erase(
        std::remove_if(result.mutable_extended()->begin(), result.mutable_extended()->end(),
                       [](const pb::ExtendedAttribute& attribute) { return !attribute.has_value(); }),
        result.mutable_extended()->end());
    const std::uint32_t format_version = context_.site.get_view().get_format_version();
    const std::size_t size_bytes =
        std::max(count_attribute_bytes(result, format_version), count_attribute_bytes(merged_change, format_version));
    if (size_bytes > kMaxAttributeBytes) {
      return make_error(ErrorCode::kLimitExceeded, "the attributes of {} could have {} bytes; the limit is {}",
                        entry_.path(), size_bytes, kMaxAttributeBytes);
    }
    attribute_change_ = std::move(merged_change);
    schedule_publication();
    return {};
  }

  Task<Result<pb::Entry>> sync_file() override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    CO_RETURN_IF_ERROR(has_changes_ ? co_await publish_version(false) : status_);
    co_return entry_;
  }

  // A lease that awaits a truncation permits no commit.
  Task<Status> seal_file(DraftSeal seal) override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    if (!status_.is_ok() || awaits_truncation_) co_return status_;
    file_.begin_seal(std::move(seal));
    co_return co_await publish_version(false);
  }

  Task<Result<pb::Entry>> close_file() override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    CO_RETURN_IF_ERROR(co_await (awaits_truncation_ ? end_unused_lease() : publish_version(true)));
    status_ = make_error(ErrorCode::kInvalidArgument, "{} is already closed", entry_.path());
    co_return entry_;
  }

  Task<Status> abandon_file() override {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    status_ = make_error(ErrorCode::kInvalidArgument, "{} was abandoned", entry_.path());
    co_return co_await file_.discard_file();
  }

 private:
  Status check_access() const {
    if (!awaits_truncation_ || !status_.is_ok()) return status_;
    return make_error(ErrorCode::kPermissionDenied, "{} must first be truncated to size 0", entry_.path());
  }

  // If the lease has ended, the expected entry protects a later version or another file at the path.
  pb::Mutation make_truncation() const {
    pb::Mutation mutation;
    pb::ExpectedEntry& expected = *mutation.add_expected_entries();
    expected = make_expected_entry(entry_.path(), entry_);
    expected.mutable_identity()->set_staged_version(entry_.staged().version());
    mutation.mutable_open_staged_file()->set_path(entry_.path());
    mutation.mutable_open_staged_file()->set_truncates(true);
    return mutation;
  }

  Task<Status> end_unused_lease() {
    CO_RETURN_IF_ERROR(status_);
    status_ = co_await file_.discard_file();
    entry_.mutable_staged()->set_is_open(false);
    co_return status_;
  }

  void record_content_change() {
    attribute_change_.clear_modification_unix_ns();
    schedule_publication();
  }

  void schedule_publication() {
    if (!std::exchange(has_changes_, true))
      publication_time_ = context_.site.get_clock().get_deadline(kPublicationDelay);
    if (tasks_.get_task_count() == 0) tasks_.spawn_task(run_publications());
  }

  Task<void> run_publications() {
    Clock& clock = context_.site.get_clock();
    while (has_changes_ && status_.is_ok()) {
      co_await clock.sleep_until(publication_time_);
      const Semaphore::Permit lock = co_await mutex_.acquire_permit();
      // The next call returns a failure.
      if (has_changes_ && clock.get_time() >= publication_time_) static_cast<void>(co_await publish_version(false));
    }
  }

  // Requires the mutex.
  Task<Status> publish_version(bool closes_file) {
    CO_RETURN_IF_ERROR(status_);
    has_changes_ = false;
    changed_rows_.clear();
    extent_count_ = 0;
    committing_change_ = std::exchange(attribute_change_, {});
    file_.set_attributes(committing_change_);
    Result<pb::Entry> entry = co_await file_.commit_version(closes_file);
    file_.set_attributes({});
    committing_change_.Clear();
    status_ = to_status(entry);
    if (entry.is_ok()) entry_ = *std::move(entry);
    co_return status_;
  }

  WriteContext& context_;
  BufferedFileWriter file_;
  pb::Entry entry_;
  Status status_;
  bool awaits_truncation_ = false;
  pb::Attributes committing_change_;  // Of the version that is being published.
  // Since the last version.
  bool has_changes_ = false;
  pb::Attributes attribute_change_;
  std::set<std::uint64_t> changed_rows_;
  std::size_t extent_count_ = 0;
  TimePoint publication_time_;
  Semaphore mutex_{1};
  TaskGroup tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<StagedFileWriter>>> open_staged_writer(WriteContext& context, ReadContext& read_context,
                                                                   std::string path, StagedOpenOptions options) {
  pb::Mutation mutation;
  mutation.mutable_expected_entries()->Add(options.expected_entries.begin(), options.expected_entries.end());
  pb::Mutation::OpenStagedFile& request = *mutation.mutable_open_staged_file();
  request.set_path(path);
  request.set_creates_file(options.creates_file);
  request.set_is_exclusive(options.creates_file && options.is_exclusive);
  request.set_truncates(options.truncates);
  request.set_awaits_truncation(options.awaits_truncation);
  request.set_creates_parents(options.creates_file && options.creates_parents);
  *request.mutable_attributes() = std::move(options.attributes);
  request.set_writer_name(std::move(options.writer_name));
  auto writer = std::make_unique<PublishingWriter>(context, read_context, std::move(path));
  CO_RETURN_IF_ERROR(co_await writer->open_file(std::move(mutation)));
  co_return writer;
}

}  // namespace paldera
