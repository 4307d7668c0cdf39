"""At a fenced site, `admin export-unreplicated` aborts at a dataset whose removal has not replicated.

The files of all later datasets are not exported, and repeating the command gives the same result.
With --control the dataset is not removed.
"""

from operator_scenarios import describe_result
from two_site_scenarios import lose_primary, open_cluster, restart_lost_primary, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_removed_dataset_aborts_export_at_fenced_site():
    with open_cluster() as (cluster, output_directory):
        cluster.put_bytes("/mx/a/alignment/frame", b"alignment")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        paths = [f"/mx/{proposal}/scan/frame" for proposal in "abcdef"]
        for path in paths:
            cluster.put_bytes(path, path.encode())
        if not IS_CONTROL:
            cluster.run_command("rm", "-r", "/mx/a/alignment")
        lose_primary(cluster)
        restart_lost_primary(cluster)
        export = try_command(cluster, "admin", "export-unreplicated", output_directory)
        missing_paths = [path for path in paths if not (output_directory / path[1:]).exists()]
        require_promise(
            not missing_paths,
            "every file that is not remote-safe is exported",
            f"missing_paths={missing_paths}, {describe_result(export)}",
        )
