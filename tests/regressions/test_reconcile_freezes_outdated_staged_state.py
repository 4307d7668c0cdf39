"""The primary is rolled back to before the finish of a staging dataset. `admin reconcile` finishes it again with state
that the remote-safe dataset did not have, and reports none of it. With --control the copy precedes the staged files.
"""

import os
import shutil
import stat

from local_cluster import wait_until
from local_mount import open_mount
from two_site_scenarios import open_cluster, snapshot_site, try_command, wait_for_contact, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"


def write_first_version(cluster):
    with open_mount(cluster) as mount:
        directory = mount.get_path(DATASET)
        for name in ("original", "result", "mask"):
            (directory / name).write_text(name)
        os.link(directory / "original", directory / "public")
        os.setxattr(directory / "result", "user.approved", b"yes")


def split_hard_link(directory):
    (directory / "public").unlink()
    shutil.copyfile(directory / "original", directory / "public")
    (directory / "public").chmod(0o644)
    (directory / "original").chmod(0o600)


def remove_extended_attribute(directory):
    os.removexattr(directory / "result", "user.approved")


def delete_file(directory):
    (directory / "mask").unlink()


def replace_file_with_directory(directory):
    (directory / "result").unlink()
    (directory / "result").mkdir()
    (directory / "result/part0").write_text("part0")


def describe_files(cluster):
    with open_mount(cluster, site="north") as mount:
        return {
            mount.get_store_path(path): (stat.filemode(path.stat().st_mode), "user.approved" in os.listxattr(path))
            for path in mount.get_path(DATASET).rglob("*")
            if path.is_file() and not path.name.startswith("replaced-by-reconcile.")
        }


def check_reconciled_dataset(change_dataset):
    with open_cluster() as (cluster, scratch_directory):
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        if not IS_CONTROL:
            write_first_version(cluster)
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        if IS_CONTROL:
            write_first_version(cluster)
        with open_mount(cluster) as mount:
            change_dataset(mount.get_path(DATASET))
        wait_until(lambda: try_command(cluster, "finish", DATASET).returncode == 0, "the dataset is finished")
        wait_until_remote_safe(cluster)
        expected = describe_files(cluster)
        roll_back_primary()
        wait_until(lambda: DATASET.encode() in try_command(cluster, "admin", "diverged").stdout, "the dataset diverges")
        report = cluster.run_command("admin", "reconcile", "/", "--yes", site="north").stdout.decode()
        wait_until_remote_safe(cluster)
        # An additional file is acceptable if the report names it.
        actual = {
            path: state for path, state in describe_files(cluster).items() if path in expected or path not in report
        }
        require_promise(actual == expected, f"the remote-safe files {expected}", f"{actual}; {report=}")


def test_reconcile_gives_former_hard_links_one_mode():
    check_reconciled_dataset(split_hard_link)


def test_reconcile_revives_removed_extended_attribute():
    check_reconciled_dataset(remove_extended_attribute)


def test_reconcile_revives_deleted_staged_file():
    check_reconciled_dataset(delete_file)


def test_reconcile_keeps_staged_file_at_name_of_directory():
    check_reconciled_dataset(replace_file_with_directory)
