"""On a mount whose key has no read grant, an open of a staged file with O_TRUNC fails with EACCES.

docs/operations.md permits that key to truncate the file. With --control the key also has a read grant.
"""

import os
import subprocess

import pytest

from guard_scenarios import create_key, open_cluster
from local_cluster import make_environment, make_key_variables
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/job/result"


def test_write_only_mount_cannot_truncate_staged_file():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/job")
        key = create_key(cluster, "--write", "/mx1/p1", *(("--read", "/mx1/p1") if IS_CONTROL else ()))
        with open_mount(cluster, *MOUNT_ARGUMENTS, env=make_environment(make_key_variables(key))) as mount:
            mount.get_path(PATH).write_bytes(b"first")
            try:
                mount.get_path(PATH).write_bytes(b"second")
                outcome = cluster.get_bytes(PATH)
            except PermissionError as error:
                outcome = error
            require_promise(outcome == b"second", "the file has the second content", repr(outcome))


def test_write_only_mount_writes_only_after_truncation():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/job")
        key = create_key(cluster, "--write", "/mx1/p1")
        with open_mount(cluster, *MOUNT_ARGUMENTS, env=make_environment(make_key_variables(key))) as mount:
            path = mount.get_path(PATH)
            path.write_bytes(b"first")
            for flags in (os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND):
                descriptor = os.open(path, flags)
                with pytest.raises(PermissionError):
                    os.ftruncate(descriptor, 2)
                with pytest.raises(PermissionError):
                    os.write(descriptor, b"refused")
                with pytest.raises(PermissionError):
                    os.close(descriptor)
            subprocess.run(["touch", path], check=True, timeout=60)
            assert cluster.get_bytes(PATH) == b"first"

            with open(path, "r+b", buffering=0) as file, open(path, "ab", buffering=0) as second_writer:
                file.truncate(0)
                file.write(b"second")
                second_writer.write(b" third")
                assert os.pread(file.fileno(), 100, 0) == b"second third"
            assert cluster.get_bytes(PATH) == b"second third"

            for command, content in (("truncate -s0 $0", b""), ("echo a > $0", b"a\n"), ("echo b > $0", b"b\n")):
                subprocess.run(["sh", "-c", command, path], check=True, timeout=60)
                assert cluster.get_bytes(PATH) == content
            os.truncate(path, 0)
            assert cluster.get_bytes(PATH) == b""


def test_deferred_truncation_never_truncates_a_replacement():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/job")
        key = create_key(cluster, "--write", "/mx1/p1")
        with open_mount(cluster, *MOUNT_ARGUMENTS, env=make_environment(make_key_variables(key))) as mount:
            cluster.put_bytes(PATH, b"first")
            cluster.put_bytes(PATH + ".new", b"replacement")
            with open(mount.get_path(PATH), "r+b", buffering=0) as file:
                cluster.run_command("mv", PATH + ".new", PATH)
                with pytest.raises(OSError, match="Stale file handle"):
                    file.truncate(0)
            assert cluster.get_bytes(PATH) == b"replacement"
