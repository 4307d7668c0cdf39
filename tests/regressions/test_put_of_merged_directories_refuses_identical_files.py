"""`put -r` of two directories that share an identical file exits with 1, also when it is repeated.

The check for two sources of one store path compares only their local paths. --control runs one put for each directory.
"""

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


def test_put_of_merged_directories_refuses_identical_files():
    with open_cluster("--sites=1") as (cluster, work_directory):
        sources = []
        for name in ("module0", "module1"):
            directory = work_directory / name
            directory.mkdir()
            (directory / "geometry").write_bytes(b"identical in both")
            (directory / f"{name}.h5").write_text(name)
            sources.append(f"{directory}/.")
        cluster.run_command("mkdir", "-p", DATASET)
        source_groups = [[source] for source in sources] if IS_CONTROL else [sources, sources]
        results = [cluster.run_command("put", "-r", *group, DATASET, expected_status=None) for group in source_groups]
        outcomes = [(result.returncode, result.stderr) for result in results]
        require_promise(all(status == 0 for status, _ in outcomes), "each put exits with 0", outcomes)
