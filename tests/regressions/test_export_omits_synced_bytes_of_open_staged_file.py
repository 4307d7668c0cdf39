"""`admin export-unreplicated` at a fenced site, as in step 3 of the runbook "Returning primary"."""

import contextlib
import os
import stat

from local_cluster import wait_until
from local_mount import open_mount
from two_site_scenarios import (
    format_result,
    lose_primary,
    open_cluster,
    restart_lost_primary,
    try_command,
    wait_for_contact,
)
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"
PATH = f"{DATASET}/results.csv"


def test_export_omits_synced_bytes_of_open_staged_file():
    """A staged file is open for appending when the primary is lost. With --control it has been closed."""
    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(PATH, b"header\n")
        wait_for_contact(cluster)
        with open_mount(cluster) as mount:
            descriptor = os.open(mount.get_path(PATH), os.O_WRONLY | os.O_APPEND)
            os.write(descriptor, b"synced row\n")
            os.fsync(descriptor)
            if IS_CONTROL:
                os.close(descriptor)
                wait_until(lambda: not cluster.run_json_command("stat", PATH)["open"], "the file is closed")
            lose_primary(cluster)
            mount.process.kill()
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
        restart_lost_primary(cluster)
        result = try_command(cluster, "admin", "export-unreplicated", scratch_directory / "export")
        content = (scratch_directory / f"export{PATH}").read_bytes() if result.returncode == 0 else None
        require_promise(
            result.returncode == 1 or content == b"header\nsynced row\n",
            "the export has the synced bytes, or exits with 1 because a file is open",
            f"{content=}, {format_result(result)}",
        )


def test_export_widens_private_directory():
    """The export applies the modes of directories. With --control `get -r` downloads the same tree."""
    with open_cluster() as (cluster, scratch_directory):
        wait_for_contact(cluster)
        cluster.cut_wan()
        (scratch_directory / "source/private").mkdir(0o700, parents=True)
        (scratch_directory / "source/private/result").write_text("private")
        cluster.run_command("put", "-r", scratch_directory / "source", DATASET)
        command = ("get", "-r", "/") if IS_CONTROL else ("admin", "export-unreplicated")
        cluster.run_command(*command, scratch_directory / "export")
        mode = stat.S_IMODE((scratch_directory / f"export{DATASET}/private").stat().st_mode)
        require_promise(mode == 0o700, "the directory has mode=700", f"mode={mode:o}")
