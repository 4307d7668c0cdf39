/* Stores a scan as one growing file, then follows the dataset and reads the file back, as a pipeline would.
 *
 *   gcc -O2 c_writer.c $(pkg-config --cflags --libs paldera) -o c_writer */
#include <paldera.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { HEADER_BYTES = 4096, FRAME_BYTES = 4 << 20, BATCH_FRAME_COUNT = 64, TIMEOUT_MS = 60000 };

static void require_success(paldera_status status) {
  if (status == PALDERA_OK) return;
  fprintf(stderr, "c_writer: %s\n", paldera_get_error_message());
  exit(1);
}

static double get_seconds(void) {
  struct timespec time;
  timespec_get(&time, TIME_UTC);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void print_rate(const char* verb, uint64_t frame_count, double start_seconds) {
  const double gigabytes = (double)frame_count * FRAME_BYTES / 1e9;
  printf("%s %lu frames at %.2f GB/s\n", verb, (unsigned long)frame_count, gigabytes / (get_seconds() - start_seconds));
}

/* `frames` stands for the detector's ring buffer. Each frame starts with its index. */
static void write_scan(paldera_client* client, const char* path, uint64_t frame_count, char* frames) {
  const double start_seconds = get_seconds();
  paldera_writer* writer;
  require_success(paldera_create_file(client, path, &writer));
  for (uint64_t index = 0; index < frame_count; ++index) {
    char* frame = frames + index % BATCH_FRAME_COUNT * FRAME_BYTES;
    memcpy(frame, &index, sizeof index);
    require_success(paldera_write_at(writer, HEADER_BYTES + index * FRAME_BYTES, frame, FRAME_BYTES));
  }
  require_success(paldera_write_at(writer, 0, &frame_count, sizeof frame_count));
  /* Keep the frames until this succeeds. After a failure, writing the same bytes again is safe. */
  require_success(paldera_close_writer(writer));
  print_rate("saved", frame_count, start_seconds);
}

static void read_scan(paldera_reader* reader, char* frames) {
  const double start_seconds = get_seconds();
  uint64_t frame_count = 0;
  size_t size;
  require_success(paldera_read_at(reader, 0, &frame_count, sizeof frame_count, &size));
  for (uint64_t index = 0; index < frame_count; ++index) {
    if (index % BATCH_FRAME_COUNT == 0) {
      const size_t batch_bytes = (size_t)BATCH_FRAME_COUNT * FRAME_BYTES;
      require_success(paldera_read_at(reader, HEADER_BYTES + index * FRAME_BYTES, frames, batch_bytes, &size));
    }
    if (memcmp(frames + index % BATCH_FRAME_COUNT * FRAME_BYTES, &index, sizeof index) != 0) {
      fprintf(stderr, "c_writer: frame %lu has another index\n", (unsigned long)index);
      exit(1);
    }
  }
  print_rate("read", frame_count, start_seconds);
}

static void process_dataset(paldera_client* client, const char* dataset_path, char* frames) {
  paldera_follower* follower;
  require_success(paldera_follow_dataset(client, dataset_path, 1, &follower));
  paldera_event event;
  do {
    require_success(paldera_read_event(follower, TIMEOUT_MS, &event));
    if (event.type != PALDERA_EVENT_FILE) continue;
    paldera_reader* reader;
    require_success(paldera_open_file_by_id(client, dataset_path, event.file_id, &reader));
    read_scan(reader, frames);
    paldera_close_reader(reader);
  } while (event.type != PALDERA_EVENT_FINISHED && event.type != PALDERA_EVENT_ABORTED);
  paldera_close_follower(follower);
}

int main(int argc, char** argv) {
  const int waits = argc == 5 && strcmp(argv[4], "--remote-safe") == 0;
  char* number_end = NULL;
  const uint64_t frame_count = argc == 4 || waits ? strtoull(argv[3], &number_end, 10) : 0;
  if (frame_count == 0 || *number_end != '\0') {
    fprintf(stderr, "usage: c_writer CLIENT_CONFIG DATASET FRAME_COUNT [--remote-safe]\n");
    return 2;
  }
  char path[8192];
  snprintf(path, sizeof path, "%s/scan.raw", argv[2]);
  char* frames = malloc((size_t)BATCH_FRAME_COUNT * FRAME_BYTES);
  if (frames == NULL) return 1;
  memset(frames, 0x5a, (size_t)BATCH_FRAME_COUNT * FRAME_BYTES);

  paldera_client* client;
  require_success(paldera_connect(argv[1], &client));
  write_scan(client, path, frame_count, frames);
  require_success(paldera_finish_dataset(client, argv[2]));
  process_dataset(client, argv[2], frames);
  if (waits) require_success(paldera_wait_until_remote_safe(client, argv[2], TIMEOUT_MS));
  paldera_disconnect(client);
  free(frames);
  return 0;
}
