"""`Last-Modified` of a reopened staged file is the time of its last write, not of the close that makes it visible in
S3.

A job overwrites a staged file and keeps it open. A reader fetches the object, which still has the old bytes, and
remembers the response's `Date`, as `curl -z FILE` does with the time of its download. The job closes the file.
A GET with `If-Modified-Since: DATE` is 304, although the object now has other bytes.
--control writes the new bytes after the first GET.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import get_admin_key, get_endpoint, send_request
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/work/fit.dat"


def test_staged_last_modified_precedes_close():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=2") as mount:
        endpoint, key = get_endpoint(cluster), get_admin_key(cluster)
        cluster.run_command("stage", "/mx1/p1/work")
        cluster.put_bytes(PATH, b"old")
        descriptor = os.open(mount.get_path(PATH), os.O_WRONLY)
        if not IS_CONTROL:
            os.write(descriptor, b"new")
            os.fsync(descriptor)
        time.sleep(2)
        _, first_fields, first_body = send_request(endpoint, key, "GET", PATH)
        if first_body != b"old":
            raise RuntimeError(f"the first GET returned {first_body}, expected b'old'")
        time.sleep(2)
        if IS_CONTROL:
            os.write(descriptor, b"new")
        os.close(descriptor)
        status, fields, _ = send_request(
            endpoint, key, "GET", PATH, headers={"if-modified-since": first_fields["date"]}
        )
        body = send_request(endpoint, key, "GET", PATH)[2]
        got = f"{status} with Last-Modified={fields['last-modified']!r}; the object is {body}"
        require_promise(status == 200, f"200, because the object was b'old' at {first_fields['date']!r}", got)
