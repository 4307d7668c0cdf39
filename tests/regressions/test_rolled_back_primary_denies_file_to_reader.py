"""The primary is rolled back during a WAN cut, and says "not found" for a remote-safe file to a reader.

The reader has no write grant, or the copy precedes the sites' first contact. With --control there is no rollback.
"""

import errno
import time

from guard_scenarios import create_key
from local_cluster import make_environment, make_key_variables
from local_mount import open_mount
from mount_helpers import get_stat_error
from s3_scenarios import create_s3_client, get_http_status
from two_site_scenarios import (
    erase_site,
    format_result,
    open_cluster,
    snapshot_site,
    try_command,
    wait_for_contact,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/tomo/p1/scan/frame"


def test_rolled_back_primary_denies_file_to_key_without_write_grant():
    with open_cluster() as (cluster, scratch_directory):
        cluster.put_bytes("/tomo/p1/scan/first", b"first")
        key = create_key(cluster, "--read", "/tomo")
        wait_for_contact(cluster)
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.put_bytes(FILE_PATH, b"frame")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_primary(confirms_history=False)
        http_status = get_http_status(
            create_s3_client(cluster, key=key).head_object, Bucket="tomo", Key="p1/scan/frame"
        )
        with open_mount(cluster, env=make_environment(make_key_variables(key))) as mount:
            error_number = get_stat_error(mount.get_path(FILE_PATH))
        require_promise(
            http_status in (200, 503) and error_number != errno.ENOENT,
            "HTTP status 200 or 503, and no ENOENT on the mount",
            f"{http_status=}, {error_number=}",
        )


def test_copy_from_before_first_contact_denies_file():
    with open_cluster() as (cluster, scratch_directory):
        cluster.cut_wan()
        for site in ("primary", "north"):
            cluster.kill_site(site)
            erase_site(cluster, site)
        cluster.start_cluster()
        cluster.put_bytes("/tomo/p1/scan/first", b"first")
        time.sleep(3)  # The primary draws its instance_id.
        roll_back_primary = snapshot_site(cluster, "primary", scratch_directory / "snapshot")
        cluster.heal_wan()
        cluster.put_bytes(FILE_PATH, b"frame")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        if not IS_CONTROL:
            roll_back_primary(confirms_history=False)
        read = try_command(cluster, "get", FILE_PATH, "-")
        require_promise(
            read.stdout == b"frame" or read.returncode == 4, "the file, or exit status 4", format_result(read)
        )
