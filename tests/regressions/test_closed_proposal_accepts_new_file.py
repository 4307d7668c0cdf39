"""A closed proposal accepts a new file, and the replacement of a staged one, from a gateway that was paused meanwhile.

`admin proposal close` returns when the change is in force. Both PUTs begin after it has returned. They race with
the gateway's refresh of its cluster map, so there are several attempts. The control does not pause the gateway.
"""

import contextlib
import time

from guard_scenarios import open_cluster
from history_scenarios import create_s3_client
from local_cluster import pause_servers
from verdict import IS_CONTROL, require_promise

MAX_ATTEMPT_COUNT = 25


def test_closed_proposal_accepts_new_file():
    with open_cluster() as cluster:
        gateway, outcomes = create_s3_client(cluster, index=7), []
        for attempt in range(5 if IS_CONTROL else MAX_ATTEMPT_COUNT):
            proposal = f"/mx1/p{attempt}"
            paths = [f"{proposal}/raw/new_frame", f"{proposal}/analysis/result"]
            cluster.wait_for_status(
                lambda status: status["servers_up"] == status["servers_total"], "all servers are up"
            )
            cluster.run_command("stage", f"{proposal}/analysis")
            time.sleep(2)
            connections = [
                gateway.start_request("PUT", path, body=b"before") for path in (f"{proposal}/raw/frame", paths[1])
            ]
            for connection in connections:  # They stay open, as in a client's connection pool.
                response = connection.getresponse()
                if response.read() or response.status != 200:
                    raise RuntimeError(f"a PUT in proposal={proposal} returned status={response.status}")
            with contextlib.nullcontext() if IS_CONTROL else pause_servers([cluster.get_servers()[7]]):
                cluster.run_command("admin", "proposal", "close", proposal)
                for path, connection in zip(paths, connections):
                    gateway.start_request("PUT", path, body=b"after", connection=connection)
            statuses = [connection.getresponse().status for connection in connections]
            outcomes.append(
                (statuses, [cluster.get_bytes(path, expected_status=None) for path in paths].count(b"after"))
            )
            if outcomes[-1][1] > 0:
                break
        accepted_count = sum(changed_count > 0 for _, changed_count in outcomes)
        require_promise(
            not (accepted_count > 0),
            "every PUT is refused",
            (
                f"{accepted_count} of {len(outcomes)} closed proposals changed; statuses"
                f" {[statuses for statuses, _ in outcomes]}"
            ),
        )
