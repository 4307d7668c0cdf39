"""On a mount whose key has no read grant, an open of a staged file with O_TRUNC fails with EACCES.

docs/operations.md permits that key to truncate the file. With --control the key also has a read grant.
"""

from guard_scenarios import create_key, open_cluster
from local_cluster import make_environment, make_key_variables
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

PATH = "/mx1/p1/job/result"


@known_issue
def test_write_only_mount_cannot_truncate_staged_file():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/job")
        key = create_key(cluster, "--write", "/mx1/p1", *(("--read", "/mx1/p1") if IS_CONTROL else ()))
        with open_mount(cluster, *MOUNT_ARGUMENTS, env=make_environment(make_key_variables(key))) as mount:
            mount.get_path(PATH).write_bytes(b"first")
            try:
                mount.get_path(PATH).write_bytes(b"second")
                outcome = cluster.get_bytes(PATH)
            except PermissionError as error:
                outcome = error
            require_promise(outcome == b"second", "the file has the second content", repr(outcome))
