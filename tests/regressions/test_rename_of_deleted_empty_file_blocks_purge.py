"""`admin purge` takes the rename of an empty file for a move's target, although the same command would purge that file.

During a WAN cut two datasets get an empty file through a temporary name, as rsync writes it, and are then removed.
With --control the files are written under their final names.
"""

from two_site_scenarios import format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_rename_of_deleted_empty_file_blocks_purge():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/b/p/first/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        for dataset_path in ("/b/p/scan1", "/b/p/scan2"):
            if IS_CONTROL:
                cluster.put_bytes(f"{dataset_path}/DONE", b"")
            else:
                cluster.put_bytes(f"{dataset_path}/.DONE.tmp", b"")
                cluster.run_command("mv", f"{dataset_path}/.DONE.tmp", f"{dataset_path}/DONE")
            cluster.run_command("rm", "-r", dataset_path)
        purge = try_command(cluster, "admin", "purge", "/b/p", "--yes")
        require_promise(purge.returncode == 0, "the purge succeeds without --force", format_result(purge))
