"""The status page, the metrics, and the alert rules and dashboard that use them."""

import json
import os
import re

import pytest
import yaml

from cluster_factory import open_cluster_factory
from local_cluster import REPOSITORY, destroy_device, kill_servers, wait_until
from status_browser import open_browser
from status_helpers import create_token, fetch_document, wait_for_document

MARKUP_DATASET = "/tomo/proposal7/<img src=x onerror=alert(1)>\"'&"
OTHER_DATASET = "/mx1/proposal8/crystal"
SAMPLE = re.compile(r'(paldera_\w+)\{((?:\w+="[^"\\]*",?)*)\} (\S+)')


@pytest.fixture(scope="module")
def lagging_cluster():
    """Two sites with a cut WAN, a backlog in three datasets, a failed disk and a dead server."""
    with open_cluster_factory() as create_cluster, pytest.MonkeyPatch.context() as environment:
        environment.setenv("PALDERA_LOG_FORMAT", "json")
        cluster = create_cluster("--servers", 7, "--code", "2+3")
        cluster.cut_wan()
        for dataset in (MARKUP_DATASET, OTHER_DATASET, os.fsdecode(b"/invalid\xff/proposal9/scan")):
            cluster.put_bytes(f"{dataset}/frame", os.urandom(100_000))
        destroy_device(cluster.get_servers()[1].capacity_devices[2])
        kill_servers(cluster.get_servers()[-1:])
        yield cluster


def test_without_token_failures_are_shown_and_nothing_is_named(lagging_cluster):
    server = lagging_cluster.get_servers()[1]
    page = wait_for_document(server, "/", "Servers: 6 of 7 up", "Failed devices: 1", "300 kB")
    assert page.count('class="device ') == 7 * 6
    metrics = wait_for_document(
        server,
        "/metrics",
        'paldera_servers_up{site="primary"} 6\n',
        'paldera_backlog_bytes{site="primary"} 300000\n',
        'paldera_device_failed{site="primary",index="2",tier="capacity"} 1\n',
    )
    for name in ("tomo", "mx1", "proposal", "crystal", str(lagging_cluster.directory)):
        assert name not in page + metrics


def test_token_shows_what_its_key_can_read_until_the_key_is_revoked(lagging_cluster):
    server = lagging_cluster.get_servers()[0]
    key = lagging_cluster.run_json_command("key", "create", "--read", "/mx1")
    token = create_token(lagging_cluster, key=key)
    assert key["secret_key"] not in token
    page = wait_for_document(server, f"/?token={token}", OTHER_DATASET)
    metrics = wait_for_document(server, "/metrics", 'beamline="mx1"', token=token)
    assert "tomo" not in page + metrics

    lagging_cluster.run_command("key", "revoke", key["access_key"], expected_status=4)  # North is cut off.
    wait_until(lambda: fetch_document(server, "/", token)[0] == 401, "the token is refused")


def test_invalid_requests_are_refused(lagging_cluster):
    server = lagging_cluster.get_servers()[0]
    access_key, expiry, signature = create_token(lagging_cluster).split(".")
    expired_token = create_token(lagging_cluster, "--expires-in", "1ms")
    for token in (f"{access_key}.{int(expiry) + 1}.{signature}", expired_token, access_key, ".", "1", "..", "a.1"):
        assert fetch_document(server, "/metrics", token)[0] == 401
    assert fetch_document(server, "/missing")[0] == 404
    assert fetch_document(server, "/?token=%zz")[0] == 400
    assert fetch_document(server, "/", method="POST")[0] == 405


def test_replica_does_not_claim_zero_lag_without_the_primary(lagging_cluster):
    server = lagging_cluster.get_servers("north")[0]
    page = wait_for_document(server, "/", "the primary site does not answer", token=create_token(lagging_cluster))
    assert "is remote-safe" not in page
    metrics = wait_for_document(server, "/metrics", "paldera_undrained_bytes", token=create_token(lagging_cluster))
    assert "paldera_backlog_bytes" not in metrics and "paldera_backlog_events" not in metrics


def test_alerts_dashboard_and_manual_match_the_served_metrics(lagging_cluster):
    server = lagging_cluster.get_servers()[0]
    token = create_token(lagging_cluster)
    # After the fixture's faults, these are absent until every shard has answered and has been examined.
    delayed_names = ("paldera_backlog_bytes", "paldera_survivable_disks")
    metrics = wait_for_document(server, "/metrics", *delayed_names, 'beamline="invalid%FF"', token=token)
    metrics += wait_for_document(server, "/metrics/process", 'method="ShardHeartbeat"')
    samples = [SAMPLE.fullmatch(line) for line in metrics.splitlines() if not line.startswith("#")]
    assert all(samples)
    served_names = {sample[1] for sample in samples}

    def find_metric_names(path):
        return set(re.findall(r"paldera_\w+", (REPOSITORY / path).read_text()))

    assert json.loads((REPOSITORY / "packaging/grafana-dashboard.json").read_text())["panels"]
    assert set() < find_metric_names("packaging/grafana-dashboard.json") <= served_names
    assert set() < find_metric_names("packaging/prometheus-alerts.yml") <= served_names
    assert find_metric_names("docs/monitoring.md") == served_names

    rules = yaml.safe_load((REPOSITORY / "packaging/prometheus-alerts.yml").read_text())["groups"][0]["rules"]
    alerted_conditions = {
        (name, rule["labels"]["severity"]) for rule in rules for name in re.findall(r'condition="(\w+)"', rule["expr"])
    }
    assert alerted_conditions == set(re.findall(r'condition="(\w+)",severity="(\w+)"', metrics))


def test_json_log_has_one_object_per_line(lagging_cluster):
    records = [json.loads(line) for line in lagging_cluster.get_servers()[-1].read_log().splitlines()]
    assert any(record["level"] == "info" and "listens on" in record["message"] for record in records)


def test_browser_shows_every_section_and_markup_in_a_name_as_text(lagging_cluster, tmp_path):
    expected_texts = {
        "ingest": "Admission is open",
        "flash": "% used",
        "capacity": "% used",
        "backlog": "Limit: ",
        "history": "Close p99",
        "servers": "primary-06",
        "beamlines": "tomo",
        "segments": "Further losses survived",
        "lag": MARKUP_DATASET,
    }
    with open_browser(tmp_path) as browser:
        browser.open_page(lagging_cluster.get_servers()[0], create_token(lagging_cluster))
        for section_id, expected_text in expected_texts.items():
            browser.wait_for_text(f"#{section_id}", expected_text)
        assert browser.count_elements("img, link, script:not([src='/status.js'])") == 0
        assert browser.count_elements("#servers .device") == 7 * 6
