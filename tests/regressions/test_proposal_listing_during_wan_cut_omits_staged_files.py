"""During a WAN cut, North's S3 listing of a proposal has status 200 and omits the files of its staging dataset.

With --control the dataset is finished and replicated first.
"""

from history_scenarios import create_s3_client
from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_proposal_listing_during_wan_cut_omits_staged_files():
    with open_cluster() as (cluster, _):
        cluster.run_command("stage", "/mx1/p1/analysis")
        cluster.put_bytes("/mx1/p1/analysis/result", b"result")
        cluster.put_bytes("/mx1/p1/scan/frame", b"frame")
        wait_until_remote_safe(cluster, path="/mx1/p1/scan")
        if IS_CONTROL:
            cluster.run_command("finish", "/mx1/p1/analysis")
            wait_until_remote_safe(cluster)
        cluster.cut_wan()
        response = create_s3_client(cluster, "north").send_request("GET", "/mx1", {"list-type": 2, "prefix": "p1/"})
        require_promise(
            response.status == 503 or b"<Key>p1/analysis/result</Key>" in response.body,
            "status 503, or a listing with p1/analysis/result",
            f"status={response.status}, body={response.body!r}",
        )
