"""In S3 a link is an object with its target's bytes. With the WAN cut and the target not replicated, HEAD says PENDING,
but `?paldera-remote-safe` and Python's wait_until_remote_safe() report the same key as remote-safe, and North, once
promoted, cannot return it. --control waits for the target's own key."""

import os

import paldera
from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import create_reader_key, get_admin_key, get_endpoint, send_request
from verdict import IS_CONTROL, require_promise


def test_remote_safe_wait_ignores_link_target():
    with open_cluster() as cluster:
        endpoint, key = get_endpoint(cluster), get_admin_key(cluster)
        cluster.run_command("mkdir", "-p", "/mx1/p1/scan7")
        with open_mount(cluster) as mount:
            os.symlink("scan7", mount.get_path("/mx1/p1/latest"))
            os.symlink("scan7/master.h5", mount.get_path("/mx1/p1/master.h5"))
        reader_key = create_reader_key(cluster)
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.cut_wan()
        cluster.put_bytes("/mx1/p1/scan7/master.h5", b"only at the primary")
        file_path, directory_path = (
            ("/mx1/p1/scan7/master.h5", "/mx1/p1/scan7") if IS_CONTROL else ("/mx1/p1/master.h5", "/mx1/p1/latest")
        )
        _, fields, body = send_request(endpoint, reader_key, "GET", file_path)
        safe_paths = []
        for path in (file_path, directory_path):
            try:
                paldera.wait_until_remote_safe(path, timeout_s=2, connection=paldera.Connection(endpoint, **key))
                safe_paths.append(path)
            except (TimeoutError, paldera.PalderaError):
                pass
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        north_status = send_request(get_endpoint(cluster, "north"), reader_key, "GET", file_path)[0]
        got = (
            f"GET {body!r} with {fields['x-amz-replication-status']}; remote-safe: {safe_paths}; promoted North: HTTP"
            f" {north_status}"
        )
        require_promise(not safe_paths, "no path is reported as remote-safe", got)
