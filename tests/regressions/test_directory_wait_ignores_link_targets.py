"""In S3 a link is an object with its target's bytes, but the wait for its directory succeeds while North lacks them.

Links that cannot be followed must not keep a wait from succeeding. --control waits for the targets' own dataset."""

import paldera
from guard_scenarios import create_key, open_cluster
from local_mount import open_mount
from s3_scenarios import get_admin_key, get_endpoint
from verdict import IS_CONTROL, require_promise

LINKS = {
    "/mx1/p1/file/nested/link": "../../../p2/raw/frame",
    "/mx1/p1/directory/link": "/mx1/p2/raw",
    "/mx1/p1/chain/link": "../file",
    "/mx1/p1/file/back": "../chain",
    "/mx1/p1/broken/dangling": "absent",
    "/mx1/p1/broken/loop": "loop",
    "/mx1/p1/broken/ancestor": "/mx1",
}


def is_remote_safe(path, connection, timeout_s=0):
    try:
        paldera.wait_until_remote_safe(path, timeout_s=timeout_s, connection=connection)
    except TimeoutError:
        return False
    return True


def test_directory_wait_ignores_link_targets():
    with open_cluster() as cluster:
        endpoint = get_endpoint(cluster)
        admin = paldera.Connection(endpoint, **get_admin_key(cluster))
        cluster.run_command("mkdir", "-p", "/mx1/p2/raw")
        with open_mount(cluster) as mount:
            for path, target in LINKS.items():
                mount.get_path(path).parent.mkdir(parents=True, exist_ok=True)
                mount.get_path(path).symlink_to(target)
        partial_reader, link_reader, writer = (
            paldera.Connection(endpoint, key["access_key"], key["secret_key"])
            for key in (
                create_key(cluster, "--read", "/mx1/p1/file/nested", "--read", "/mx1/p1/absent", "--read", "/mx1/p2"),
                create_key(cluster, "--read", "/mx1/p1"),
                create_key(cluster, "--write", "/mx1/p1"),
            )
        )
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.cut_wan()
        cluster.put_bytes("/mx1/p2/raw/frame", b"only at the primary")

        waits = [(f"/mx1/p1/{name}", admin) for name in ("file", "directory", "chain")] + [("/mx1/p1", partial_reader)]
        if IS_CONTROL:
            waits = [("/mx1/p2/raw", admin)]
        safe_paths = [path for path, connection in waits if is_remote_safe(path, connection)]
        require_promise(not safe_paths, "no directory is reported as remote-safe", f"remote-safe: {safe_paths}")
        for path, connection in (("/mx1/p1/broken", admin), ("/mx1/p1", link_reader), ("/mx1/p1", writer)):
            assert is_remote_safe(path, connection, timeout_s=30)

        cluster.heal_wan()
        north_admin = paldera.Connection(get_endpoint(cluster, "north"), **get_admin_key(cluster))
        for path, connection in [("/mx1/p1/chain", north_admin), ("/", admin), *waits]:
            assert is_remote_safe(path, connection, timeout_s=60)
