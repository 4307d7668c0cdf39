"""North stores the holes of a sparse file as data. A file that takes 4 bytes at the primary fills North, and never
replicates, although both sites have the same disks.

With --control the file has no hole.
"""

from local_mount import open_mount
from two_site_scenarios import SMALL_SITES, open_cluster, try_command
from verdict import IS_CONTROL, require_promise

PATH = "/b/p/d/preallocated"
SPARSE_SIZE = 1 << 30


def test_sparse_file_fills_north():
    with open_cluster(base_options=SMALL_SITES + ("--flash-size", "64MiB", "--disk-size", "128MiB")) as (cluster, _):
        with open_mount(cluster) as mount:
            mount.get_path(PATH).parent.mkdir(parents=True)
            try:
                with open(mount.get_path(PATH), "wb") as file:
                    file.write(b"head")
                    if not IS_CONTROL:
                        file.truncate(SPARSE_SIZE)
            except OSError as error:
                require_promise(True, "the file replicates or is refused", f"it is refused: {error}")
                return
        wait = try_command(cluster, "wait", PATH, "--remote-safe", "--timeout", 60)
        held_back = try_command(cluster, "admin", "replication", site="north").stdout.decode().strip()
        require_promise(
            wait.returncode == 0, "the file becomes remote-safe", f"wait exits with {wait.returncode}; {held_back}"
        )
