"""`manifest verify` reports an intact download as missing if DIR and the relative path together exceed PATH_MAX.

The store path is within the limit of 4,096 bytes, and `get -r` downloads it. With --control the path is shorter.
"""

from operator_scenarios import NEW_PROGRAM, open_cluster, require_success, run_client, run_program
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = (
    "--sites",
    1,
    "--servers",
    6,
    "--code",
    "2+3",
    "--disks-per-server",
    1,
    "--shards",
    2,
    "--flash-size",
    "64MiB",
    "--disk-size",
    "256MiB",
)
DATASET = "/mx/p/d"


def test_manifest_verify_calls_long_path_missing():
    with open_cluster(*SITE_OPTIONS) as cluster:
        output_directory = cluster.directory.parent / "copy"
        manifest_path = cluster.directory.parent / "manifest"
        path = "/".join([DATASET, *["d" * 250] * (8 if IS_CONTROL else 16), "f" * 70])
        require_success(run_client(cluster, "put", "-", path, stdin=b"frame"))
        require_success(run_client(cluster, "get", "-r", DATASET, output_directory))
        manifest_path.write_bytes(require_success(run_client(cluster, "manifest", "export", DATASET)).stdout)
        verification = run_program(NEW_PROGRAM, "manifest", "verify", manifest_path, output_directory)
        require_promise(
            verification.returncode == 0,
            "exit status 0",
            f"exit status {verification.returncode}: ...{verification.stderr[-45:]!r}",
        )
