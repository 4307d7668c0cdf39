"""`admin restart` after a change of `etcd_peer_address` erases etcd members that remain voters (C2,
docs/operations.md).

"Reload" says that any other setting takes effect at a restart. The restart is accepted, the server erases its etcd
directory without leaving etcd, and the site keeps a voter that no longer exists while its health is ok.
--control: `etcd_replacement_delay` changes instead.
"""

import re
import time

from two_site_scenarios import CODE_4_3_SITES, SMALL_DEVICES, format_result, open_cluster, try_command
from verdict import IS_CONTROL, require_promise


def test_changed_etcd_peer_address_erases_members():
    with open_cluster("--sites", 1, base_options=CODE_4_3_SITES + SMALL_DEVICES) as (cluster, _):
        cluster.put_bytes("/b/p/scan/frame", b"frame")
        path = cluster.get_site_config()
        if not IS_CONTROL:
            path.write_text(re.sub(r'(etcd_peer_address = ")127.0.0.1', r"\g<1>localhost", path.read_text()))
        cluster.replace_setting("primary", "etcd_replacement_delay", "5m")
        result = try_command(cluster, "admin", "restart", "primary-00", "primary-01", "--timeout", 30)
        time.sleep(3)
        member_count = sum((server.state_directory / "etcd").exists() for server in cluster.get_servers())
        require_promise(
            member_count >= 5,
            "the restart is refused, or 5 servers have an etcd directory",
            f"{member_count} have one; health={cluster.get_status()['health']}; restart: {format_result(result)}",
        )
