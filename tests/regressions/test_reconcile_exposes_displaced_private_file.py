"""`admin reconcile` renames a displaced staged file from a private directory to the dataset's root, where other users
can read it. With --control the file is not replaced before the finish.
"""

import os

from local_cluster import wait_until
from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"
PATH = f"{DATASET}/private/result"


def list_readable_files(cluster):
    with open_mount(cluster) as mount:
        files = [path for path in mount.get_path(DATASET).rglob("*") if path.is_file()]
        contents = {path.name: run_as_user(OTHER_ID, "cat", path).stdout for path in files}
    return {name: content for name, content in contents.items() if content}


def check_displaced_file(replacement_path):
    os.umask(0o022)
    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        with open_mount(cluster) as mount:
            for directory in ("/b", "/b/p", DATASET):
                os.chown(mount.get_path(directory), OWNER_ID, OWNER_ID)
                mount.get_path(directory).chmod(0o755)
            mount.get_path(f"{DATASET}/public").write_bytes(b"public")
            mount.get_path(PATH).parent.mkdir(0o700)
            os.chown(mount.get_path(PATH).parent, OWNER_ID, OWNER_ID)
            mount.get_path(PATH).write_bytes(b"private")
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        assert list(list_readable_files(cluster)) == ["public"]
        if not IS_CONTROL:
            cluster.run_command("rm", PATH)
            cluster.put_bytes(replacement_path, b"second version")
        wait_until(lambda: try_command(cluster, "finish", DATASET).returncode == 0, "the dataset is finished")
        wait_until_remote_safe(cluster)
        roll_back_primary()
        wait_until(lambda: DATASET.encode() in try_command(cluster, "admin", "diverged").stdout, "the dataset diverges")
        report = cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout.decode()
        readable_files = list_readable_files(cluster)
        require_promise(
            list(readable_files) == ["public"], "another user reads only `public`", f"{readable_files=}; {report=}"
        )


def test_reconcile_exposes_private_file_displaced_by_directory():
    check_displaced_file(f"{PATH}/part0")


def test_reconcile_exposes_private_file_displaced_by_file():
    check_displaced_file(PATH)
