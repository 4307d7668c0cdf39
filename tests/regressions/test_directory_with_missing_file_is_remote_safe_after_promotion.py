"""After a promotion, a directory is remote-safe although a file below it is lost at both sites.

North publishes an unreadable file of a proposal directory without its bytes, and is promoted. The lost primary is
replaced with an empty site, which then becomes the primary again.
--control: the file is also recorded as lost before the promotion.
"""

import os

from two_site_scenarios import (
    CODE_4_3_SITES,
    SMALL_DEVICES,
    damage_file,
    erase_site,
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

DAMAGED_PATH = "/b/p/frame"


def require_unsafe_directory(cluster, site):
    wait = try_command(cluster, "wait", "/b/p", "--remote-safe", "--timeout", 10, site=site)
    is_remote_safe = list_entries(cluster, site)["/b/p"]["remote_safe"]
    require_promise(
        wait.returncode != 0 and not is_remote_safe,
        f"/b/p is not remote-safe at {site}, because neither site has the bytes of {DAMAGED_PATH}",
        f"wait: {format_result(wait)}; remote_safe={is_remote_safe}",
    )


def test_directory_with_missing_file_is_remote_safe_after_promotion():
    with open_cluster(base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan0/frame", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        content = os.urandom(400_000)
        cluster.put_bytes(DAMAGED_PATH, content)
        damage_file(cluster, content)
        if IS_CONTROL:
            cluster.run_command("admin", "record-lost", "--yes", DAMAGED_PATH)
        cluster.put_bytes("/b/p/scan1/frame", b"later")
        cluster.heal_wan()
        wait_until_remote_safe(cluster, path="/b/p/scan1/frame")
        lose_primary(cluster)
        erase_site(cluster, "primary")
        cluster.replace_setting("primary", "role", "replica")
        cluster.replace_setting("north", "role", "primary")
        cluster.stop_cluster()
        cluster.start_cluster()
        for path in ("/b/p/scan0", "/b/p/scan1"):
            wait_until_remote_safe(cluster, "north", path)
        for site in ("primary", "north"):
            cluster.get_bytes(DAMAGED_PATH, site=site, expected_status=1)
        require_unsafe_directory(cluster, "north")
        for path in ("/b/p/scan0", "/b/p/scan1", "/b/p", "/b", "/"):
            cluster.run_command("finish", path, site="north")
        cluster.run_command("admin", "resume-purges", "--yes", site="north")
        cluster.run_command("admin", "switch-roles", "primary", "--yes", site="north")
        require_unsafe_directory(cluster, "primary")
