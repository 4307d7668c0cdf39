#include "capi/paldera.h"

#include <deque>
#include <mutex>

#include "capi/client_thread.h"
#include "capi/event_queue.h"
#include "capi/process_hooks.h"
#include "capi/sequential_reader.h"
#include "capi/write_queue.h"
#include "client/client_config.h"
#include "io/monotonic_time.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"

namespace paldera {
namespace {

// A write is copied in pieces that end at multiples of this offset, where cells end too.
constexpr std::size_t kPieceBytes = kMiB;
// A larger write reaches the client's thread in several calls, so that it stays within the memory budget.
constexpr std::size_t kMaxPieceCount = 8;
constexpr std::size_t kMaxQueuedBytes = 8 * kMiB;
constexpr std::size_t kMaxQueuedWriteCount = 64;
constexpr std::size_t kMaxLiveReadBytes = 16 * kMiB;  // At a time.

static_assert(PALDERA_LIMIT_EXCEEDED == static_cast<int>(ErrorCode::kLimitExceeded));

// Owns an object that lives on the client's thread, and keeps that thread running.
template <typename T>
struct Handle {
  ~Handle() {
    if (!is_process_exiting()) thread->destroy_object(std::move(object));
    static_cast<void>(object.release());  // Its thread has stopped.
  }

  std::shared_ptr<ClientThread> thread;
  std::unique_ptr<T> object;
};

thread_local std::string last_error_message;
thread_local std::string last_event_id;

// Runs `operation` unless one of `required_arguments` is null.
template <typename Operation>
paldera_status run_operation(std::initializer_list<const void*> required_arguments, Operation operation) noexcept {
  const Status status = is_process_exiting() ? make_exiting_error()
                        : std::ranges::count(required_arguments, nullptr) > 0
                            ? Error{ErrorCode::kInvalidArgument, "a required argument is NULL"}
                            : operation();
  if (status.is_ok()) return PALDERA_OK;
  last_error_message = status.get_error().message;
  return static_cast<paldera_status>(status.get_error().code);
}

Deadline make_deadline(std::int64_t timeout_ms) {
  constexpr std::int64_t kMaxTimeoutMs = std::chrono::milliseconds(std::chrono::years(100)).count();
  if (timeout_ms < 0 || timeout_ms > kMaxTimeoutMs) return kNoDeadline;
  return get_monotonic_time() + std::chrono::milliseconds(timeout_ms);
}

// Copies the first pieces of `bytes`, which go to `offset` in the file.
BufferList copy_pieces(std::uint64_t offset, ByteSpan bytes) {
  BufferList pieces;
  while (!bytes.empty() && pieces.size() < kMaxPieceCount) {
    const std::size_t size = std::min(bytes.size(), kPieceBytes - offset % kPieceBytes);
    pieces.push_back(Buffer::copy_from(bytes.first(size)));
    bytes = bytes.subspan(size);
    offset += size;
  }
  return pieces;
}

Task<Result<std::unique_ptr<SequentialReader>>> create_reader(ClientThread& thread,
                                                              Task<Result<std::unique_ptr<FileReader>>> opening) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<FileReader> reader, co_await std::move(opening));
  co_return std::make_unique<SequentialReader>(thread.get_client(), std::move(reader), thread.get_read_ahead_memory());
}

paldera_event_type get_event_type(const pb::Event& event) {
  if (event.type() == pb::EVENT_TYPE_RECOVERED) return PALDERA_EVENT_INCOMPLETE_FILE;
  if (is_file_event(event)) return PALDERA_EVENT_FILE;
  if (event.type() == pb::EVENT_TYPE_RENAME) return PALDERA_EVENT_RENAME;
  return event.type() == pb::EVENT_TYPE_DELETE ? PALDERA_EVENT_DELETE : PALDERA_EVENT_OTHER;
}

}  // namespace
}  // namespace paldera

using namespace paldera;

// NOLINTBEGIN(readability-identifier-naming)
struct paldera_client {
  std::shared_ptr<ClientThread> thread;
};
struct paldera_writer : Handle<WriteQueue> {
  struct QueuedWrite {
    std::size_t size;
    std::future<Status> result;
  };

  // Returns once the queue is within its limits, so the caller copies its next data while this is written.
  Status queue_write(std::uint64_t offset, BufferList pieces) {
    const std::lock_guard lock(mutex);
    std::promise<Status> result;
    queued_bytes += writes.emplace_back(get_total_size(pieces), result.get_future()).size;
    // The handle may be freed before the function runs. The queue is destroyed by a later function.
    thread->post_function(
        [queue = object.get(), offset, owned = std::move(pieces), promise = std::move(result)]() mutable {
          queue->submit_write(offset, std::move(owned), std::move(promise));
        });
    for (; !writes.empty() && status.is_ok(); writes.pop_front()) {
      const bool is_full = queued_bytes > kMaxQueuedBytes || writes.size() > kMaxQueuedWriteCount;
      if (!is_full && writes.front().result.wait_for(0s) != std::future_status::ready) break;
      status = wait_for_result(writes.front().result);
      queued_bytes -= writes.front().size;
    }
    if (!status.is_ok()) writes.clear();
    return status;
  }

  std::mutex mutex;
  std::deque<QueuedWrite> writes;
  std::size_t queued_bytes = 0;
  Status status;
};
struct paldera_reader : Handle<SequentialReader> {};
struct paldera_live_reader : Handle<LiveFileReader> {};
struct paldera_follower : Handle<EventQueue> {};
// NOLINTEND(readability-identifier-naming)

namespace {

// Stores a new handle of the object that `create_object` makes from the client.
template <typename HandleType, typename Function>
paldera_status create_handle(paldera_client* client, const char* path, HandleType** output, Function create_object) {
  if (output != nullptr) *output = nullptr;
  return run_operation({client, path, output}, [&]() -> Status {
    ASSIGN_OR_RETURN(auto object,
                     client->thread->run_task([&] { return create_object(client->thread->get_client()); }));
    *output = new HandleType;
    (*output)->thread = client->thread;
    (*output)->object = std::move(object);
    return {};
  });
}

}  // namespace

const char* paldera_get_error_message() { return last_error_message.c_str(); }

paldera_status paldera_connect(const char* config_path, paldera_client** client) {
  if (client != nullptr) *client = nullptr;
  return run_operation({config_path, client}, [&]() -> Status {
    ASSIGN_OR_RETURN(ClientOptions options, load_client_config(config_path));
    ASSIGN_OR_RETURN(std::shared_ptr<ClientThread> thread, ClientThread::connect(std::move(options)));
    *client = new paldera_client{std::move(thread)};
    return {};
  });
}

void paldera_disconnect(paldera_client* client) { delete client; }

paldera_status paldera_create_file(paldera_client* client, const char* path, paldera_writer** writer) {
  return create_handle(client, path, writer, [&](Client& connected) -> Task<Result<std::unique_ptr<WriteQueue>>> {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<FileWriter> file, co_await connected.create_file(path, {}));
    co_return std::make_unique<WriteQueue>(std::move(file));
  });
}

paldera_status paldera_write_at(paldera_writer* writer, std::uint64_t offset, const void* data, std::size_t size) {
  return run_operation({writer, size > 0 ? data : writer}, [&]() -> Status {
    if (offset > kMaxFileBytes || size > kMaxFileBytes - offset) {
      return make_error(ErrorCode::kLimitExceeded, "offset {} and size {} exceed the file size limit of {} bytes",
                        offset, size, kMaxFileBytes);
    }
    const ByteSpan bytes(static_cast<const std::uint8_t*>(data), size);
    for (std::size_t position = 0; position < size;) {
      BufferList pieces = copy_pieces(offset + position, bytes.subspan(position));
      const std::uint64_t pieces_offset = offset + std::exchange(position, position + get_total_size(pieces));
      RETURN_IF_ERROR(writer->queue_write(pieces_offset, std::move(pieces)));
    }
    return {};
  });
}

paldera_status paldera_close_writer(paldera_writer* writer) {
  const std::unique_ptr<paldera_writer> owned(writer);
  return run_operation({writer},
                       [&] { return writer->thread->run_task([&] { return writer->object->close_file(); }); });
}

void paldera_discard_writer(paldera_writer* writer) { delete writer; }

paldera_status paldera_finish_dataset(paldera_client* client, const char* dataset_path) {
  return run_operation({client, dataset_path}, [&] {
    return client->thread->run_task([&] { return client->thread->get_client().finish_dataset(dataset_path, false); });
  });
}

paldera_status paldera_wait_until_remote_safe(paldera_client* client, const char* path, std::int64_t timeout_ms) {
  return run_operation({client, path}, [&] {
    return client->thread->run_task(
        [&] { return client->thread->get_client().wait_until_remote_safe(path, make_deadline(timeout_ms)); });
  });
}

paldera_status paldera_open_file(paldera_client* client, const char* path, paldera_reader** reader) {
  return create_handle(client, path, reader, [&](Client& connected) {
    return create_reader(*client->thread, connected.open_file(path, RedirectPolicy::kFollow));
  });
}

paldera_status paldera_open_file_by_id(paldera_client* client, const char* dataset_path, std::uint64_t file_id,
                                       paldera_reader** reader) {
  return create_handle(client, dataset_path, reader, [&](Client& connected) {
    return create_reader(*client->thread, connected.open_file_by_id(dataset_path, file_id));
  });
}

std::uint64_t paldera_get_file_size(const paldera_reader* reader) {
  return reader == nullptr ? 0 : reader->object->get_file_size();
}

int paldera_is_file_incomplete(const paldera_reader* reader) {
  return reader == nullptr || reader->object->is_file_incomplete() ? 1 : 0;
}

paldera_status paldera_read_at(paldera_reader* reader, std::uint64_t offset, void* data, std::size_t size,
                               std::size_t* read_size) {
  if (read_size != nullptr) *read_size = 0;
  return run_operation({reader, size > 0 ? data : reader, read_size}, [&]() -> Status {
    ASSIGN_OR_RETURN(*read_size, reader->thread->run_task([&] {
      return reader->object->read_into(offset, {static_cast<std::uint8_t*>(data), size});
    }));
    return {};
  });
}

void paldera_close_reader(paldera_reader* reader) { delete reader; }

paldera_status paldera_stage_dataset(paldera_client* client, const char* dataset_path) {
  return run_operation({client, dataset_path}, [&] {
    return client->thread->run_task([&] { return client->thread->get_client().stage_dataset(dataset_path); });
  });
}

paldera_status paldera_open_staged_file(paldera_client* client, const char* path, std::uint64_t* size,
                                        paldera_writer** writer) {
  return create_handle(client, path, writer, [&](Client& connected) -> Task<Result<std::unique_ptr<WriteQueue>>> {
    if (size == nullptr) co_return Error{ErrorCode::kInvalidArgument, "size is NULL"};
    CO_ASSIGN_OR_RETURN(auto file,
                        co_await connected.open_staged_file(path, {.creates_file = true, .creates_parents = true}));
    *size = file->get_size();
    co_return std::make_unique<WriteQueue>(std::move(file));
  });
}

paldera_status paldera_open_live_file(paldera_client* client, const char* path, paldera_live_reader** reader) {
  return create_handle(client, path, reader, [&](Client& connected) -> Task<Result<std::unique_ptr<LiveFileReader>>> {
    CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await connected.look_up_entry(path));
    if (entry.has_staged() && entry.type() == pb::ENTRY_TYPE_FILE) co_return connected.open_live_file(std::move(entry));
    co_return make_error(ErrorCode::kInvalidArgument, "{} is not a file in a staging dataset", path);
  });
}

paldera_status paldera_read_live_at(paldera_live_reader* reader, std::uint64_t offset, void* data, std::size_t size,
                                    std::size_t* read_size) {
  if (read_size != nullptr) *read_size = 0;
  return run_operation({reader, size > 0 ? data : reader, read_size}, [&]() -> Status {
    return reader->thread->run_task([&]() -> Task<Status> {
      for (std::size_t expected_size = 0; *read_size == expected_size && expected_size < size;) {
        expected_size = std::min(size, expected_size + kMaxLiveReadBytes);
        CO_ASSIGN_OR_RETURN(const BufferList buffers,
                            co_await reader->object->read_range(offset + *read_size, expected_size - *read_size));
        for (const Buffer& buffer : buffers) {
          std::copy_n(buffer.data(), buffer.size(), static_cast<std::uint8_t*>(data) + *read_size);
          *read_size += buffer.size();
        }
      }
      co_return Status{};
    });
  });
}

paldera_status paldera_is_live_file_incomplete(paldera_live_reader* reader, int* is_incomplete) {
  if (is_incomplete != nullptr) *is_incomplete = 1;
  return run_operation({reader, is_incomplete}, [&] {
    return reader->thread->run_task([&]() -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await reader->object->refresh_entry());
      const pb::Entry& entry = reader->object->get_entry();
      *is_incomplete = entry.is_incomplete() || entry.staged().is_open() ? 1 : 0;
      co_return Status{};
    });
  });
}

void paldera_close_live_reader(paldera_live_reader* reader) { delete reader; }

paldera_status paldera_follow_dataset(paldera_client* client, const char* dataset_path, std::uint64_t from_sequence,
                                      paldera_follower** follower) {
  return create_handle(
      client, dataset_path, follower, [&](Client& connected) -> Task<Result<std::unique_ptr<EventQueue>>> {
        if (from_sequence <= 1) co_return std::make_unique<EventQueue>(connected, dataset_path, pb::EventIdentity());
        co_return make_error(ErrorCode::kInvalidArgument, "from_sequence={} is above 1; use paldera_resume_dataset()",
                             from_sequence);
      });
}

paldera_status paldera_resume_dataset(paldera_client* client, const char* dataset_path, const char* event_id,
                                      paldera_follower** follower) {
  return create_handle(
      client, dataset_path, follower, [&](Client& connected) -> Task<Result<std::unique_ptr<EventQueue>>> {
        CO_ASSIGN_OR_RETURN(pb::EventIdentity last_event, parse_event_id(event_id != nullptr ? event_id : ""));
        co_return std::make_unique<EventQueue>(connected, dataset_path, std::move(last_event));
      });
}

paldera_status paldera_read_event(paldera_follower* follower, std::int64_t timeout_ms, paldera_event* event) {
  return run_operation({follower, event}, [&]() -> Status {
    ASSIGN_OR_RETURN(EventQueue::Item item, follower->thread->run_task([&] {
      return follower->object->read_item(make_deadline(timeout_ms));
    }));
    if (const auto* state = std::get_if<pb::DatasetState>(&item)) {
      const bool is_finished = *state == pb::DATASET_STATE_FINISHED;
      *event = {.type = is_finished ? PALDERA_EVENT_FINISHED : PALDERA_EVENT_ABORTED, .path = "", .old_path = ""};
      last_event_id.clear();
      return {};
    }
    thread_local pb::Event last_event;
    last_event = std::get<pb::Event>(std::move(item));
    last_event_id = format_event_id(get_event_identity(last_event));
    *event = {get_event_type(last_event),    last_event.sequence(), last_event.path().c_str(),
              last_event.old_path().c_str(), last_event.file_id(),  last_event.size()};
    return {};
  });
}

const char* paldera_get_event_id() { return last_event_id.c_str(); }

void paldera_close_follower(paldera_follower* follower) { delete follower; }
