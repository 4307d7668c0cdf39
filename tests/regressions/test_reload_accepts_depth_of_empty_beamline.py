"""`admin reload` exits with 0 for a dataset_depth that a beamline cannot get, because it has directories.

With --control the beamline does not exist.
"""

from guard_scenarios import open_cluster
from two_site_scenarios import format_result, try_command
from verdict import IS_CONTROL, require_promise


def test_reload_accepts_depth_of_empty_beamline():
    with open_cluster("--sites=1") as cluster:
        if not IS_CONTROL:
            cluster.run_command("mkdir", "-p", "/tomo/p1")
        with open(cluster.get_site_config("primary"), "a") as configuration:
            configuration.write('\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n')
        reload = try_command(cluster, "admin", "reload")
        is_refused = reload.returncode != 0 and b"dataset_depth=4" in reload.stderr
        require_promise(is_refused != IS_CONTROL, "a refusal only if the beamline exists", format_result(reload))
