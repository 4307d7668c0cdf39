"""A program that returns from main() while a writer has background work ends with SIGABRT or SIGSEGV.

The library's threads keep running while the exit handlers destroy OpenSSL's state and static objects. The program's
exit status and its buffered standard output are lost. `--control` closes the writer first. It needs gcc.
"""

import collections
import subprocess

from client_scenarios import open_cluster
from local_cluster import PALDERA
from verdict import IS_CONTROL, require_promise

RUN_COUNT = 120
SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include "paldera.h"
static char frame[1 << 20];
int main(int argc, char** argv) {
  paldera_client* client;
  paldera_writer* writer;
  if (paldera_connect(argv[1], &client) || paldera_create_file(client, argv[2], &writer) ||
      paldera_write_at(writer, 0, frame, sizeof frame)) return 2;
  usleep(atoi(argv[3]));
  if (argc > 4 && paldera_close_writer(writer)) return 2;
  puts("the detector has failed");
  return 7;
}
"""


def test_library_crashes_at_exit_with_open_writer():
    with open_cluster("--sites=1") as (cluster, work_directory):
        program, library_directory = work_directory / "writer", PALDERA.parent.parent / "lib"
        link_options = [f"-L{library_directory}", "-lpaldera", f"-Wl,-rpath,{library_directory}"]
        subprocess.run(
            ["gcc", "-xc", "-", "-Isrc/capi", *link_options, "-o", program], input=SOURCE.encode(), check=True
        )
        cluster.run_command("mkdir", "-p", "/mx1/p1/scan1")
        status_counts = collections.Counter()
        for index in range(RUN_COUNT):
            command = [program, cluster.get_client_config(), f"/mx1/p1/scan1/frame{index}.h5", str(index % 30 * 100)]
            result = subprocess.run(command + ["close"] * IS_CONTROL, capture_output=True, timeout=60)
            status_counts[result.returncode] += 1
        assert 2 not in status_counts, status_counts
        require_promise(
            status_counts[7] == RUN_COUNT, f"{RUN_COUNT} runs exit with 7", f"runs by status {dict(status_counts)}"
        )
