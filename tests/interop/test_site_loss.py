"""North never passes off a part of a tree as the whole, and reports what a lost primary leaves uncertain."""

import errno
import json
import os
import subprocess

from cli_helpers import read_files
from local_cluster import kill_servers, run_paldera, wait_until
from local_mount import open_mount
from mount_helpers import get_stat_error, requires_fuse
from s3_helpers import Gateway
from site_helpers import put_files

SMALL_CLUSTER = ("--servers", 7, "--code", "2+3", "--disks-per-server", 1, "--shards", 4)
PROPOSAL = "/mx1/p1"


def run_tree_commands(cluster, path, directory, *options, expected_status):
    """Run every command that reads a whole tree at North, concurrently, and return the manifest."""
    gateway = Gateway.create_for_admin(cluster).select_server("north")
    commands = [("verify", path), ("manifest", "export", path), ("get", "-r", path, directory / "native")]
    processes = [cluster.start_command(*command, *options, site="north") for command in commands]
    environment = gateway.get_paldera_environment()
    run_paldera(
        "get", "-r", path, directory / "gateway", *options, environment=environment, expected_status=expected_status
    )
    outputs = [process.communicate()[0] for process in processes]
    assert [process.returncode for process in processes] == [expected_status] * len(commands)
    assert read_files(directory / "native") == read_files(directory / "gateway")
    return outputs[1]


def test_partial_tree_at_north_exits_with_4(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    put_files(cluster, [f"{PROPOSAL}/scan/a", f"{PROPOSAL}/finished/a", "/mx1/p2/finished/a"], size=10)
    for path in (f"{PROPOSAL}/finished", "/mx1/p2/finished"):
        cluster.run_command("finish", path)
    cluster.run_command("wait", "/", "--remote-safe")
    run_tree_commands(cluster, "/mx1", tmp_path / "whole", expected_status=0)

    cluster.cut_wan()
    put_files(cluster, [f"{PROPOSAL}/scan/b", "/mx1/p2/unknown/a"], size=10)
    cluster.run_command("finish", f"{PROPOSAL}/scan")
    run_tree_commands(cluster, f"{PROPOSAL}/scan", tmp_path / "cut", expected_status=4)
    run_tree_commands(cluster, "/mx1/p2", tmp_path / "unknown", expected_status=4)
    run_tree_commands(cluster, f"{PROPOSAL}/finished", tmp_path / "finished", expected_status=0)

    kill_servers(cluster.get_servers())
    cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
    run_tree_commands(cluster, f"{PROPOSAL}/scan", tmp_path / "lost", expected_status=4)
    manifest = tmp_path / "manifest"
    manifest.write_bytes(
        run_tree_commands(cluster, f"{PROPOSAL}/scan", tmp_path / "prefix", "--replicated-prefix", expected_status=0)
    )
    assert read_files(tmp_path / "prefix/native").keys() == {"a"}
    run_paldera("manifest", "verify", manifest, tmp_path / "prefix/native", expected_status=4)
    run_paldera("manifest", "verify", manifest, tmp_path / "prefix/native", "--replicated-prefix")
    cluster.run_command("finish", f"{PROPOSAL}/scan", "--aborted", site="north")
    assert b"dataset aborted " in run_tree_commands(cluster, f"{PROPOSAL}/scan", tmp_path / "ended", expected_status=0)


@requires_fuse
def test_promoted_north_reports_and_restores_the_source_of_a_lost_move(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER, "--wan-rate", "300kB/s")
    files = put_files(cluster, [f"{PROPOSAL}/source/f", f"{PROPOSAL}/whole/d/f", f"{PROPOSAL}/aborted/f"], size=10)
    cluster.run_command("finish", f"{PROPOSAL}/aborted", "--aborted")
    files |= put_files(cluster, [f"{PROPOSAL}/deleted/d/f"], size=11)
    cluster.run_command("rm", "-r", f"{PROPOSAL}/deleted")
    cluster.run_command("wait", "/", "--remote-safe")
    cluster.put_bytes(f"{PROPOSAL}/target/backlog", os.urandom(60_000_000))
    with open_mount(cluster) as mount:
        sources = [mount.get_path(f"{PROPOSAL}/{name}") for name in ("source/f", "whole")]
        subprocess.run(["mv", *sources, mount.get_path(f"{PROPOSAL}/target")], check=True, timeout=120)

    def list_north():
        return {entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", PROPOSAL, site="north")}

    expected_paths = {f"{PROPOSAL}/{name}" for name in ("aborted", "aborted/f", "source", "target")}
    wait_until(lambda: list_north() == expected_paths, "North has the deletions and not the copies")
    run_tree_commands(cluster, f"{PROPOSAL}/target", tmp_path / "behind", expected_status=4)
    kill_servers(cluster.get_servers())

    with open_mount(cluster, site="north") as mount:
        report = cluster.run_json_lines_command("admin", "declare-primary-lost", "--yes", site="north")
        datasets = {line["path"]: line for line in report if "finished" in line}
        assert datasets[f"{PROPOSAL}/target"]["last_sequence"] == 0
        assert [path for path, line in datasets.items() if line["finished"]] == []
        deleted_paths = {line["path"] for line in report if line["type"] == "deletion"}
        moved_paths = {f"{PROPOSAL}/source/f", f"{PROPOSAL}/whole/d/f"}
        assert deleted_paths == moved_paths | {f"{PROPOSAL}/deleted/d/f"}
        assert {line["path"] for line in report if line["type"] == "restoration"} == moved_paths
        files |= {f"/reconciled{path}": files[path] for path in moved_paths}

        client = Gateway.create_for_admin(cluster).select_server("north").create_boto3_client()
        client.create_bucket(Bucket="saxs")
        for bucket, key, content in (
            ("mx1", "p1/marked/", b""),
            ("mx1", "p1/marked/f", b"s3"),
            ("saxs", "p3/s/f", b"s3"),
        ):
            client.put_object(Bucket=bucket, Key=key, Body=content)
        files |= {f"{PROPOSAL}/marked/f": b"s3", "/saxs/p3/s/f": b"s3"}
        cluster.run_command("mkdir", f"{PROPOSAL}/made", site="north")
        assert client.list_objects_v2(Bucket="mx1", Prefix="p1/made/sub/")["KeyCount"] == 0
        files |= put_files(cluster, [f"{PROPOSAL}/made/f", f"{PROPOSAL}/put/f"], size=10, site="north")
        mount.get_path(f"{PROPOSAL}/made/mounted").write_bytes(b"mount")
        files[f"{PROPOSAL}/made/mounted"] = b"mount"

        assert get_stat_error(mount.get_path(f"{PROPOSAL}/mounted")) == errno.EHOSTUNREACH
        cluster.run_command("finish", PROPOSAL, site="north")
        cluster.run_command("mkdir", "/tomo", site="north")
        for path in (f"{PROPOSAL}/mounted", "/tomo/p2/mounted"):
            mount.get_path(path).mkdir(parents=True)
            mount.get_path(f"{path}/f").write_bytes(b"mount")
            files[f"{path}/f"] = b"mount"
        assert get_stat_error(mount.get_path(f"{PROPOSAL}/target/f")) == errno.EHOSTUNREACH

    assert cluster.get_status("north")["purges_suspended"]
    assert b"resume-purges" in cluster.run_command("admin", "purge", "/", "-y", site="north", expected_status=1).stderr
    assert json.loads(cluster.run_command("restore", "-r", PROPOSAL, "--json", site="north").stdout)["file_count"] == 3
    assert cluster.run_json_lines_command("ls", "-r", "--deleted", PROPOSAL, site="north") == []
    assert {path: cluster.get_bytes(path, site="north") for path in files} == files
    cluster.run_command("admin", "resume-purges", "--yes", site="north")
    cluster.wait_for_status(lambda status: not status["purges_suspended"], "purges are resumed", "north")
