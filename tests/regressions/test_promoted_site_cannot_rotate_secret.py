"""A promoted site cannot rotate a leaked secret, because each step needs the servers of the lost primary."""

from operator_scenarios import NEW_PROGRAM, describe_result, open_cluster, run_program
from verdict import require_promise

SITES = ("--servers", 6, "--code", "2+3", "--flash-size", "64MiB", "--disk-size", "64MiB", "--shards", 2)


def prepare_rotation(cluster):
    return run_program(NEW_PROGRAM, "admin", "rotate", "secret", "prepare", cluster.directory)


def test_promoted_site_rotates_without_the_lost_primary():
    with open_cluster(*SITES) as cluster:
        cluster.put_bytes("/tomo/p1/scan/frame", b"frame")
        cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)
        cluster.kill_site("primary")
        result = prepare_rotation(cluster)
        assert result.returncode == 1 and b"configured servers answered" in result.stderr, describe_result(result)
        cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
        result = prepare_rotation(cluster)
        require_promise(result.returncode == 0, "the step succeeds", describe_result(result))
        assert b"lost primary was left out" in result.stdout
