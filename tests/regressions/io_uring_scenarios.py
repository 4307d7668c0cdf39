"""A writer that uses an io_uring on a mount."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS

WRITER_SOURCE = r"""
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct io_uring ring;

static int run_request(void) {
  struct io_uring_cqe* completion;
  io_uring_submit(&ring);
  io_uring_wait_cqe(&ring, &completion);
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

/* Only the requests refer to the file after the close. They write 8 MiB. */
static int close_during_writes(int descriptor) {
  static char block[1 << 20];
  for (int index = 0; index < 8; ++index) {
    io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, block, sizeof block, index * sizeof block);
  }
  if (io_uring_submit(&ring) != 8 || close(descriptor) != 0) return -1;
  for (int index = 0; index < 8; ++index) {
    if (run_request() != sizeof block) return -1;
  }
  return 0;
}

/* The arguments are a path, another path, and the steps. The exit status is the index of a step that fails. */
int main(int count, char** arguments) {
  int descriptor = -1, offset = 0;
  if (io_uring_queue_init(8, &ring, 0) != 0 || io_uring_register_files_sparse(&ring, 1) != 0) return 2;
  for (int index = 3; index < count; ++index) {
    const char* step = arguments[index];
    int result = 0;
    if (!strcmp(step, "open")) result = descriptor = open(arguments[1], O_CREAT | O_WRONLY, 0644);
    if (!strcmp(step, "open_other")) result = descriptor = open(arguments[2], O_RDONLY);
    if (!strcmp(step, "register")) result = io_uring_register_files_update(&ring, 0, &descriptor, 1);
    if (!strcmp(step, "write_descriptor")) result = write(descriptor, "half", 4);
    if (!strcmp(step, "close")) result = close(descriptor);
    if (!strcmp(step, "register_ring")) result = io_uring_register_ring_fd(&ring);
    if (!strcmp(step, "close_ring")) result = close(ring.ring_fd);
    if (!strcmp(step, "kill")) raise(SIGKILL);
    if (!strcmp(step, "pause")) result = write(1, "\n", 1) + getchar() + 1;
    if (!strcmp(step, "open_direct")) {
      io_uring_prep_openat_direct(io_uring_get_sqe(&ring), AT_FDCWD, arguments[1], O_CREAT | O_WRONLY, 0644, 0);
      result = run_request();
    }
    if (!strcmp(step, "close_direct")) {
      io_uring_prep_close_direct(io_uring_get_sqe(&ring), 0);
      result = run_request();
    }
    if (!strcmp(step, "write")) {
      struct io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_write(request, 0, "half", 4, offset);
      request->flags |= IOSQE_FIXED_FILE;
      offset += result = run_request();
    }
    if (!strcmp(step, "close_during_writes")) result = close_during_writes(descriptor);
    if (result < 0) return index;
  }
}
"""


@contextlib.contextmanager
def open_scenario():
    with tempfile.TemporaryDirectory() as directory, open_cluster("--sites=1") as cluster:
        program = Path(directory, "writer")
        subprocess.run(["gcc", "-xc", "-", "-luring", "-o", program], input=WRITER_SOURCE, text=True, check=True)
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            yield cluster, mount, mount.create_dataset(), program


def wait_for_files(cluster, store_path, file_count):
    def list_files():
        files = [entry for entry in cluster.run_json_lines_command("ls", "-r", store_path) if entry["type"] == "file"]
        return len(files) == file_count and files

    return wait_until(list_files, "the files are published or recovered")
