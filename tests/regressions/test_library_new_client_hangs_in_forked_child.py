"""A new client that a forked child connects can hang for ever if the parent's client was busy at the fork.

The child uses none of the parent's handles. `--control` keeps the parent's client idle. It needs gcc.
"""

import subprocess

from client_scenarios import open_cluster
from local_cluster import PALDERA
from verdict import IS_CONTROL, require_promise

SOURCE = r"""
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include "paldera.h"
static paldera_client* parent_client;
static char frame[300000];
static void* read_file_repeatedly(void* unused) {
  char* buffer = malloc(1 << 20);
  for (paldera_reader* reader; paldera_open_file(parent_client, "/mx1/p1/scan1/input.h5", &reader) == 0;) {
    size_t read_size;
    for (int index = 0; index < 20; ++index) paldera_read_at(reader, index << 20, buffer, 1 << 20, &read_size);
    paldera_close_reader(reader);
  }
  _exit(2);
}
static int write_in_child(const char* config_path) {
  paldera_client* client;
  paldera_writer* writer;
  char path[64];
  snprintf(path, sizeof path, "/mx1/p1/scan2/%d-%ld.h5", getpid(), (long)time(NULL));
  alarm(20);
  return paldera_connect(config_path, &client) || paldera_create_file(client, path, &writer) ||
         paldera_write_at(writer, 0, frame, sizeof frame) || paldera_close_writer(writer);
}
int main(int argc, char** argv) {
  pthread_t thread;
  if (paldera_connect(argv[1], &parent_client)) return 2;
  for (int index = 0; index < 2 && argc == 2; ++index) pthread_create(&thread, NULL, read_file_repeatedly, NULL);
  int fork_count = 0, hang_count = 0, status;
  for (time_t end_time = time(NULL) + 50; fork_count < 1500 && hang_count == 0 && time(NULL) < end_time; ++fork_count) {
    if (fork() == 0) _exit(write_in_child(argv[1]));
    usleep(25000);
    while (waitpid(-1, &status, WNOHANG) > 0) hang_count += WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
  }
  while (wait(&status) > 0) hang_count += WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
  printf("%d %d\n", hang_count, fork_count);
  fflush(stdout);
  _exit(0);
}
"""


def test_library_new_client_hangs_in_forked_child():
    with open_cluster("--sites=1") as (cluster, work_directory):
        program, library_directory = work_directory / "forking_reader", PALDERA.parent.parent / "lib"
        link_options = [f"-L{library_directory}", "-lpaldera", "-lpthread", f"-Wl,-rpath,{library_directory}"]
        subprocess.run(
            ["gcc", "-xc", "-", "-Isrc/capi", *link_options, "-o", program], input=SOURCE.encode(), check=True
        )
        cluster.put_bytes("/mx1/p1/scan1/input.h5", bytes(20 << 20))
        command = [program, cluster.get_client_config()] + ["idle"] * IS_CONTROL
        hang_count, fork_count = map(int, subprocess.check_output(command, timeout=150).split())
        require_promise(
            hang_count == 0, "every child stores its file within 20 s", f"{hang_count} of {fork_count} children hung"
        )
