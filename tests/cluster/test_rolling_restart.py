"""Rolling restarts, upgrades and rotations while writers run."""

import json
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import local_cluster
from cli_helpers import parse_json_lines
from fault_helpers import assert_files_intact, store_files, wait_until_protected
from hardware_helpers import assert_refused, get_server_status, list_audit_records
from ingest_load import run_checked_load
from local_cluster import kill_servers, make_key_variables, pause_servers, run_paldera, wait_until

SITE = ("--servers", 6, "--code", "2+3", "--disks-per-server", 1, "--shards", 4)


def list_changed_inputs(cluster):
    processes = cluster.run_json_lines_command("admin", "processes")
    return {process["server"]: [entry["input"] for entry in process["changed_inputs"]] for process in processes}


def restart_both_sites(cluster):
    def restart_site(site):
        cluster.run_command("admin", "restart", "--if-changed", site=site)

    with ThreadPoolExecutor() as executor:
        list(executor.map(restart_site, ("primary", "north")))


def run_rotation_step(cluster, subject, step, expected_status=0):
    arguments = ("admin", "rotate", subject, step, cluster.directory, "--yes")
    return run_paldera(*arguments, expected_status=expected_status).stderr.decode()


def is_key_accepted(cluster, key, site="primary"):
    """Return whether the key can list a dataset, which the native protocol and the S3 gateway must agree on."""
    environment = make_key_variables(key)
    gateway = (
        "--endpoint",
        cluster.get_servers(site)[0].s3_endpoint,
        "--ca-file",
        cluster.directory / "secrets/ca.crt",
    )
    native = cluster.run_command("ls", "/tomo/p1/scan0", site=site, environment=environment, expected_status=None)
    s3 = run_paldera("ls", "/tomo/p1/scan0", *gateway, environment=environment, expected_status=None)
    assert native.returncode == s3.returncode, (native.stderr, s3.stderr)
    return native.returncode == 0


def start_through_link(cluster, server):
    """Restart `server` from a symbolic link to the program. Return the new server and the link."""
    program = cluster.directory / "paldera"
    program.symlink_to(local_cluster.PALDERA)
    kill_servers([server])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local_cluster, "PALDERA", program)
        server.start_process()
    wait_until(lambda: server.read_log().count(" listens on ") == 2, "the server runs again")
    wait_until_protected(cluster)
    cluster.start_cluster()
    return cluster.get_server(server.name), program


def test_an_upgrade_restarts_every_server_from_the_new_program(create_cluster):
    cluster = create_cluster("--sites", 1, *SITE)
    server, program = start_through_link(cluster, cluster.get_servers()[2])

    with run_checked_load(cluster):
        # A program that does not start is detected before the running one is replaced.
        program.unlink()
        program.symlink_to("/bin/false")
        assert_refused(cluster, "restart", "--if-changed", cause="server --check` ended with exit status 1")
        assert {entry["mode"] for entry in cluster.get_status()["servers"]} == {"active"}

        new_program = Path(shutil.copy(local_cluster.PALDERA, cluster.directory / "paldera-new"))
        program.unlink()
        program.symlink_to(new_program)
        steps = cluster.run_json_lines_command("admin", "restart", "--if-changed")
        assert [step["server"] for step in steps if step["state"] == "restarted"] == [server.name]
        assert os.readlink(f"/proc/{server.pid}/exe") == str(new_program)

        # Unlike `put`, the benchmark keeps its connections and its cluster map across the restarts.
        bench = cluster.start_command(
            "bench", "ingest", "--file-size", "4KiB", "--writers", 1, "--duration", "10s", "--json"
        )
        steps = cluster.run_json_lines_command("admin", "restart")
        assert [step["state"] for step in steps] == ["restarted"] * 6
    report = json.loads(bench.communicate()[0])
    assert (report["error_count"], report["mismatch_count"]) == (0, 0)
    assert cluster.list_repair_starts() == []
    assert (
        len({record["subject"] for record in list_audit_records(cluster, "RestartServer") if record["succeeded"]}) == 7
    )


def prepare_pause_during_restart(cluster):
    """Return a server that is paused when it first checks the installed program."""
    server, program = start_through_link(cluster, cluster.get_servers()[5])
    program.unlink()
    program.write_text(f'#!/bin/sh\nmkdir "$0.ran" && kill -STOP $PPID\nexec "{local_cluster.PALDERA}" "$@"\n')
    program.chmod(0o755)
    return server


def test_a_server_does_not_restart_after_the_command_has_timed_out(create_cluster):
    cluster = create_cluster("--sites", 1, *SITE)
    server = prepare_pause_during_restart(cluster)
    assert_refused(cluster, "restart", server.name, "--timeout", "20s", cause=f"until {server.name} accepts")
    server.send_signal(signal.SIGCONT)
    audit_log = server.state_directory / "audit.log"
    wait_until(lambda: audit_log.exists() and "RestartServer" in audit_log.read_text(), "the request has ended")
    wait_until_protected(cluster)
    assert not any(record["succeeded"] for record in list_audit_records(cluster, "RestartServer"))
    assert " restarts from " not in server.read_log()


def test_the_end_of_its_maintenance_cancels_a_restart(create_cluster):
    cluster = create_cluster("--sites", 1, *SITE)
    server = prepare_pause_during_restart(cluster)
    restart = cluster.start_command("admin", "restart", server.name, stderr=subprocess.PIPE)
    wait_until(lambda: get_server_status(cluster, server.name)["state"] == "down", "the server is paused")
    cluster.run_command("admin", "maintenance", "end", server.name)
    server.send_signal(signal.SIGCONT)
    assert "maintenance" in restart.communicate(timeout=120)[1].decode()
    assert restart.returncode == 1
    audit_log = server.state_directory / "audit.log"
    wait_until(lambda: audit_log.exists() and "RestartServer" in audit_log.read_text(), "the request has ended")
    wait_until_protected(cluster)
    assert not any(record["succeeded"] for record in list_audit_records(cluster, "RestartServer"))
    assert " restarts from " not in server.read_log()


def prepare_command_during_restart(cluster, server, command, runs_in_check):
    """Make `server` run the shell command in the check of its next restart, or else when it starts again."""
    program = start_through_link(cluster, server)[1]
    program.unlink()
    branches = f"*--check*) {command};;" if runs_in_check else f"*--check*) ;; *) {command};;"
    program.write_text(f'#!/bin/sh\ncase "$*" in {branches} esac\nexec "{local_cluster.PALDERA}" "$@"\n')
    program.chmod(0o755)


@pytest.mark.parametrize("runs_in_check", [True, False], ids=["before_restart", "during_restart"])
def test_a_rolling_restart_stops_at_a_device_that_cannot_be_opened(create_cluster, runs_in_check):
    cluster = create_cluster("--sites", 1, *SITE)
    server, next_server = cluster.get_servers()[4:]
    device = server.capacity_devices[0]
    prepare_command_during_restart(cluster, server, f'mv "{device}" "{device}.moved"', runs_in_check)
    assert_refused(cluster, "restart", server.name, next_server.name, cause=str(device))
    assert " restarts from " not in next_server.read_log()
    assert {entry["mode"] for entry in cluster.get_status()["servers"]} == {"active"}


def test_a_resumed_restart_stops_at_a_device_that_has_not_returned(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 1, *SITE)
    server = cluster.get_servers()[5]
    device, pipe = server.capacity_devices[0], tmp_path / "pipe"
    os.mkfifo(pipe)
    prepare_command_during_restart(cluster, server, f'mv "{device}" "{device}.moved"; timeout 120 cat "{pipe}"', False)
    restart = cluster.start_command("admin", "restart", server.name)
    wait_until(Path(f"{device}.moved").exists, "the server is starting")
    restart.kill()
    restart.wait(timeout=60)
    pipe.write_bytes(b"")
    wait_until(lambda: cluster.get_status()["failed_device_count"] == 1, "the server has reported its devices")
    wait_until(lambda: get_server_status(cluster, server.name)["state"] == "up", "the server is up")
    assert_refused(cluster, "restart", "--if-changed", server.name, cause=str(device))
    cluster.run_command("admin", "restart", "--if-changed", server.name)


def test_a_rolling_restart_waits_for_complete_replicas(create_cluster):
    cluster = create_cluster("--sites", 1, *SITE, "--repair-grace", "1h")
    server = cluster.get_servers()[5]
    store = server.state_directory / "metadata"
    prepare_command_during_restart(cluster, server, f'rm -r "{store}"; touch "{store}"', runs_in_check=False)
    restart = cluster.start_command("admin", "restart", server.name)
    cluster.wait_for_status(
        lambda status: status["servers_up"] == 6 and f"state directory of {server.name}" in str(status["findings"]),
        "the server is back without a metadata store",
    )
    wait_until_protected(cluster)
    files = store_files(cluster, "during")
    assert restart.poll() is None
    store.unlink()
    restart.communicate(timeout=120)
    assert restart.returncode == 0
    assert_files_intact(cluster, files)


def test_admin_commands_end_at_their_timeout_and_name_the_wait(create_cluster):
    cluster = create_cluster("--sites", 1, *SITE)
    name = cluster.get_servers()[0].name

    def start_command(timeout_s, *arguments):
        return cluster.start_command("admin", *arguments, "--timeout", timeout_s, stderr=subprocess.PIPE)

    def read_error(command):
        # Without a bound, one call takes 60 s.
        error = command.communicate(timeout=45)[1].decode()
        assert command.returncode == 1
        return error

    waiting = start_command(12, "server", "add", "absent")
    wait_until(lambda: list_audit_records(cluster, "ReloadConfiguration"), "the command is connected")
    with pause_servers(cluster.get_servers()):
        for arguments in (("restart", name), ("server", "evacuate", name, "--wait"), ("device", "replace", name, "/x")):
            assert "timed out after 1 s waiting for a connection" in read_error(start_command(1, *arguments))
        expected_error = "timed out after 12 s waiting (until absent is up|for the response to ReloadConfiguration)"
        assert re.search(expected_error, read_error(waiting))


def test_a_restart_continues_when_the_server_goes_down_before_it_responds(create_cluster):
    cluster = create_cluster("--sites", 1, *SITE)
    server = prepare_pause_during_restart(cluster)
    restart = cluster.start_command("admin", "restart", server.name, "--json")
    wait_until(
        lambda: any("is down" in record.get("error", "") for record in list_audit_records(cluster, "RestartServer")),
        "the request is repeated while the server is down",
    )
    server.send_signal(signal.SIGCONT)
    steps = parse_json_lines(restart.communicate()[0])
    assert (restart.returncode, [step["state"] for step in steps]) == (0, ["restarted"])
    assert server.read_log().count(" restarts from ") == 1
    assert {entry["mode"] for entry in cluster.get_status()["servers"]} == {"active"}


def test_a_reload_applies_the_backlog_limit_and_reports_what_needs_a_restart(create_cluster):
    cluster = create_cluster(*SITE)
    cluster.replace_setting("primary", "backlog_limit", "5GB")
    cluster.run_command("admin", "reload")
    cluster.wait_for_status(lambda status: status["backlog_limit_bytes"] == 5 * 10**9, "the limit has changed")
    assert not any(list_changed_inputs(cluster).values())

    cluster.replace_setting("primary", "scrub_period", "1d")
    cluster.run_command("admin", "reload")
    assert list(list_changed_inputs(cluster).values()) == [["configuration"]] * 6

    cluster.replace_setting("primary", "code", "3+3")
    assert_refused(cluster, "reload", cause="this setting cannot change")
    assert_refused(cluster, "restart", cause="this setting cannot change")
    cluster.get_site_config().write_text("not TOML")
    assert_refused(cluster, "reload", cause="site.toml")
    assert cluster.get_status()["servers_up"] == 6


def test_the_secret_and_the_authority_are_rotated_at_both_sites(create_cluster):
    cluster = create_cluster(*SITE, "--tls")
    secrets = cluster.directory / "secrets"
    old_admin, old_authority = cluster.read_description(), (secrets / "ca.crt").read_text()
    old_key = cluster.run_json_command("key", "create", "--read", "/tomo", "--description", "beamline")
    assert "next step of this rotation is 'prepare'" in run_rotation_step(cluster, "secret", "finish", 1)

    with run_checked_load(cluster, writer_count=2, file_size=20_000) as load:
        load.pause_s = 1
        for subject in ("secret", "ca"):
            run_rotation_step(cluster, subject, "prepare")
            assert "does not run with the files" in run_rotation_step(cluster, subject, "activate", 1)
        restart_both_sites(cluster)

        for subject in ("secret", "ca"):
            run_rotation_step(cluster, subject, "activate")
        restart_both_sites(cluster)
        assert cluster.get_status()["secret"] == {"generation": 1, "rotating": True, "previous_key_count": 1}
        assert is_key_accepted(cluster, old_key) and is_key_accepted(cluster, old_admin, "north")
        assert old_key["access_key"] in run_rotation_step(cluster, "secret", "finish", 1)
        new_key = cluster.run_json_command("key", "reissue", old_key["access_key"])
        assert (new_key["grants"], new_key["secret_generation"]) == (old_key["grants"], 1)
        cluster.run_command("key", "revoke", old_key["access_key"])
        cluster.wait_for_status(lambda status: status["secret"]["previous_key_count"] == 0, "North knows it", "north")

        for subject in ("secret", "ca"):
            run_rotation_step(cluster, subject, "finish")
        restart_both_sites(cluster)
        load.pause_s = 0.1

    cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)
    assert_files_intact(cluster, load.acknowledged_files, site="north")
    assert old_authority not in (secrets / "ca.crt").read_text()
    for site in ("primary", "north"):
        assert is_key_accepted(cluster, new_key, site) and not is_key_accepted(cluster, old_admin, site)
        assert cluster.get_status(site)["secret"] == {"generation": 1, "rotating": False, "previous_key_count": 0}
    assert len(list_audit_records(cluster, "RecordRotationStep")) == 12
