/* The C interface of Paldera store's client library. docs/c-library.md is its manual.
 *
 * Every function blocks until it is done and may be called from any thread, also concurrently on one handle. The
 * function that frees a handle must be the last call on it. Handles do not survive fork(). */
#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming, modernize-use-using) */

/* Later versions may add values. */
typedef enum paldera_status {
  PALDERA_OK = 0,
  PALDERA_INTERNAL = 1,
  PALDERA_INVALID_ARGUMENT = 2,
  PALDERA_NOT_FOUND = 3,
  PALDERA_ALREADY_EXISTS = 4, /* With other bytes, or as another type of entry. */
  PALDERA_NOT_DIRECTORY = 5,
  PALDERA_IS_DIRECTORY = 6,
  PALDERA_NOT_EMPTY = 7,
  PALDERA_CROSS_DATASET = 8,
  PALDERA_DATASET_FINISHED = 9,
  PALDERA_UNAUTHENTICATED = 10,
  PALDERA_PERMISSION_DENIED = 11,
  PALDERA_READ_ONLY_SITE = 12,
  PALDERA_FULL = 13,
  PALDERA_NOT_REPLICATED = 14,
  PALDERA_PRIMARY_UNREACHABLE = 15,
  PALDERA_TIMEOUT = 16,     /* The outcome is unknown. */
  PALDERA_UNAVAILABLE = 17, /* The outcome is unknown. */
  PALDERA_NOT_LEADER = 18,  /* The outcome is unknown. */
  PALDERA_CONFLICT = 19,
  PALDERA_SEALED = 20,
  PALDERA_CHECKSUM_MISMATCH = 21,
  PALDERA_DATA_LOSS = 22,
  PALDERA_IO_ERROR = 23,
  PALDERA_UNSUPPORTED_VERSION = 24,
  PALDERA_NAME_NOT_RELEASED = 25,
  PALDERA_EXPIRED = 26,
  PALDERA_LIMIT_EXCEEDED = 27
} paldera_status;

typedef enum paldera_event_type {
  PALDERA_EVENT_OTHER = 0,
  PALDERA_EVENT_FILE = 1, /* A complete file was closed or restored. */
  PALDERA_EVENT_RENAME = 2,
  PALDERA_EVENT_DELETE = 3,
  PALDERA_EVENT_FINISHED = 4, /* No event follows this one or the next. Further reads repeat it. */
  PALDERA_EVENT_ABORTED = 5,
  PALDERA_EVENT_INCOMPLETE_FILE = 6 /* Instead of PALDERA_EVENT_FILE: see paldera_is_file_incomplete(). */
} paldera_event_type;

/* The strings are valid until the calling thread's next paldera_read_event(). */
typedef struct paldera_event {
  paldera_event_type type;
  uint64_t sequence; /* 0 for the end of the dataset. */
  const char* path;
  const char* old_path; /* Of a rename, or the name that the writer gave a recovered file. Otherwise empty. */
  uint64_t file_id;
  uint64_t size;
} paldera_event;

typedef struct paldera_client paldera_client;
typedef struct paldera_writer paldera_writer;
typedef struct paldera_reader paldera_reader;
typedef struct paldera_live_reader paldera_live_reader;
typedef struct paldera_follower paldera_follower;

/* NOLINTEND(readability-identifier-naming, modernize-use-using) */

/* Describes the calling thread's last failure. Valid until its next one. */
const char* paldera_get_error_message(void);

/* `config_path` names a client.toml. A function that creates a handle stores NULL if it fails. */
paldera_status paldera_connect(const char* config_path, paldera_client** client);
/* Frees `client`. The connection ends with the last handle that was created from it. */
void paldera_disconnect(paldera_client* client);

/* Parent directories are created with the close. */
paldera_status paldera_create_file(paldera_client* client, const char* path, paldera_writer** writer);
/* Copies `data`, and stores it in the background: a later write or the close reports a failure of that, and the file is
 * then not published. Unwritten ranges read as zeros. */
paldera_status paldera_write_at(paldera_writer* writer, uint64_t offset, const void* data, size_t size);
/* Publishes the file and frees `writer`, also after a failure. PALDERA_OK means that the file is saved. */
paldera_status paldera_close_writer(paldera_writer* writer);
/* Frees `writer` and publishes nothing. */
void paldera_discard_writer(paldera_writer* writer);
paldera_status paldera_finish_dataset(paldera_client* client, const char* dataset_path);

/* Waits for the file, or for everything that is now under the directory. A negative `timeout_ms` means no limit. */
paldera_status paldera_wait_until_remote_safe(paldera_client* client, const char* path, int64_t timeout_ms);

paldera_status paldera_open_file(paldera_client* client, const char* path, paldera_reader** reader);
/* Opens the file of an event, also after it was renamed. */
paldera_status paldera_open_file_by_id(paldera_client* client, const char* dataset_path, uint64_t file_id,
                                       paldera_reader** reader);
uint64_t paldera_get_file_size(const paldera_reader* reader);
/* Nonzero if the file's writer was killed or failed, so that it may not have written all of it. */
int paldera_is_file_incomplete(const paldera_reader* reader);
/* Stores fewer than `size` bytes only at the end of the file. After a failure, the content of `data` is undefined. */
paldera_status paldera_read_at(paldera_reader* reader, uint64_t offset, void* data, size_t size, size_t* read_size);
void paldera_close_reader(paldera_reader* reader);

/* In a staging dataset, paldera_create_file() replaces a file with its close, and paldera_open_file() reads a file as
 * it was at its last close. */
paldera_status paldera_stage_dataset(paldera_client* client, const char* dataset_path);
/* Opens or creates a staged file, and stores its size. Live readers see its writes in their order, and
 * paldera_discard_writer() leaves those that they may have seen. PALDERA_CONFLICT if it has another writer. */
paldera_status paldera_open_staged_file(paldera_client* client, const char* path, uint64_t* size,
                                        paldera_writer** writer);
/* Opens a staged file, also one that is being written. */
paldera_status paldera_open_live_file(paldera_client* client, const char* path, paldera_live_reader** reader);
/* As paldera_read_at(), from the newest version of the file. */
paldera_status paldera_read_live_at(paldera_live_reader* reader, uint64_t offset, void* data, size_t size,
                                    size_t* read_size);
/* As paldera_is_file_incomplete(), of the newest version. A file that is still being written is incomplete too. */
paldera_status paldera_is_live_file_incomplete(paldera_live_reader* reader, int* is_incomplete);
void paldera_close_live_reader(paldera_live_reader* reader);

/* Follows the events from the first one on. The dataset need not exist yet. PALDERA_INVALID_ARGUMENT if `from_sequence`
 * is above 1, because a rollback can give that number to another event: use paldera_resume_dataset(). */
paldera_status paldera_follow_dataset(paldera_client* client, const char* dataset_path, uint64_t from_sequence,
                                      paldera_follower** follower);
/* Follows the events after `event_id`, from paldera_get_event_id(). If a rollback has replaced that event,
 * paldera_read_event() is PALDERA_CONFLICT. The id "N-0" continues after sequence number N of any history. */
paldera_status paldera_resume_dataset(paldera_client* client, const char* dataset_path, const char* event_id,
                                      paldera_follower** follower);
/* PALDERA_TIMEOUT if no event arrives in `timeout_ms`, which loses none. A negative value means no limit. */
paldera_status paldera_read_event(paldera_follower* follower, int64_t timeout_ms, paldera_event* event);
/* The id of the event that the calling thread has read last, valid as long as the event's strings. It is empty for the
 * end of a dataset. */
const char* paldera_get_event_id(void);
void paldera_close_follower(paldera_follower* follower);

#ifdef __cplusplus
}
#endif
