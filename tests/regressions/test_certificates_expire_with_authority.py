"""Renewed certificates expire with their authority, nothing warns of it, and no command recovers the site."""

import subprocess

from local_cluster import run_paldera
from operator_scenarios import open_cluster
from verdict import require_promise

SITE = ("--sites", 1, "--servers", 6, "--code", "2+3", "--flash-size", "64MiB", "--disk-size", "64MiB")


def set_authority_lifetime(cluster, day_count):
    command = ["openssl", "x509", "-in", "ca.crt", "-signkey", "ca.key", "-days", str(day_count), "-out", "new.crt"]
    subprocess.run(command, cwd=cluster.directory / "secrets", check=True, timeout=60)
    (cluster.directory / "secrets/new.crt").replace(cluster.directory / "secrets/ca.crt")


def list_certificate_findings(cluster):
    status = cluster.wait_for_status(lambda status: status["servers_up"] == 6, "every server has reported")
    return [finding["condition"] for finding in status["findings"] if "certificate" in finding["condition"]]


def test_expiry_is_announced_and_renewal_recovers_the_site():
    with open_cluster(*SITE) as cluster:
        cluster.put_bytes("/tomo/p1/scan/frame", b"frame")
        assert list_certificate_findings(cluster) == []
        cluster.stop_cluster()
        set_authority_lifetime(cluster, 10)
        cluster.start_cluster()
        findings = list_certificate_findings(cluster)
        require_promise(set(findings) == {"certificates_expiring"}, "a warning of the expiry", findings)

        cluster.stop_cluster()
        set_authority_lifetime(cluster, -1)
        output = run_paldera("admin", "rotate", "certificates", cluster.directory).stdout
        require_promise(b"authority was extended" in output, "the authority is extended", output)
        cluster.start_cluster()
        assert cluster.get_bytes("/tomo/p1/scan/frame") == b"frame"
        assert list_certificate_findings(cluster) == []
