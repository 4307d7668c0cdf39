"""The loss of all etcd directories of a site but one, which is behind."""

import shutil

from core_scenarios import list_etcd_servers
from local_cluster import kill_servers_with_etcd_members
from partition_scenarios import copy_state_directory


def snapshot_etcd_member(cluster):
    """Copy the directory of a running member, and return a function that restarts the site with no other directory."""
    survivor = list_etcd_servers(cluster)[-1]
    backup_directory = survivor.state_directory.with_name("state-backup")
    copy_state_directory(survivor, backup_directory)

    def restart_with_snapshot():
        servers = cluster.get_servers()
        kill_servers_with_etcd_members(servers)
        for server in servers:
            if (server.state_directory / "etcd").exists():
                shutil.move(server.state_directory / "etcd", server.state_directory.with_name("lost-etcd"))
        shutil.move(backup_directory / "etcd", survivor.state_directory / "etcd")
        for server in servers:
            server.start_process()

    return restart_with_snapshot
