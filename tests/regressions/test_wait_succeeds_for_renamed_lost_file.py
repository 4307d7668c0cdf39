"""A running `wait --remote-safe` succeeds for a file that is recorded as lost, if the file is renamed meanwhile.

North never had its bytes. RemoteSafety::wait_for_path() looks for a loss only under the original path, and ignores
is_absent in that second query. --control: the file is not renamed, and both waits fail.
"""

import random

from two_site_scenarios import CODE_4_3_SITES, SMALL_DEVICES, damage_file, format_result, open_cluster, try_command
from verdict import IS_CONTROL, require_promise
from wait_scenarios import start_waits

PATH = "/b/p/scan/frame"


def test_wait_succeeds_for_renamed_lost_file():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.run_command("mkdir", "-p", "/b/p/scan")
        cluster.run_command("wait", "--remote-safe", "/b")
        cluster.cut_wan()
        content = random.randbytes(400_000)
        cluster.put_bytes(PATH, content)
        get_wait_results = start_waits(cluster, PATH)
        final_path = PATH if IS_CONTROL else f"{PATH}.h5"
        if not IS_CONTROL:
            cluster.run_command("mv", PATH, final_path)
        damage_file(cluster, content)
        cluster.run_command("admin", "record-lost", "--yes", final_path)
        cluster.heal_wan()
        successes = get_wait_results()
        reads = [try_command(cluster, "get", "--no-redirect", path, "-", site="north") for path in (PATH, final_path)]
        require_promise(
            not any(successes.values()) or any(read.stdout == content for read in reads),
            "the waits fail, or North has the bytes",
            f"successes={successes}; get at North: {[format_result(read) for read in reads]}",
        )
