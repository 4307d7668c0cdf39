"""`put -r run1/data run2/data DATASET/` into a staging dataset keeps one of two files, and exits with 0.

Only the destinations of the arguments are compared, not those of the files that -r finds.
--control uses an ordinary dataset, where the second file is an error.
"""

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def test_put_of_merged_directories_keeps_one_staged_file():
    with open_cluster("--sites=1") as (cluster, work_directory):
        sources = [work_directory / name / "data" for name in ("run1", "run2")]
        for source in sources:
            source.mkdir(parents=True)
            (source / "frame").write_text(source.parent.name)
        if not IS_CONTROL:
            cluster.run_command("stage", DATASET)
        result = cluster.run_command("put", "-r", "--json", *sources, f"{DATASET}/", expected_status=None)
        entries = cluster.run_json_lines_command("ls", "-r", DATASET)
        file_count = sum(entry["type"] == "file" for entry in entries)
        require_promise(
            result.returncode != 0 or file_count == len(sources),
            "put fails, or stores both files",
            f"exit status {result.returncode}, output {result.stdout}, file_count={file_count}",
        )
