#include "simulation/simulator/late_request_workload.h"

namespace paldera {
namespace {

const std::string kDatasetPath = "/late/p/d";
// About two round trips, so that the cut often falls between the lookup and the mutation.
constexpr Duration kMaxCutDelay = 1500us;

}  // namespace

Task<Result<pb::Entry>> LateRequestWorkload::rewrite_file(std::string path,
                                                          std::unique_ptr<StagedFileWriter> open_file) {
  const Buffer bytes = Buffer::copy_from(random_.generate_bytes(100));
  if (open_file) {
    CO_RETURN_IF_ERROR(co_await open_file->write_data(0, bytes));
    CO_RETURN_IF_ERROR(co_await open_file->close_file());
  } else {
    CO_RETURN_IF_ERROR(co_await writer_.put_file(path, bytes));
  }
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await writer_.look_up_entry(path));
  model_.check_property(entry.checksum() == compute_checksum(bytes), "{} lacks the bytes that were just saved", path);
  co_return entry;
}

Task<void> LateRequestWorkload::run_operation() {
  if (operation_count_ == 0 && !(co_await writer_.stage_dataset(kDatasetPath)).is_ok()) co_return;
  const std::string path = fmt::format("{}/{}", kDatasetPath, operation_count_++);
  if (!(co_await writer_.put_file(path, Buffer::copy_from("old"))).is_ok()) co_return;
  std::unique_ptr<StagedFileWriter> open_file;
  if (random_.generate_below(2) == 0) {
    auto opened = co_await writer_.open_staged_file(path, {});
    if (!opened.is_ok()) co_return;
    open_file = *std::move(opened);
  }
  pb::Mutation mutation;
  if (random_.generate_below(2) == 0) {
    mutation.mutable_delete_file()->set_path(path);
  } else {
    mutation.mutable_rename()->set_old_path(path);
    mutation.mutable_rename()->set_new_path(path + ".moved");
  }

  Status caller_status;
  TaskGroup request;
  request.spawn_task([&]() -> Task<void> {
    static_cast<void>(co_await gateway_.apply_checked_mutation(mutation, [&](const auto&) { return caller_status; }));
  });
  co_await writer_.get_runtime().clock.sleep_for(Duration(random_.generate_below(kMaxCutDelay.count())));
  network_.set_isolated(gateway_host_name_, true);
  caller_status = Error{ErrorCode::kUnavailable, "the caller has disconnected"};
  const Result<pb::Entry> saved = co_await rewrite_file(path, std::move(open_file));
  network_.set_isolated(gateway_host_name_, false);
  co_await request.join_tasks();

  // The site may be full, or the request may have arrived in time and removed the open file.
  if (!saved.is_ok()) co_return;
  const Result<pb::Entry> entry = co_await writer_.look_up_entry(path);
  model_.check_property(entry.is_ok() && entry->checksum() == saved->checksum(),
                        "a request whose caller had given up destroyed the later bytes of {}", path);
}

Task<void> LateRequestWorkload::finish_dataset() {
  if (operation_count_ == 0) co_return;
  // A writer that was destroyed after an error keeps its file open until its lease ends.
  Status status = co_await writer_.finish_dataset(kDatasetPath, false);
  while (status.has_error(ErrorCode::kNotEmpty) || status.has_error(ErrorCode::kFull)) {
    co_await writer_.get_runtime().clock.sleep_for(1s);
    status = co_await writer_.finish_dataset(kDatasetPath, false);
  }
  model_.require_success(status, "finish", kDatasetPath);
}

}  // namespace paldera
