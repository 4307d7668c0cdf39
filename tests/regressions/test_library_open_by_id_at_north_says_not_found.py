"""At North, `paldera_open_file_by_id` returns PALDERA_NOT_FOUND for a saved file that is not yet replicated.

An analysis job takes its events from the primary and reads the files at North. `paldera_open_file` of the same
file answers PALDERA_PRIMARY_UNREACHABLE during the WAN cut. `--control` waits until the files are remote-safe.
"""

from ctypes import c_uint64

from client_scenarios import LibraryClient, LibraryError, open_cluster
from verdict import IS_CONTROL, require_promise

PALDERA_NOT_FOUND = 3


def open_by_id(client, dataset_path, file_id):
    try:
        client.create_handle("open_file_by_id", dataset_path, c_uint64(file_id))
    except LibraryError as error:
        return error.status, str(error)
    return 0, "status=0"


def test_library_open_by_id_at_north_says_not_found():
    with open_cluster() as (cluster, _):
        cluster.put_bytes("/mx1/p1/scan1/a.h5", b"a")
        cluster.run_command("wait", "/", "--remote-safe", "--timeout", "60")
        north_client = LibraryClient(cluster.get_client_config("north"))
        if not IS_CONTROL:
            cluster.cut_wan()
        paths = ["/mx1/p1/scan1/b.h5", "/mx1/p1/scan2/c.h5"]
        for path in paths:
            cluster.put_bytes(path, b"frames")
        if IS_CONTROL:
            cluster.run_command("wait", "/", "--remote-safe", "--timeout", "60")
        outcomes = [
            open_by_id(north_client, path.rpartition("/")[0], cluster.run_json_command("stat", path)["sequence"])
            for path in paths
        ]
        require_promise(
            all(status != PALDERA_NOT_FOUND for status, _ in outcomes),
            "the file, PALDERA_NOT_REPLICATED or PALDERA_PRIMARY_UNREACHABLE",
            str([message for _, message in outcomes]),
        )
