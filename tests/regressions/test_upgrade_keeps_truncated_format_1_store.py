"""Release 0.1.0 seeds a replica from a damaged store without an error. The upgrade takes the truncated store as true.

Each fixture has one shard with 4,000 files of `bench fill`, a trimmed log, and only such a truncated store.
"""

from operator_scenarios import describe_result, run_client
from stored_clusters import open_stored_cluster
from verdict import require_promise


def test_upgrade_keeps_truncated_format_1_store():
    """The store ends among the entries of its only dataset."""
    with open_stored_cluster("format-1-truncated-entries") as cluster:
        cluster.start_cluster()
        listing = run_client(cluster, "ls", "/bl01/run/scan-0001")
        is_refused = listing.returncode != 0 and b"has lost entries" in listing.stderr
        require_promise(is_refused, "the error 'has lost entries'", describe_result(listing))


def test_truncated_format_1_store_hides_datasets():
    """The store ends among the records of 400 datasets, so the later ones would be "not found"."""
    with open_stored_cluster("format-1-truncated-datasets") as cluster:
        cluster.start_cluster()
        listings = [run_client(cluster, "ls", f"/bl{index:02}/run") for index in range(1, 15)]
        exit_statuses = [listing.returncode for listing in listings]
        require_promise(3 not in exit_statuses, "no exit status 3", exit_statuses)
        assert any(b"has lost dataset records" in listing.stderr for listing in listings)
