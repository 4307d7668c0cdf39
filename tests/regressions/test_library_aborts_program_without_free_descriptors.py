"""`paldera_connect` aborts the calling program if the process has no free file descriptor.

A child process has one file open for writing, and has used up RLIMIT_NOFILE. It connects a second client, which must
return an error; the child then frees its descriptors and closes the file.
--control leaves the descriptors free.
"""

import subprocess
import sys

from guard_scenarios import open_cluster
from local_cluster import PALDERA
from verdict import IS_CONTROL, require_promise

CHILD_SOURCE = """
import contextlib, ctypes, os, resource, sys
library, config_path = ctypes.CDLL(sys.argv[1]), os.fsencode(sys.argv[2])
client, second_client, writer = ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_void_p()
assert library.paldera_connect(config_path, ctypes.byref(client)) == 0
assert library.paldera_create_file(client, b"/mx1/p1/scan/a", ctypes.byref(writer)) == 0
assert library.paldera_write_at(writer, ctypes.c_uint64(0), b"data", ctypes.c_size_t(4)) == 0
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
descriptors = []
with contextlib.suppress(OSError):
    while sys.argv[3] == "exhaust":
        descriptors.append(os.open(os.devnull, os.O_RDONLY))
    descriptors.append(os.open(os.devnull, os.O_RDONLY))
os.close(descriptors.pop())  # For the configuration file.
print("status", library.paldera_connect(config_path, ctypes.byref(second_client)), flush=True)
for descriptor in descriptors:
    os.close(descriptor)
assert library.paldera_close_writer(writer) == 0
os._exit(0)
"""


def test_library_aborts_program_without_free_descriptors():
    with open_cluster("--sites=1") as cluster:
        arguments = [PALDERA.parent.parent / "lib/libpaldera.so", cluster.get_client_config()]
        command = [sys.executable, "-c", CHILD_SOURCE, *arguments, "keep" if IS_CONTROL else "exhaust"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=50)
        if result.returncode > 0:
            raise RuntimeError(f"the child exited with {result.returncode}: {result.stderr}")
        got = f"exit status {result.returncode}, {(result.stdout + result.stderr).strip()[:300]!r}"
        require_promise(result.returncode == 0, "a paldera_status, and the program continues", got)
