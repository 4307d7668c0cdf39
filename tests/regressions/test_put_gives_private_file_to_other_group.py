"""`put -r` keeps the mode of a private file, but gives it to the owner and group of the target directory. With
--control the target directory belongs to the file's owner.
"""

import os

from local_mount import open_mount
from test_reconciled_file_of_private_directory_is_readable_by_others import OTHER_ID, OWNER_ID, run_as_user
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

MODES = {"owner": 0o600, "group": 0o640, "public": 0o644, "private": 0o750, "private/file": 0o644}
FILE_NAMES = [name for name in MODES if name != "private"]


def test_put_gives_private_file_to_other_group():
    os.umask(0o022)
    target_id = OWNER_ID if IS_CONTROL else OTHER_ID
    with open_cluster("--sites", 1) as (cluster, scratch_directory):
        source = scratch_directory / "source"
        (source / "private").mkdir(parents=True)
        for name in FILE_NAMES:
            (source / name).write_bytes(b"content")
        for name, mode in MODES.items():
            os.chown(source / name, OWNER_ID, OWNER_ID)
            (source / name).chmod(mode)
        cluster.run_command("put", "-r", source, "/b/p/scan")
        with open_mount(cluster) as mount:
            os.chown(mount.get_path("/b/p"), target_id, target_id)
            scan = mount.get_path("/b/p/scan")
            readable_names = [name for name in FILE_NAMES if run_as_user(OTHER_ID, "cat", scan / name).stdout]
            owner_content = run_as_user(OWNER_ID, "cat", scan / "private/file").stdout
        expected_names = [] if IS_CONTROL else ["public"]
        require_promise(readable_names == expected_names, f"uid={OTHER_ID} reads {expected_names}", readable_names)
        assert owner_content == b"content"
