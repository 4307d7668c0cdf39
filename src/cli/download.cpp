#include "cli/download.h"

#include "base/path.h"
#include "cli/exit_status.h"

namespace paldera {
namespace {

// An interrupted download of a smaller file leaves nothing behind.
constexpr std::uint64_t kMinResumableBytes = 16 * kMiB;

// Creates the file if `file` is null.
Result<std::shared_ptr<PendingFile>> write_batch(const OutputDirectory& directory, const std::string& local_path,
                                                 const pb::Attributes& attributes, std::shared_ptr<PendingFile> file,
                                                 const BufferList& batch) {
  if (file == nullptr) {
    ASSIGN_OR_RETURN(file, directory.create_file(local_path, attributes));
  }
  RETURN_IF_ERROR(file->append_data(batch));
  return file;
}

// Size and checksum alone would not tell all stored files apart.
std::string format_identity(const std::string& dataset_path, const pb::Entry& entry) {
  return fmt::format("{} {} {} {} {} {} {}\n", entry.size(), format_checksum(entry.checksum()), entry.sequence(),
                     entry.creation_unix_ns(), entry.staged().staged_id(), entry.staged().version(), dataset_path);
}

}  // namespace

Task<Status> download_file(EventLoop& loop, TransferPool& pool, FileReader& reader, OutputDirectory directory,
                           DownloadItem item) {
  const std::string& local_path = item.local_path;
  if (has_download_state_name(local_path)) co_return make_reserved_name_error(reader.get_entry().path());
  const ContentSummary expected{reader.get_entry().size(), reader.get_entry().checksum()};
  const pb::Attributes attributes = reader.get_entry().attributes();
  std::shared_ptr<PendingFile> file;
  BufferList batch;
  const auto flush_batch = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(file, co_await loop.run_blocking([=, buffers = std::exchange(batch, {})] {
      return write_batch(directory, local_path, attributes, file, buffers);
    }));
    co_return Status{};
  };
  const auto consume_buffer = [&](Buffer buffer) -> Task<Status> {
    pool.count_bytes(buffer.size());
    batch.push_back(std::move(buffer));
    co_return get_total_size(batch) < kWriteBatchBytes ? Status{} : co_await flush_batch();
  };
  if (expected.size >= kMinResumableBytes) {
    CO_ASSIGN_OR_RETURN(
        file, co_await loop.run_blocking([=, identity = format_identity(item.dataset_path, reader.get_entry())] {
          return directory.create_resumable_file(local_path, identity, attributes);
        }));
  }
  const std::uint64_t resumed_size = file == nullptr ? 0 : file->get_resumed_content().size;
  if (resumed_size != 0 && resumed_size < expected.size) {
    CO_RETURN_IF_ERROR(co_await reader.stream_range(resumed_size, expected.size - resumed_size, consume_buffer));
    CO_RETURN_IF_ERROR(co_await flush_batch());
  }
  const bool is_damaged = resumed_size != 0 && file->get_resumed_content() != expected;
  if (is_damaged) {
    print_notice(fmt::format("the partial download of {} was damaged; downloading it again",
                             directory.get_display_path(local_path)));
    CO_RETURN_IF_ERROR(co_await loop.run_blocking([file] { return file->discard_data(); }));
  }
  // The reader verifies the checksum of a whole file.
  if (resumed_size == 0 || is_damaged)
    CO_RETURN_IF_ERROR(co_await reader.stream_range(0, expected.size, consume_buffer));
  CO_RETURN_IF_ERROR(co_await loop.run_blocking([=, entry = reader.get_entry()]() -> Status {
    ASSIGN_OR_RETURN(const std::shared_ptr<PendingFile> complete_file,
                     write_batch(directory, local_path, attributes, file, batch));
    complete_file->record_source({item.dataset_path, entry.sequence(), entry.creation_unix_ns()});
    if (item.keeps_superseded && !complete_file->equals_existing_file()) {
      RETURN_IF_ERROR(complete_file->check_name_collision());
      RETURN_IF_ERROR(directory.set_aside(local_path));
    }
    return complete_file->publish_file(entry.attributes());
  }));
  pool.count_file();
  co_return Status{};
}

Task<Status> download_missing_file(Session& session, TransferPool& pool, OutputDirectory directory, DownloadItem item) {
  EventLoop& loop = session.get_loop();
  if (co_await loop.run_blocking([=] {
        return directory.find_source(item.local_path) ==
                   FileSource{item.dataset_path, item.file_id, item.creation_unix_ns} &&
               directory.has_content(item.local_path, item.content);
      })) {
    if (item.attributes.ByteSizeLong() > 0) {
      CO_RETURN_IF_ERROR(
          co_await loop.run_blocking([=] { return directory.set_attributes(item.local_path, item.attributes); }));
    }
    pool.count_skipped_file();
    co_return Status{};
  }
  const auto reader =
      co_await session.get_reader().open_listed_file(item.store_path, item.file_id, item.creation_unix_ns);
  if (!reader.is_ok()) co_return add_path_context(reader.get_error(), item.store_path);
  co_return add_path_context(co_await download_file(loop, pool, **reader, directory, item), item.store_path);
}

Error make_reserved_name_error(std::string_view store_path) {
  return make_error(ErrorCode::kIoError, "{} is skipped: downloads keep their own state under that name", store_path);
}

Result<std::string> get_relative_path(std::string_view path, std::string_view directory) {
  if (!validate_path(path).is_ok() || !is_path_within(path, directory)) {
    return make_error(ErrorCode::kInternal, "the site returned the path {}, which is not below {}", path, directory);
  }
  path.remove_prefix(directory.size());
  return std::string(path.substr(path.starts_with('/') ? 1 : 0));
}

}  // namespace paldera
