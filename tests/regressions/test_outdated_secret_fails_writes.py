"""A server with another cluster secret than its site refuses every valid key, so writes to its shards fail."""

import subprocess

from local_cluster import kill_servers
from operator_scenarios import describe_result, open_cluster, read_server_log, run_client, start_server
from verdict import require_promise

SITE = ("--sites", 1, "--servers", 6, "--code", "2+3", "--flash-size", "64MiB", "--disk-size", "64MiB")
NEXT_SECRET = "n" * 64


def start_with_secret(cluster, server, secret_text):
    secret_path = cluster.directory / "secrets/other.secret"
    secret_path.touch(0o600)
    secret_path.write_text(secret_text)
    config_path = cluster.get_site_config().with_name("other.toml")
    config_path.write_text(cluster.get_site_config().read_text().replace("cluster.secret", "other.secret"))
    return start_server(cluster, server.name, config_path)


def require_refusal(cluster, server, process):
    try:
        exit_status = process.wait(timeout=60)
    except subprocess.TimeoutExpired:
        exit_status = None
    require_promise(exit_status == 2, "the server exits with 2", exit_status)
    assert "have another cluster secret" in read_server_log(cluster, server.name)
    for index in range(8):
        cluster.put_bytes(f"/tomo/p1/scan{index}/frame", b"frame")


def test_server_with_another_secret_exits():
    with open_cluster(*SITE) as cluster:
        server = cluster.get_servers()[0]
        kill_servers([server])
        require_refusal(cluster, server, start_with_secret(cluster, server, NEXT_SECRET))


def test_server_that_missed_two_rotation_steps_exits_if_it_starts_first():
    with open_cluster(*SITE) as cluster:
        server, *others = cluster.get_servers()
        cluster.stop_cluster()
        secret_path = cluster.directory / "secrets/cluster.secret"
        old_secret = secret_path.read_text()
        secret_path.write_text(f"current 1 {NEXT_SECRET}\naccepted 0 {old_secret}")
        process = start_with_secret(cluster, server, old_secret)
        for other in others:
            start_server(cluster, other.name)
        require_refusal(cluster, server, process)


def test_restart_with_another_secret_is_refused():
    with open_cluster(*SITE) as cluster:
        (cluster.directory / "secrets/cluster.secret").write_text(NEXT_SECRET)
        result = run_client(cluster, "admin", "restart", cluster.get_servers()[0].name, "--timeout", 60)
        is_refused = result.returncode == 1 and b"neither the running cluster secret" in result.stderr
        require_promise(is_refused, "the restart is refused", describe_result(result))
