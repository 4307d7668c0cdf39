"""The alert rules, in Prometheus's own checker."""

import subprocess

import yaml

from local_cluster import REPOSITORY

RULE_FILE = REPOSITORY / "packaging/prometheus-alerts.yml"


def run_promtool(*arguments):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stdout + result.stderr


def make_series(name, values, site="primary", **labels):
    """Two servers report the same value of their site."""
    label_text = "".join(f',{key}="{value}"' for key, value in labels.items())
    return [{"series": f'{name}{{site="{site}",instance="{host}"{label_text}}}', "values": values} for host in "ab"]


def make_check(time, *alert_names):
    """Exactly these alerts fire, once each."""
    samples = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in alert_names]
    return {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": time, "exp_samples": samples}


def run_rule_test(directory, series, checks):
    tests = [{"interval": "1m", "input_series": series, "promql_expr_test": checks}]
    (directory / "test.yml").write_text(yaml.safe_dump({"rule_files": [str(RULE_FILE)], "tests": tests}))
    run_promtool("test", "rules", directory / "test.yml")


def test_rules_are_valid_and_their_runbooks_exist():
    run_promtool("check", "rules", "--lint-fatal", RULE_FILE)
    for rule in yaml.safe_load(RULE_FILE.read_text())["groups"][0]["rules"]:
        path, anchor = rule["annotations"]["runbook"].split("#")
        headings = [line.lstrip("# ") for line in (REPOSITORY / path).read_text().splitlines() if line.startswith("#")]
        assert anchor in [heading.lower().replace(" ", "-") for heading in headings], rule["alert"]


def test_alerts_fire_once_for_each_site_after_their_delay_and_end(tmp_path):
    outage = "0x4 1x20 0x10"  # One value a minute: from minute 5 to minute 25.
    series = make_series("paldera_manager_reachable", "1x35")
    for condition in ("peer_unreachable", "writes_refused", "servers_down"):
        series += make_series("paldera_health_condition", outage, condition=condition)
    series += make_series("paldera_health_condition", "0x35", condition="low_margin")
    series += make_series("paldera_admission_refusing", outage, cause="servers")
    series += make_series("paldera_admission_refusing", "0x35", cause="flash")
    checks = [
        make_check("4m"),
        make_check("7m", "PalderaPeerUnreachable", "PalderaWritesRefused"),
        make_check("11m", "PalderaPeerUnreachable", "PalderaWritesRefused", "PalderaServerDown"),
        make_check("30m"),
        make_check("45m", "PalderaNoMetrics", "PalderaSiteDown"),
    ]
    run_rule_test(tmp_path, series, checks)


def test_dead_site_is_critical_while_its_peer_is_scraped(tmp_path):
    series = make_series("paldera_manager_reachable", "1x5 stale")
    series += make_series("paldera_manager_reachable", "1x60", site="north")
    run_rule_test(
        tmp_path, series, [make_check("5m"), *(make_check(time, "PalderaSiteDown") for time in ("8m", "55m"))]
    )
