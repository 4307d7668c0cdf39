"""`manifest export` exits with 0 and lists part of a dataset that is removed and staged again between two of its pages.

The export is held back by a full pipe. Meanwhile the dataset is removed, `stage` creates it again, and one file is
stored. `--control` creates it again as an ordinary dataset.
"""

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/processed"
FILE_COUNT = 4000


def test_listing_mixes_dataset_with_its_staged_successor():
    with open_cluster() as (cluster, source):
        for index in range(FILE_COUNT):
            (source / f"old{index:04}{'x' * 200}").write_bytes(b"first series")
        cluster.run_command("put", "-r", source, DATASET)
        export = cluster.start_command("manifest", "export", DATASET)
        lines = [export.stdout.readline() for _ in range(3)]
        cluster.run_command("rm", "-r", DATASET)
        cluster.run_command("wait", "/", "--remote-safe", "--timeout", "60")
        cluster.run_command("mkdir" if IS_CONTROL else "stage", DATASET)
        cluster.put_bytes(f"{DATASET}/second_series", b"second series")
        lines += export.stdout.readlines()
        status = export.wait(60)
        counts = sum(b" old" in line for line in lines), sum(b" second_series" in line for line in lines)
        require_promise(
            status != 0 or counts == (FILE_COUNT, 0),
            f"{FILE_COUNT} files of the first series and none of the second, or an error",
            f"exit status {status}, {lines[1].decode().strip()!r}, {counts[0]} files of the first series and "
            f"{counts[1]} of the second",
        )
