"""`wait --remote-safe` succeeds after a close that has failed in a finished dataset, although North does not have the
file under `.recovered/` yet. A pause of the mount after the close widens that window. With --control the pause starts
when the primary has that file.
"""

import errno
import signal
import subprocess

from local_cluster import PALDERA, make_environment
from local_mount import open_mount
from mount_helpers import expect_error, generate_bytes, wait_for_file
from mount_scenarios import MOUNT_ARGUMENTS
from two_site_scenarios import format_result, open_cluster, try_command
from verdict import IS_CONTROL, intermittent_known_issue, require_promise


def write_during_finish(cluster, path, store_path):
    """Write a file that is open while its dataset `store_path` is finished, so that its close fails."""
    # It starts first, because a later child would close its copy of the descriptor, which saves a draft.
    script = 'read line; exec "$0" --config "$1" finish "$2"'
    command = ["sh", "-c", script, PALDERA, cluster.get_client_config(), store_path]
    finish = subprocess.Popen(command, stdin=subprocess.PIPE, env=make_environment(None))
    with expect_error(errno.EPERM), open(path, "wb", buffering=0) as file:
        finish.communicate(b"\n")
        file.write(generate_bytes(3_000_000))
    assert finish.returncode == 0


@intermittent_known_issue
def test_wait_returns_before_file_is_recovered():
    with open_cluster() as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        write_during_finish(cluster, dataset / "out", store_path)
        if IS_CONTROL:
            wait_for_file(dataset / ".recovered/out")
        mount.process.send_signal(signal.SIGSTOP)
        try:
            wait = try_command(cluster, "wait", store_path, "--remote-safe", "--timeout", 5)
            stat = try_command(cluster, "stat", f"{store_path}/.recovered/out", site="north")
        finally:
            mount.process.send_signal(signal.SIGCONT)
        require_promise(
            wait.returncode != 0 or stat.returncode == 0, "the file at North, or a failed wait", format_result(stat)
        )
