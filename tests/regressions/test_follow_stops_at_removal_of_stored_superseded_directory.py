"""`follow --output-directory` stops for good when a `.paldera-superseded` directory is removed from the dataset.

Such a directory is stored by `put -r` of a directory that `follow` had filled, and its owner then deletes it.
`--control` uses the name `old`.
"""

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"


def test_follow_stops_at_removal_of_stored_superseded_directory():
    with open_cluster("--sites=1") as (cluster, work_directory):
        name = "old" if IS_CONTROL else ".paldera-superseded"
        source, mirror = work_directory / "source", work_directory / "mirror"
        (source / name / "1").mkdir(parents=True)
        (source / name / "1/a.h5").write_bytes(b"first take")
        (source / "a.h5").write_bytes(b"second take")
        cluster.run_command("put", "-r", source, DATASET, expected_status=None)
        cluster.run_command("rm", "-r", f"{DATASET}/{name}", expected_status=None)
        cluster.put_bytes(f"{DATASET}/b.h5", b"later file")
        cluster.run_command("finish", DATASET)
        arguments = ["follow", DATASET, "--output-directory", mirror]
        results = [cluster.run_command(*arguments, expected_status=None, timeout_s=60) for _ in range(2)]
        require_promise(
            (mirror / "b.h5").exists(),
            "b.h5 is fetched",
            f"exit statuses {[result.returncode for result in results]}, stderr={results[-1].stderr!r}, "
            f"has_later_file={(mirror / 'b.h5').exists()}",
        )
