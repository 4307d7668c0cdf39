"""A full backlog refuses a multipart upload into a new dataset below a staging prefix, although it accepts a PUT.

--control: the dataset already has a file.
"""

import io
import os
import time

from boto3.s3.transfer import TransferConfig
from botocore.exceptions import ClientError

from s3_scenarios import create_s3_client
from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise


def test_full_backlog_refuses_multipart_below_staging_prefix():
    with open_cluster("--backlog-limit", "2MB", "--failure-timeout", "500ms") as (cluster, _):
        with cluster.get_site_config().open("a") as config:
            config.write('\n[[beamlines]]\nname = "mx1"\nstaging_prefixes = ["processed"]\n')
        cluster.reload_and_wait()
        cluster.run_command("mkdir", "-p", "/mx1/processed")
        cluster.run_command("mkdir", "-p", "/mx1/p/scan")
        wait_until_remote_safe(cluster, path="/mx1/p")
        cluster.cut_wan()
        cluster.put_bytes("/mx1/p/scan/frame", os.urandom(2_500_000))
        cluster.wait_for_status(lambda status: status["admission"] == "refusing", "the backlog is full")
        time.sleep(12)
        client, upload_error = create_s3_client(cluster), None
        client.put_object(Bucket="mx1", Key="processed/job1/result", Body=b"x" * 5000)
        if IS_CONTROL:
            cluster.put_bytes("/mx1/processed/job2/log", b"x")
        try:
            config = TransferConfig(multipart_threshold=1)
            client.upload_fileobj(io.BytesIO(b"x" * 5000), "mx1", "processed/job2/result", Config=config)
        except ClientError as error:
            upload_error = error
        require_promise(upload_error is None, "a full backlog does not limit staged files", upload_error)
