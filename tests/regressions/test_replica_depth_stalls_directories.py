"""North's site.toml gives a beamline a dataset_depth that the primary does not list, and the primary makes directories.

The primary lists a beamline only once it holds a file, and North copies only listed depths, so North waits for ever.
With --control North's site.toml does not list the beamline.
"""


from two_site_scenarios import format_result, open_cluster, try_command
from verdict import IS_CONTROL, require_promise


def test_replica_depth_stalls_directories():
    with open_cluster() as (cluster, _):
        if not IS_CONTROL:
            with open(cluster.get_site_config("north"), "a") as configuration:
                configuration.write('\n[[beamlines]]\nname = "tomo"\ndataset_depth = 4\n')
            cluster.run_command("admin", "reload", site="north")
            cluster.wait_for_status(lambda status: "tomo" in str(status["beamlines"]), "status lists it", "north")
        cluster.run_command("mkdir", "-p", "/tomo/p1")
        wait = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 30)
        report = try_command(cluster, "admin", "replication", site="north")
        require_promise(
            wait.returncode == 0,
            "the directories become remote-safe",
            f"wait has {format_result(wait)}; admin replication has {format_result(report)}",
        )
