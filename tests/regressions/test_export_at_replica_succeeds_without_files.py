"""`admin export-unreplicated` with the replica's configuration saves nothing and exits with 0, although the primary has
an unreplicated file. --control runs it at the primary.
"""

from two_site_scenarios import format_result, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_export_at_replica_succeeds_without_files():
    with open_cluster() as (cluster, output_directory):
        cluster.put_bytes("/b/p/scan/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        cluster.put_bytes("/b/p/scan/second", b"second")
        site = "primary" if IS_CONTROL else "north"
        result = try_command(cluster, "admin", "export-unreplicated", output_directory, site=site)
        is_saved = (output_directory / "b/p/scan/second").exists()
        require_promise(
            is_saved or (result.returncode == 1 and b"run this command at site primary" in result.stderr),
            "the file is saved, or the error names the other site",
            format_result(result),
        )
