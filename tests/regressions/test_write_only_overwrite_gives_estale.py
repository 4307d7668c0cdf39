"""On a mount whose key has no read grant, open(O_TRUNC) of a staged name fails with ESTALE while others replace it.

The lookup of the kernel's only repetition cannot take the lease. With --control the key also has a read grant.
"""

import collections
import concurrent.futures
import errno
import os
import time

from guard_scenarios import create_key, open_cluster
from local_cluster import make_environment, make_key_variables
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import create_s3_client, get_http_status
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/job/status"
DURATION_S = 5


def replace_object(s3_client, deadline):
    while time.monotonic() < deadline:
        get_http_status(s3_client.put_object, Bucket="mx1", Key=PATH.removeprefix("/mx1/"), Body=os.urandom(100))


def test_write_only_overwrite_gives_estale():
    with open_cluster("--sites=1") as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.run_command("stage", "/mx1/p1/job")
        cluster.put_bytes(PATH, b"initial")
        key = create_key(cluster, "--write", "/mx1/p1", *(("--read", "/mx1/p1") if IS_CONTROL else ()))
        outcomes = collections.Counter()
        with open_mount(cluster, *MOUNT_ARGUMENTS, env=make_environment(make_key_variables(key))) as mount:
            deadline = time.monotonic() + DURATION_S
            replacement = executor.submit(replace_object, create_s3_client(cluster), deadline)
            while time.monotonic() < deadline:
                try:
                    mount.get_path(PATH).write_bytes(b"from the mount")
                    outcomes["success"] += 1
                except OSError as error:
                    outcomes[errno.errorcode[error.errno]] += 1
            replacement.result()
        require_promise(outcomes["ESTALE"] == 0, "no open fails with ESTALE", dict(outcomes))
