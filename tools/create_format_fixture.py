"""Archives a small stopped cluster as tests/fixtures/format-VERSION.tar.xz.

Run it once for each new stored-data format, and keep the earlier archives: tests/cluster/test_stored_formats.py opens
all of them. The secrets in an archive protect nothing else.
"""

from __future__ import annotations

import argparse
import contextlib
import fcntl
import hashlib
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator

from local_cluster import REPOSITORY, LocalCluster
from local_mount import open_mount

FIXTURE_DIRECTORY = REPOSITORY / "tests/fixtures"
DATASET = "/tomo/p1/scan"
# This beamline holds what changes after the start: staging datasets and the drafts of a killed mount.
MUTABLE_BEAMLINE = "/work"
STAGED_DATASET = f"{MUTABLE_BEAMLINE}/p3/staged"
DRAFT_DATASET = f"{MUTABLE_BEAMLINE}/p3/scan"
STAGED_FILES = {"replaced": b"second version", "appended": b"first, second", "directory/link": b"first, second"}
DRAFT_CONTENT = b"synchronized" * 1000
# etcd stores the addresses of its members, so a fixture keeps its ports. They lie below those of the other tests.
PORT_RANGE = "9600-9799"
CLUSTER_OPTIONS = "--servers 5 --code 2+3 --disks-per-server 1 --shards 2 --flash-size 32MiB --disk-size 32MiB"
TIME_OPTIONS = "--failure-timeout 2s --retention 36500d"


@contextlib.contextmanager
def lock_fixture_ports() -> Iterator[None]:
    """Exclude other users of PORT_RANGE on this machine, whatever their TMPDIR is."""
    descriptor = os.open("/tmp/paldera-fixture-ports.lock", os.O_RDONLY | os.O_CREAT, 0o644)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def describe_site(cluster: LocalCluster, site: str) -> Any:
    """Return what a user can read of the site's entries, file contents and history."""
    entries = {}
    for entry in cluster.run_json_lines_command("ls", "-r", "/", site=site):
        if entry["path"].startswith(MUTABLE_BEAMLINE):
            continue
        entries[entry["path"]] = {name: entry.get(name) for name in ("type", "size", "checksum", "sequence")}
        if entry["type"] == "file":
            entries[entry["path"]]["sha256"] = hashlib.sha256(cluster.get_bytes(entry["path"], site=site)).hexdigest()
    events = cluster.run_json_lines_command("follow", DATASET, site=site)
    return {"entries": entries, "events": [[event["sequence"], event["type"], event.get("path")] for event in events]}


def write_replicated_data(cluster: LocalCluster, source_directory: Path) -> None:
    (source_directory / "frames").mkdir(parents=True)
    (source_directory / "frames/many_rows").write_bytes(bytes(range(251)) * 6000)
    (source_directory / "empty").touch()
    (source_directory / "link").symlink_to("frames/many_rows")
    cluster.run_command("put", "-r", source_directory, f"{DATASET}/")
    for name in ("old_name", "purged"):
        cluster.put_bytes(f"{DATASET}/{name}", name.encode())
    cluster.run_command("mv", f"{DATASET}/old_name", f"{DATASET}/new_name")
    cluster.run_command("rm", f"{DATASET}/purged")
    cluster.run_command("wait", "/", "--remote-safe")
    cluster.run_command("admin", "purge", DATASET, "--yes")
    cluster.run_command("finish", DATASET)
    cluster.put_bytes("/mx1/p2/open/deleted", b"restorable")
    cluster.run_command("rm", "/mx1/p2/open/deleted")
    cluster.run_command("wait", "/", "--remote-safe")


def write_staged_files(cluster: LocalCluster) -> None:
    cluster.run_command("stage", STAGED_DATASET)
    cluster.run_command("mkdir", DRAFT_DATASET)
    for content in (b"first version", STAGED_FILES["replaced"]):
        cluster.put_bytes(f"{STAGED_DATASET}/replaced", content)
    with open_mount(cluster) as mount:
        dataset = mount.get_path(STAGED_DATASET)
        for part in (b"first", b", second"):
            with open(dataset / "appended", "ab") as file:
                file.write(part)
        (dataset / "directory").mkdir()
        os.link(dataset / "appended", dataset / "directory/link")


def leave_drafts(cluster: LocalCluster) -> None:
    with open_mount(cluster) as mount, contextlib.suppress(OSError), contextlib.ExitStack() as files:
        for dataset in (STAGED_DATASET, DRAFT_DATASET):
            file = files.enter_context(open(mount.get_path(f"{dataset}/open"), "wb", buffering=0))
            file.write(DRAFT_CONTENT)
            os.fsync(file.fileno())
        mount.process.kill()
        mount.process.wait()


def create_proposal_rules(cluster: LocalCluster) -> Any:
    cluster.run_command("admin", "proposal", "quota", "/mx1/p2", "1GiB")
    cluster.run_command("admin", "proposal", "close", "/tomo/p1")
    return list_proposal_rules(cluster, "primary")


def list_proposal_rules(cluster: LocalCluster, site: str) -> Any:
    return cluster.run_json_lines_command("admin", "proposal", "list", site=site)


def create_keys(cluster: LocalCluster) -> Any:
    keys = {name: cluster.run_json_command("key", "create", "--read", "/tomo") for name in ("valid", "revoked")}
    cluster.run_command("key", "revoke", keys["revoked"]["access_key"])
    return keys


def create_fixture(archive: Path) -> None:
    if archive.exists():
        raise SystemExit(f"{archive} exists. Delete it first, unless its format has been released.")
    os.environ["PALDERA_CLUSTER_PORTS"] = PORT_RANGE
    with lock_fixture_ports(), tempfile.TemporaryDirectory(prefix="paldera-fixture-") as directory:
        root = Path(directory)
        with LocalCluster(root / "cluster") as cluster:
            cluster.start_cluster(*CLUSTER_OPTIONS.split(), *TIME_OPTIONS.split())
            keys = create_keys(cluster)
            write_replicated_data(cluster, root / "data")
            write_staged_files(cluster)
            cluster.wait_until_drained()
            # The last file stays in an open segment on flash, and in the backlog.
            cluster.cut_wan()
            cluster.put_bytes("/mx1/p2/open/unreplicated", b"undrained" * 1000)
            expected = {"site": describe_site(cluster, "primary"), "keys": keys}
            expected["proposals"] = create_proposal_rules(cluster)
            leave_drafts(cluster)
        (root / "expected.json").write_text(json.dumps(expected, indent=1))
        excluded = [
            f"--exclude={pattern}" for pattern in ("server.log", "etcd.log", "wan*.log", "LOG*", "cluster.json")
        ]
        archive.parent.mkdir(exist_ok=True)
        command = ["tar", "--create", "--sparse", "--owner=0", "--group=0", "--use-compress-program=xz -9", *excluded]
        subprocess.run([*command, "--file", archive, "-C", root, "expected.json", "cluster"], check=True)
    print(f"{archive}: {archive.stat().st_size} bytes")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", type=int, help="the number of the stored-data format")
    create_fixture(FIXTURE_DIRECTORY / f"format-{parser.parse_args().version}.tar.xz")
