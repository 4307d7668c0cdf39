"""What an operator sees in a browser while the site fails, and that the command line and the metrics agree with it."""

import os
import re
import subprocess
import time

import pytest
from selenium.webdriver.common.by import By

from local_cluster import destroy_device, kill_servers, pause_servers, wait_until
from site_helpers import SMALL_CLUSTER
from status_browser import open_browser
from status_helpers import create_token, wait_for_document

LONG_DATASET = "/tomo/proposal7/" + "x" * 80
SEVERITY_VALUES = {"ok": 0, "warning": 1, "critical": 2}


@pytest.fixture
def browser(tmp_path):
    with open_browser(tmp_path / "profile") as opened:
        yield opened


def wait_for_condition(cluster, browser, server, condition, severity, site="primary"):
    """Returns the text of the condition's first finding, once the command line, the metrics and the page show it."""

    def has_condition(status):
        return status["health"] == severity and any(item["condition"] == condition for item in status["findings"])

    status = cluster.wait_for_status(has_condition, f"{condition} makes the health {severity}", site=site)
    finding = next(item for item in status["findings"] if item["condition"] == condition)
    labels = f'condition="{condition}",severity="{finding["severity"]}"'
    wait_for_document(
        server, "/metrics", f"{labels}}} 1\n", f'paldera_health{{site="{site}"}} {SEVERITY_VALUES[severity]}\n'
    )
    browser.wait_for_text("#health", f"Health: {severity}")
    return finding["text"]


def test_a_cut_wan_shows_at_both_sites_and_nothing_is_clipped_on_a_telephone(create_cluster, browser):
    cluster = create_cluster(*SMALL_CLUSTER)
    primary, north = cluster.get_servers()[0], cluster.get_servers("north")[0]
    token = create_token(cluster)
    cluster.wait_for_status(
        lambda status: status["peer"]["last_known_backlog_bytes"] == 0, "North has asked", site="north"
    )
    browser.open_page(primary, token)
    browser.wait_for_text("#health", "Health: ok")

    cluster.cut_wan()
    cluster.put_bytes(f"{LONG_DATASET}/frame", os.urandom(343_000))
    assert wait_for_condition(cluster, browser, primary, "peer_unreachable", "warning").startswith(
        "north unreachable for"
    )
    browser.wait_for_text("#health", "north unreachable for", "last contact at 20")
    browser.wait_for_text("#lag", LONG_DATASET, "343 kB")
    browser.set_screen_width(360)
    assert browser.list_clipped_elements() == []

    browser.open_page(north, token)
    wait_for_condition(cluster, browser, north, "peer_unreachable", "warning", site="north")
    browser.wait_for_text("#health", "primary unreachable for", "last contact at 20")
    browser.wait_for_text("#backlog", "unknown now; last known lag 0 B in 0 events")
    assert browser.list_clipped_elements() == []

    cluster.heal_wan()
    browser.wait_for_text("#health", "Health: ok")


def test_too_few_servers_are_red_and_the_stalls_stay_visible_under_the_next_manager(create_cluster, browser):
    cluster = create_cluster("--sites", 1, "--servers", 9, "--code", "5+3")
    server = cluster.get_servers()[0]
    token = create_token(cluster)
    load = ("--file-size", "64KiB", "--writers", 3, "--datasets", 3, "--rate", "1MB/s", "--duration", "5m")
    bench = cluster.start_command("bench", "ingest", *load)
    browser.open_page(server, token)
    browser.wait_for_text("#ingest", "Admission is open", "Close p99")

    cause = "a write needs 8 servers, but only 7 are up"
    with pause_servers(cluster.get_servers()[-2:]):
        assert cause in wait_for_condition(cluster, browser, server, "writes_refused", "critical")
        browser.wait_for_text("#health", cause, *(f"Beamline bl0{index} has been stalled for" for index in (1, 2, 3)))
        assert "Admission is open" not in browser.read_text("#ingest")
        assert cluster.get_status()["admission"] == "refusing"
        # The last sample is up to 10 s old, and has a report that was up to 2 s old.
        cluster.wait_for_status(
            lambda status: all(beamline["stalls"]["ongoing_seconds"] > 15 for beamline in status["beamlines"]),
            "a sample has a stall of over 2 s for each beamline",
        )
    cluster.wait_for_status(lambda status: status["health"] == "warning", "the writers continue")
    bench.kill()

    old_manager = cluster.get_server(cluster.get_status()["manager"])
    kill_servers([old_manager])
    server = next(other for other in cluster.get_servers() if other.name != old_manager.name)
    status = cluster.wait_for_status(lambda status: status["manager"] != old_manager.name, "a new manager answers")
    assert [beamline["stalls"]["longest_seconds"] > 2 for beamline in status["beamlines"]] == [True] * 3
    browser.open_page(server, token)
    wait_until(lambda: browser.read_text("#beamlines").count("Stalls: the longest") == 3, "each beamline has its stall")
    for series in ("ingest", "drain", "flash", "close", "stall"):
        assert browser.read_attribute(f"[data-series={series}]", "d").startswith("M")
    assert "L" in browser.read_attribute("[data-series=stall]", "d")
    metrics = wait_for_document(server, "/metrics", "paldera_beamline_longest_stall_seconds", token=token)
    assert float(re.search(r'paldera_beamline_longest_stall_seconds\{.*"bl02"\} (.*)', metrics)[1]) > 2


def test_failed_hardware_an_expired_token_and_a_paused_server(create_cluster, browser):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1, "--repair-grace", "30m")
    for index in range(8):
        cluster.put_bytes(f"/tomo/proposal7/scan{index}/frame", os.urandom(100_000))
    server, damaged, *_, killed = cluster.get_servers()
    browser.open_page(server, create_token(cluster))
    destroy_device(damaged.capacity_devices[1])
    kill_servers([killed])
    browser.wait_for_text(
        "#health", f"{damaged.name}: {damaged.capacity_devices[1]} is failed", f"{killed.name} is down"
    )
    browser.wait_for_text("#rebuild", f"Waits for {killed.name} to return until 20", " min)")
    assert browser.count_elements(".server.critical .device.unknown") == len(killed.devices)
    browser.set_screen_width(360)
    assert browser.list_clipped_elements() == []

    browser.open_page(server, create_token(cluster, "--expires-in", "5s"))
    browser.wait_for_text("#token-form", "The token was refused")
    browser.wait_for_text("#health", f"{damaged.name}: capacity device 1 is failed")
    assert "tomo" not in browser.read_text("body")
    field = browser.driver.find_element(By.ID, "token")
    field.send_keys(create_token(cluster))
    measurement_time = browser.read_text("time")
    wait_until(lambda: browser.read_text("time") != measurement_time, "the view refreshes beside the form")
    field.submit()
    browser.wait_for_text("#beamlines", "tomo")

    assert browser.read_text("#stale") == ""
    with pause_servers([server]):
        browser.wait_for_text("#stale", "s old: this server does not answer")
    wait_until(lambda: browser.read_text("#stale") == "", "the banner ends with the next answer")


def test_one_slow_file_shows_its_rate_and_a_quota_and_throttling_are_amber(create_cluster, browser):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1, "--flash-size", "32MiB", "--drain-rate", "8MB/s")
    server = cluster.get_servers()[0]
    browser.open_page(server, create_token(cluster))
    put = cluster.start_command("put", "-", "/tomo/proposal7/scan/large", stdin=subprocess.PIPE)

    def write_until_rate_is_shown():
        """The pace is the test's own, and a late write catches up, so this asserts no speed."""
        start_time = time.monotonic()
        for index in range(600):
            put.stdin.write(os.urandom(200_000))
            put.stdin.flush()
            time.sleep(max(0, start_time + (index + 1) / 10 - time.monotonic()))
            if index % 10 == 9 and re.match(r"(1\.[89]\d?|2|2\.[01]\d?) MB/s", browser.read_text("#ingest .figure")):
                return True
        return False

    assert write_until_rate_is_shown()
    put.stdin.close()
    assert put.wait() == 0

    with cluster.get_site_config().open("a") as configuration:
        configuration.write('\n[[beamlines]]\nname = "tomo"\nquota = "1MB"\n')
    cluster.run_command("admin", "reload")
    wait_for_condition(cluster, browser, server, "quota_exceeded", "warning")
    browser.wait_for_text("#health", "Beamline tomo has reached its quota of 1 MB")

    cluster.start_command(
        "bench", "ingest", "--file-size", "256KiB", "--writers", 8, "--datasets", 2, "--duration", "5m"
    )
    wait_for_condition(cluster, browser, server, "ingest_throttled", "warning")
    browser.wait_for_text("#health", "Ingest is throttled", "cause: flash")
