"""The mount does not see a file in the table of an io_uring, so it publishes a partial file as complete.

With --control the first writer closes its descriptor after its last write, and the second has an ordinary descriptor.
"""

import subprocess
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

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

/* The arguments are a path and the steps. */
int main(int count, char** arguments) {
  int descriptor = -1, offset = 0;
  if (io_uring_queue_init(8, &ring, 0) != 0 || io_uring_register_files_sparse(&ring, 1) != 0) return 2;
  for (int index = 2; index < count; ++index) {
    const char* step = arguments[index];
    int result = 0;
    if (!strcmp(step, "open")) result = descriptor = open(arguments[1], O_CREAT | O_WRONLY, 0644);
    if (!strcmp(step, "register")) result = io_uring_register_files_update(&ring, 0, &descriptor, 1);
    if (!strcmp(step, "close")) result = close(descriptor);
    if (!strcmp(step, "kill")) raise(SIGKILL);
    if (!strcmp(step, "open_direct")) {
      io_uring_prep_openat_direct(io_uring_get_sqe(&ring), AT_FDCWD, arguments[1], O_CREAT | O_WRONLY, 0644, 0);
      result = run_request();
    }
    if (!strcmp(step, "write")) {
      struct io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_write(request, 0, "half", 4, offset);
      request->flags |= IOSQE_FIXED_FILE;
      offset += result = run_request();
    }
    fprintf(stderr, "%s: %d\n", step, result);
  }
}
"""


def check_writer(steps, expected_exit_status):
    with tempfile.TemporaryDirectory() as directory, open_cluster("--sites=1") as cluster:
        program = Path(directory, "writer")
        subprocess.run(["gcc", "-xc", "-", "-luring", "-o", program], input=WRITER_SOURCE, text=True, check=True)
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            dataset = mount.create_dataset()
            assert (
                subprocess.run([program, dataset / "first frames", *steps], timeout=60).returncode
                == expected_exit_status
            )

            def list_files():
                entries = cluster.run_json_lines_command("ls", "-r", mount.get_store_path(dataset))
                return [(entry["size"], entry.get("incomplete", False)) for entry in entries if entry["type"] == "file"]

            files = wait_until(list_files, "the file is published or recovered")
            expected = [(8, False)] if expected_exit_status == 0 else [(4, True)]
            require_promise(files == expected, expected, files)


def test_close_after_io_uring_registration_publishes_partial_file():
    last_steps = ["write", "close"] if IS_CONTROL else ["close", "write"]
    check_writer(["open", "register", "write", *last_steps], expected_exit_status=0)


def test_killed_io_uring_writer_is_published_as_complete():
    first_steps = ["open", "register"] if IS_CONTROL else ["open_direct"]
    check_writer([*first_steps, "write", "kill", "write"], expected_exit_status=-9)


def test_io_uring_writer_that_exits_normally_is_complete():
    check_writer(["open_direct", "write", "write"], expected_exit_status=0)
