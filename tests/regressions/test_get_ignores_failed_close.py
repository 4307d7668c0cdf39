"""`get` into a descriptor on the mount exits with 0, although the close fails and the file never appears.

With --control the destination's dataset is not aborted.
"""

import subprocess

from client_scenarios import open_cluster
from local_cluster import PALDERA
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

SOURCE = "/mx1/p1/scan/frame"


def test_get_ignores_failed_close():
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster) as mount:
        cluster.put_bytes(SOURCE, b"frame")
        for descriptor, output in ((1, "-"), (3, "/dev/fd/3")):
            dataset = f"/mx1/p1/copy{descriptor}"
            cluster.run_command("mkdir", dataset)
            path = mount.get_path(f"{dataset}/frame")
            # A failed `cd` reports that the file is open. Unlike a redirection, it closes no descriptor of the file.
            script = f'exec {descriptor}>"$0"; cd "$0"; read line; exec "$@"'
            command = [PALDERA, "--config", cluster.get_client_config("primary"), "get", SOURCE, output]
            pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
            with subprocess.Popen(["timeout", "60", "sh", "-c", script, path, *command], **pipes) as process:
                process.stderr.readline()
                if not IS_CONTROL:
                    cluster.run_command("finish", "--aborted", dataset)
                print(process.communicate(b"\n")[1].decode())
            is_stored = cluster.run_command("get", f"{dataset}/frame", "-", expected_status=None).stdout == b"frame"
            outcome = f"output={output}, exit status {process.returncode}, is_stored={is_stored}"
            require_promise(process.returncode == (0 if is_stored else 1), "the file, or an error", outcome)
