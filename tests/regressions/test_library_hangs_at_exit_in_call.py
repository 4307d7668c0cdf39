"""A program that loads libpaldera.so with dlopen() hangs at exit if an earlier exit handler joins a calling thread.

The worker polls paldera_read_event() with a timeout of 200 ms, and ends at a flag or an error. The exit handler, like
the destructor of a static thread pool, sets the flag and joins it. --control registers the handler after dlopen().
"""

import subprocess

from client_scenarios import open_cluster
from local_cluster import PALDERA, REPOSITORY
from verdict import IS_CONTROL, require_promise

EXIT_TIMEOUT_S = 30
PROGRAM = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

#include "paldera.h"

#define CALL(name) ((__typeof__(&name))dlsym(library, #name))

static void* library;
static pthread_t worker;
static atomic_bool is_stopping;

static void* poll_events(void* follower) {
  paldera_event event;
  while (!is_stopping && CALL(paldera_read_event)(follower, 200, &event) == PALDERA_TIMEOUT) {}
  return NULL;
}

static void join_worker(void) {
  is_stopping = 1;
  pthread_join(worker, NULL);
}

int main(int argument_count, char** arguments) {
  const int is_control = argument_count > 3;
  if (!is_control) atexit(join_worker);
  library = dlopen(arguments[1], RTLD_NOW);
  paldera_client* client;
  paldera_follower* follower;
  if (!library || CALL(paldera_connect)(arguments[2], &client) != PALDERA_OK) _exit(2);
  if (CALL(paldera_follow_dataset)(client, "/mx1/p1/scan7", 1, &follower) != PALDERA_OK) _exit(3);
  if (is_control) atexit(join_worker);
  pthread_create(&worker, NULL, poll_events, follower);
  usleep(500000);
  return 0;
}
"""


def test_library_hangs_at_exit_in_call():
    with open_cluster("--sites=1") as (cluster, work_directory):
        program = work_directory / "host"
        compiler_command = ["gcc", "-x", "c", "-", "-I", REPOSITORY / "src/capi", "-pthread", "-ldl", "-o", program]
        subprocess.run(compiler_command, input=PROGRAM.encode(), check=True)
        cluster.run_command("mkdir", "-p", "/mx1/p1/scan7")
        command = [program, PALDERA.parent.parent / "lib/libpaldera.so", cluster.get_client_config()]
        try:
            exit_status = subprocess.run(command + ["control"] * IS_CONTROL, timeout=EXIT_TIMEOUT_S).returncode
        except subprocess.TimeoutExpired:
            exit_status = f"no exit within {EXIT_TIMEOUT_S} s"
        require_promise(exit_status == 0, "exit status 0", exit_status)
