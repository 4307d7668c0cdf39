"""A call of the C library returns once the program exits, also while another thread is in paldera_disconnect().

An exit handler from before dlopen() joins a thread that polls paldera_read_event(). Another client disconnects while
the servers are paused, which takes longer than the 2 s that the library waits at exit. --control pauses no server.
"""

import subprocess
import time

from client_scenarios import open_cluster
from local_cluster import PALDERA, REPOSITORY, pause_servers
from verdict import IS_CONTROL, require_promise

PAUSE_DURATION_S = 4
EXIT_TIMEOUT_S = 20
PROGRAM = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "paldera.h"

#define CALL(name) ((__typeof__(&name))dlsym(library, #name))

static void* library;
static pthread_t poller, disconnector;

static void* poll_events(void* follower) {
  paldera_event event;
  while (CALL(paldera_read_event)(follower, 200, &event) == PALDERA_TIMEOUT) {}
  return NULL;
}

static void* disconnect_client(void* client) {
  CALL(paldera_disconnect)(client);
  return NULL;
}

static void join_poller(void) { pthread_join(poller, NULL); }

int main(int argument_count, char** arguments) {
  atexit(join_poller);
  library = dlopen(arguments[1], RTLD_NOW);
  paldera_client *polling_client, *writing_client;
  paldera_follower* follower;
  paldera_writer* writer;
  if (CALL(paldera_connect)(arguments[2], &polling_client) || CALL(paldera_connect)(arguments[2], &writing_client) ||
      CALL(paldera_follow_dataset)(polling_client, "/mx1/p1/idle", 1, &follower) ||
      CALL(paldera_create_file)(writing_client, "/mx1/p1/scan/frame", &writer) ||
      CALL(paldera_write_at)(writer, 0, calloc(300000, 1), 300000) || CALL(paldera_close_writer)(writer)) {
    _exit(2);
  }
  puts("ready");
  fflush(stdout);
  getchar();
  pthread_create(&poller, NULL, poll_events, follower);
  pthread_create(&disconnector, NULL, disconnect_client, writing_client);
  usleep(200000);
  return 0;
}
"""


def test_library_hangs_at_exit_during_disconnect():
    with open_cluster("--sites=1", "--failure-timeout=3s") as (cluster, work_directory):
        program = work_directory / "host"
        compiler_command = ["gcc", "-x", "c", "-", "-I", REPOSITORY / "src/capi", "-pthread", "-ldl", "-o", program]
        subprocess.run(compiler_command, input=PROGRAM.encode(), check=True)
        cluster.run_command("mkdir", "-p", "/mx1/p1/idle")
        command = [program, PALDERA.parent.parent / "lib/libpaldera.so", cluster.get_client_config()]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout.readline() == b"ready\n"
            with pause_servers([] if IS_CONTROL else cluster.get_servers()):
                process.stdin.close()
                time.sleep(PAUSE_DURATION_S)
            try:
                exit_status = process.wait(EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                exit_status = f"no exit within {EXIT_TIMEOUT_S} s after the servers resumed"
                process.kill()
        require_promise(exit_status == 0, "exit status 0", exit_status)
