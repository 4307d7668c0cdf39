"""The C library reports the partial file of a killed writer as it does a complete one.

With --control the writer exits normally.
"""

import ctypes
import subprocess

from client_scenarios import LibraryClient
from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

EVENT_FILE, EVENT_DELETE, EVENT_INCOMPLETE_FILE = 1, 3, 6
EVENT_TIMEOUT_MS = 60_000


def write_with_killed_child(path):
    with open(path, "wb") as file:
        subprocess.run(["sh", "-c", "echo half" if IS_CONTROL else "echo half; kill -9 $$"], stdout=file, timeout=60)


def test_library_hides_incomplete_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        write_with_killed_child(dataset / "partial")
        (dataset / "whole").write_bytes(b"whole")
        for name in ("partial", "whole"):
            cluster.run_command("rm", f"{store_path}/{name}")
            cluster.run_command("restore", f"{store_path}/{name}")
        client = LibraryClient(cluster.get_client_config())
        follower = client.create_handle("follow_dataset", store_path, ctypes.c_uint64(1))
        types = []
        while len(types) < 6:
            event_type, _, path = client.read_event(follower, EVENT_TIMEOUT_MS)
            if path != store_path:
                types.append(event_type)
        client.library.paldera_close_follower(follower)
        partial_type = EVENT_FILE if IS_CONTROL else EVENT_INCOMPLETE_FILE
        expected_types = [partial_type, EVENT_FILE, EVENT_DELETE, partial_type, EVENT_DELETE, EVENT_FILE]
        require_promise(types == expected_types, expected_types, types)
        marks = []
        for name in ("partial", "whole"):
            reader = client.create_handle("open_file", f"{store_path}/{name}")
            marks.append(client.library.paldera_is_file_incomplete(reader))
            client.library.paldera_close_reader(reader)
        client.library.paldera_disconnect(client.handle)
        require_promise(marks == [not IS_CONTROL, False], "only the partial file has the mark", marks)


def test_library_hides_incomplete_live_file():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", "/mx1/p1/analysis")
        path = "/mx1/p1/analysis/table"
        cluster.put_bytes(path, b"first")
        client = LibraryClient(cluster.get_client_config())
        reader = client.create_handle("open_live_file", path)

        def is_incomplete():
            mark = ctypes.c_int()
            client.call_function("is_live_file_incomplete", reader, ctypes.byref(mark))
            return bool(mark.value)

        marks = [is_incomplete()]
        writer, size = client.open_staged_file(path)
        client.write_at(writer, size, b"second")
        wait_until(lambda: client.read_at(reader, size, 6, "read_live_at") == b"second", "the write is visible")
        marks.append(is_incomplete())
        client.close_writer(writer) if IS_CONTROL else client.library.paldera_discard_writer(writer)
        wait_until(lambda: not cluster.run_json_command("stat", path).get("open"), "the lease has ended")
        marks.append(is_incomplete())
        client.library.paldera_close_live_reader(reader)
        client.library.paldera_disconnect(client.handle)
        require_promise(marks == [False, True, not IS_CONTROL], "the mark of each version", marks)
