#include "client/row_store.h"

#include "base/log.h"
#include "client/dataset_appender.h"

namespace paldera {
namespace {

constexpr Duration kStallLogInterval = 200ms;

}  // namespace

RowStore::RowStore(SiteConnection& site)
    : site_(site),
      health_(10 * site.get_view().get_failure_timeout()),
      rewrite_policy_(site.get_view()),
      wan_window_(site.get_view().get_failure_timeout(), site.get_options().memory_budget_bytes),
      append_window_(site.get_view().get_failure_timeout(), kMaxCellBytes * site.get_code().get_total_count()) {
  window_tasks_.spawn_task(append_window_.run_turns());
}

RowStore::~RowStore() = default;

DatasetAppender& RowStore::get_dataset_appender(const std::string& dataset_path) {
  const auto [entry, is_new] = datasets_.try_emplace(dataset_path);
  if (is_new) {
    entry->second = std::make_unique<DatasetAppender>(*this, dataset_path);
    dataset_tasks_.spawn_task([this, entry]() -> Task<void> {
      co_await entry->second->run_until_idle();
      datasets_.erase(entry);
    });
  }
  return *entry->second;
}

void RowStore::store_row(const std::string& dataset_path, const std::shared_ptr<PendingRow>& row) {
  if (!site_.get_options().remote_site) return get_dataset_appender(dataset_path).enqueue_row(row);
  const std::uint64_t wire_bytes = row->encoded.get_cell_size() * site_.get_code().get_total_count();
  window_tasks_.spawn_task(enqueue_remote_row(dataset_path, row, wire_bytes));
}

// Appends that queue in a slow link time out and are sent again, and segments that wait for their rows are sealed.
Task<void> RowStore::enqueue_remote_row(std::string dataset_path, std::weak_ptr<PendingRow> weak_row,
                                        std::uint64_t wire_bytes) {
  co_await wan_window_.acquire_bytes(wire_bytes);
  const TimePoint start_time = site_.get_clock().get_time();
  std::shared_ptr<void> permit(&wan_window_, [this, wire_bytes, start_time](WanWindow* window) {
    window->release_bytes(wire_bytes, site_.get_clock().get_time() - start_time);
  });
  const std::shared_ptr<PendingRow> row = weak_row.lock();
  if (!row) co_return;
  row->wan_permit = std::move(permit);
  get_dataset_appender(dataset_path).enqueue_row(row);
}

void RowStore::rewrite_row(const std::string& dataset_path, const std::shared_ptr<PendingRow>& row,
                           const Error& error) {
  std::exchange(row->segment, nullptr)->mark_sealed();
  get_dataset_appender(dataset_path).retry_row(row, error);
}

pb::OpenSegment::Request RowStore::make_open_request(const std::string& dataset_path, std::uint64_t minimum_length,
                                                     std::uint64_t requested_length) {
  pb::OpenSegment::Request request;
  request.set_shard_id(site_.get_shard_id(dataset_path));
  request.set_dataset_path(dataset_path);
  request.set_client_id(site_.get_client_id());
  request.set_request_serial(site_.allocate_request_serial());
  // create_file() has admitted every file that has rows (I12).
  request.set_continues_file(true);
  request.set_is_relocation(site_.get_options().is_relocation);
  request.set_minimum_length(minimum_length);
  request.set_requested_length(std::clamp(requested_length, minimum_length, site_.get_settings().chunk_size_bytes()));
  return request;
}

Task<Result<std::shared_ptr<SegmentWriter>>> RowStore::open_segment(pb::OpenSegment::Request request, Deadline deadline,
                                                                    Duration& admission_delay) {
  const TimePoint request_time = site_.get_clock().get_time();
  for (const ServerId server_id : health_.list_suspects(request_time)) {
    request.add_excluded_server_ids(to_integer(server_id));
  }
  CO_ASSIGN_OR_RETURN(auto response, co_await site_.get_router().call_leader<pb::OpenSegment>(request, deadline));
  admission_delay = Duration(response.admission_delay_ns());
  const pb::Segment& opened = response.location().segment();
  if (std::cmp_not_equal(opened.chunks_size(), site_.get_code().get_total_count())) {
    co_return make_error(ErrorCode::kInternal, "segment {} has {} chunks", SegmentId{opened.segment_id()},
                         opened.chunks_size());
  }
  const std::string& dataset_path = request.dataset_path();

  SegmentWriter::Callbacks callbacks{[this, dataset_path](bool is_acknowledged) {
                                       if (const auto found = datasets_.find(dataset_path); found != datasets_.end())
                                         found->second->handle_append_end(is_acknowledged);
                                     },
                                     [this, dataset_path](const std::shared_ptr<PendingRow>& row, const Error& error) {
                                       get_dataset_appender(dataset_path).retry_row(row, error);
                                     },
                                     [this, dataset_path] {
                                       const auto found = datasets_.find(dataset_path);
                                       return found != datasets_.end() && found->second->is_waiting_for_window();
                                     }};
  auto segment =
      std::make_shared<SegmentWriter>(site_, health_, rewrite_policy_, append_window_, request,
                                      std::move(*response.mutable_location()), request_time, std::move(callbacks));
  segment_tasks_.spawn_task([segment] { return segment->run_until_released(); });
  co_return segment;
}

void RowStore::log_stall(const std::string& dataset_path, std::string_view verb,
                         const std::optional<std::string>& description) {
  if (!description || site_.get_clock().get_time() < next_stall_log_time_) return;
  next_stall_log_time_ = site_.get_clock().get_deadline(kStallLogInterval);
  log_warning("writes to {} (shard {}) {} stalled for {}", dataset_path, site_.get_shard_id(dataset_path), verb,
              *description);
}

Task<void> RowStore::release_segments() {
  for (const auto& [dataset_path, writer] : datasets_) writer->retire_segments();
  const auto join_segments = [](TaskGroup& tasks) -> Task<Status> {
    co_await tasks.join_tasks();
    co_return Status{};
  };
  const Deadline deadline = site_.get_clock().get_deadline(4 * site_.get_view().get_failure_timeout());
  (void)co_await run_with_deadline(site_.get_clock(), deadline, join_segments(segment_tasks_));
}

}  // namespace paldera
