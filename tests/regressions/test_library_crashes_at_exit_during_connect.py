"""A program that returns from main() while another thread is in paldera_connect() can end with SIGSEGV or SIGABRT.

`--control` connects once, and the threads then write files. It needs gcc.
"""

import collections
import subprocess
import time

from client_scenarios import open_cluster
from local_cluster import PALDERA
from verdict import IS_CONTROL, require_promise

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include "paldera.h"
static paldera_client* shared_client;
static void* connect_repeatedly(void* config_path) {
  for (paldera_client* client; paldera_connect(config_path, &client) == PALDERA_OK;) paldera_disconnect(client);
  return NULL;
}
static void* write_repeatedly(void* unused) {
  char path[64];
  paldera_writer* writer;
  for (int index = 0;; ++index) {
    snprintf(path, sizeof path, "/mx1/p1/scan1/%d-%d.h5", gettid(), index);
    if (paldera_create_file(shared_client, path, &writer)) return NULL;
    paldera_write_at(writer, 0, path, sizeof path);
    paldera_close_writer(writer);
  }
}
int main(int argc, char** argv) {
  pthread_t thread;
  if (paldera_connect(argv[1], &shared_client)) return 2;
  for (int index = 0; index < 4; ++index) {
    pthread_create(&thread, NULL, argc == 2 ? connect_repeatedly : write_repeatedly, argv[1]);
  }
  usleep(getpid() * 997 % 30000);
  return 0;
}
"""


def test_library_crashes_at_exit_during_connect():
    with open_cluster("--sites=1") as (cluster, work_directory):
        program, library_directory = work_directory / "exiting_program", PALDERA.parent.parent / "lib"
        link_options = [f"-L{library_directory}", "-lpaldera", "-lpthread", f"-Wl,-rpath,{library_directory}"]
        compile_command = ["gcc", "-D_GNU_SOURCE", "-xc", "-", "-Isrc/capi", *link_options, "-o", program]
        subprocess.run(compile_command, input=SOURCE.encode(), check=True)
        command = [program, cluster.get_client_config()] + ["write"] * IS_CONTROL
        status_counts = collections.Counter()
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            status_counts[subprocess.run(command, timeout=30).returncode] += 1
        require_promise(set(status_counts) == {0}, "only exit status 0", f"status_counts={dict(status_counts)}")
