"""A beamline's guaranteed rate is set and ended by a reload, is served first, and outlives the manager."""

from local_cluster import kill_servers, wait_until
from site_helpers import SMALL_CLUSTER

GUARANTEED_RATE = 8_000_000  # Half of the drain rate. An equal share of it would be a quarter of this.
GREEDY_LOAD = ("--file-size", "512KiB", "--writers", 32, "--datasets", 8, "--threads", 2, "--duration", "5m")


def get_beamlines(status):
    return {beamline["name"]: beamline for beamline in status["beamlines"]}


def reload_guarantee(cluster, base_configuration, rate, **options):
    setting = f'\n[[beamlines]]\nname = "bl01"\nguaranteed_rate = "{rate}B/s"\n' if rate else ""
    cluster.get_site_config().write_text(base_configuration + setting)
    return cluster.run_command("admin", "reload", **options)


def wait_until_guarantee_is_served(cluster):
    """The admitted rate is limited by admission control and not by the machine, so the wait asserts no speed."""

    def is_served(status):
        beamlines = get_beamlines(status)
        guaranteed = beamlines.pop("bl01")
        return (
            guaranteed["guaranteed_bytes_per_second"] == GUARANTEED_RATE
            and min(guaranteed["share_bytes_per_second"] or 0, guaranteed["admitted_bytes_per_second"])
            >= GUARANTEED_RATE
            and len(beamlines) == 7
            and all(
                beamline["throttled"] and 0 < beamline["admitted_bytes_per_second"] < GUARANTEED_RATE / 4
                for beamline in beamlines.values()
            )
        )

    return cluster.wait_for_status(is_served, "bl01 gets its guarantee while the others are throttled")


def test_a_guarantee_is_set_served_kept_by_the_next_manager_and_ended_without_a_restart(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--sites", 1, "--flash-size", "32MiB", "--drain-rate", "16MB/s")
    base_configuration = cluster.get_site_config().read_text()
    refusal = reload_guarantee(cluster, base_configuration, 12_000_000, expected_status=None)
    assert refusal.returncode != 0
    assert b"add up to 12 MB/s, but drain can keep at most 11.2 MB/s" in refusal.stderr
    assert cluster.get_status()["beamlines"] == []

    reload_guarantee(cluster, base_configuration, GUARANTEED_RATE)
    wait_until(lambda: cluster.get_status()["beamlines"], "the guarantee is in effect")
    assert b"guaranteed 8 MB/s" in cluster.run_command("status").stdout
    bench = cluster.start_command("bench", "ingest", *GREEDY_LOAD)
    old_manager = wait_until_guarantee_is_served(cluster)["manager"]

    kill_servers([cluster.get_server(old_manager)])
    assert wait_until_guarantee_is_served(cluster)["manager"] != old_manager
    cluster.start_cluster()

    reload_guarantee(cluster, base_configuration, None)

    def has_equal_shares(status):
        shares = {beamline["share_bytes_per_second"] for beamline in status["beamlines"]}
        return len(shares) == 1 and None not in shares

    status = cluster.wait_for_status(has_equal_shares, "bl01 has only its weight")
    assert get_beamlines(status)["bl01"]["guaranteed_bytes_per_second"] is None
    assert bench.poll() is None
