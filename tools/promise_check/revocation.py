"""A key is refused wherever `key revoke` says so: at both sites after exit status 0, at the primary after 4."""

from __future__ import annotations

from typing import Any

from local_cluster import make_key_variables, wait_until

from .command_client import CommandClient
from .history import EXIT_NOT_REPLICATED, NORTH, PRIMARY, SITES
from .probes import DATASET, STORED_PATH
from .recorder import Recorder

REFUSING_SITES: dict[int | None, tuple[str, ...]] = {0: SITES, EXIT_NOT_REPLICATED: (PRIMARY,)}


def create_read_key(recorder: Recorder) -> Any:
    key = recorder.cluster.run_json_command("key", "create", "--read", DATASET, "--expires-in", "1h")
    north = CommandClient(recorder.cluster.get_client_config(NORTH), make_key_variables(key))
    wait_until(lambda: north.stat_file(STORED_PATH).exit_status == 0, "North knows the key")
    return key


def revoke_key(holder: Recorder, access_key: str, must_succeed: bool) -> None:
    """The clients of `holder` have that key, and were connected before the revocation."""
    administrator = CommandClient(holder.cluster.get_client_config(PRIMARY), {})
    arguments = ("key", "revoke", access_key, "--timeout", "60s" if must_succeed else "1s")
    revocation = holder.record_call(
        "revoke", PRIMARY, access_key, lambda: administrator.run_command(*arguments), must_succeed=must_succeed
    )
    for site in REFUSING_SITES.get(revocation.exit_status, ()):
        for interface in holder.interfaces:
            holder.record_get(interface, site, STORED_PATH).kind = "revoked_get"
