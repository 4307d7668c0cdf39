"""`admin reload` must return only once the site uses the new settings."""

from operator_scenarios import SMALL_SITE, open_cluster
from two_site_scenarios import try_command


def test_switch_after_reload_compares_new_retention():
    with open_cluster(*SMALL_SITE) as cluster:
        for day_count in range(8, 12):
            cluster.replace_setting("primary", "retention", f"{day_count}d")
            cluster.run_command("admin", "reload")
            result = try_command(cluster, "admin", "switch-roles", "north", "--yes")
            assert result.returncode == 1 and f"{day_count * 86400}s" in str(result.stderr), result
