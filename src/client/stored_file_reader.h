#pragma once

#include "client/layout_cache.h"
#include "client/row_fetcher.h"

namespace paldera {

// Reads a closed file or a draft. A range is split into spans, each a hole or adjacent rows of one segment, which are
// fetched concurrently and delivered in order.
class StoredFileReader final : public FileReader {
 public:
  // `first_page` may be empty, and begins at `page_offset`. For a staged file it reads the version of `entry`.
  static std::unique_ptr<StoredFileReader> open_file(ReadContext& context, std::string dataset_path, pb::Entry entry,
                                                     pb::Layout first_page, std::uint64_t page_offset = 0);
  // For the draft's writer, which reads only ranges that it knows to be committed. A hole is an error.
  static std::unique_ptr<StoredFileReader> open_draft(ReadContext& context, std::string dataset_path, std::string path,
                                                      std::uint64_t draft_id);
  StoredFileReader(ReadContext& context, pb::GetLayout::Request request, pb::Entry entry);

  // Its reads then wait out an outage as a write does, instead of failing within seconds.
  void set_part_of_write() { is_part_of_write_ = true; }

  const pb::Entry& get_entry() const override { return entry_; }
  bool is_redirected() const override { return is_redirected_; }
  void mark_redirected() { is_redirected_ = true; }

  Task<Result<BufferList>> read_range(std::uint64_t offset, std::uint64_t size) override;
  std::optional<Duration> get_last_disk_wait() const override { return last_disk_wait_; }
  Task<Status> stream_range(std::uint64_t offset, std::uint64_t size, Consumer consumer) override;
  Task<Result<std::vector<DataRange>>> list_data_ranges(std::uint64_t offset, std::uint64_t size) override;
  Task<Result<VerifyReport>> verify_file() override;
  Task<Result<FileHealth>> get_health() override;

 private:
  struct Span {
    std::span<const pb::Extent* const> extents;  // None for a hole.
    std::uint64_t end_offset = 0;
  };
  struct SpanPermits {
    Semaphore::Permit fetch;
    FairBudget::Permit shared;
  };
  using SpanConsumer = std::function<Task<Status>(FetchedRange)>;

  // The first span of the range. It has one row at least, and more only within `max_bytes`.
  static Span find_span(const LayoutPage& page, std::uint64_t begin_offset, std::uint64_t end_offset,
                        std::uint64_t max_bytes);
  std::uint64_t get_max_span_bytes() const;
  // Read-ahead does not wait, and gets nothing if memory is short.
  Task<std::optional<SpanPermits>> reserve_span(Span span, std::uint64_t size, bool is_read_ahead);
  Task<Status> stream_spans(std::uint64_t offset, std::uint64_t size, bool reads_all_cells, SpanConsumer consumer);
  Task<Result<FetchedRange>> fetch_with_retries(std::uint64_t begin_offset, std::uint64_t end_offset, FetchMode mode);
  Task<Result<FetchedRange>> fetch_span(const LayoutPage& page, std::uint64_t begin_offset, Span span, FetchMode mode);
  Task<void> report_wrong_cell(const pb::SegmentLocation& location, std::uint32_t chunk_index,
                               std::uint64_t file_offset);
  Error add_file_context(Error error) const { return add_context(std::move(error), "cannot read " + entry_.path()); }

  ReadContext& context_;
  pb::Entry entry_;
  bool is_part_of_write_ = false;
  LayoutCache layout_;
  std::shared_ptr<void> read_lease_;
  bool is_redirected_ = false;
  std::optional<Duration> last_disk_wait_;
};

}  // namespace paldera
