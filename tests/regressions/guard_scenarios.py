"""A small cluster, and the access keys of its users."""

from local_cluster import make_key_variables, open_temporary_cluster

SMALL_CLUSTER = {"--servers": "8", "--code": "4+3", "--flash-size": "128MiB", "--disk-size": "1GiB"}


def open_cluster(*options):
    return open_temporary_cluster(SMALL_CLUSTER, list(options))


def create_key(cluster, *grants):
    return cluster.run_json_command("key", "create", *grants)


def run_with_key(cluster, key, *arguments, **options):
    return cluster.run_command(
        *arguments, environment=make_key_variables(key), **{"expected_status": None, "timeout_s": 100, **options}
    )


def promote_north_and_fence_primary(cluster):
    """The WAN must be cut. Afterwards it is healed."""
    cluster.run_command("admin", "declare-primary-lost", "--yes", site="north")
    cluster.heal_wan()
    cluster.wait_for_status(lambda status: status["role"] == "fenced", "the former primary is fenced", timeout_s=60)
