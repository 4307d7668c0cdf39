"""Two mounts rename one staged file to the same name at once, and both succeed. --control: the targets differ."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_mount import open_mount
from request_proxy import open_request_proxy
from two_site_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/b/p/analysis"
ROUND_COUNT = 300


def try_rename(mount, source, target, delay_s=0.0):
    time.sleep(delay_s)
    try:
        os.rename(mount.get_path(source), mount.get_path(target))
    except OSError:
        return False
    return True


def test_concurrent_renames_of_staged_file_both_succeed():
    with open_cluster("--sites", 1) as (cluster, _), ThreadPoolExecutor(2) as executor:
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        double_success_count = 0
        with open_mount(cluster) as first_mount, open_mount(cluster) as second_mount:
            for index in range(ROUND_COUNT):
                source, target = f"{DATASET}/directory{index}/source", f"{DATASET}/target{index}"
                cluster.put_bytes(source, b"")
                second_target = f"{target}.other" if IS_CONTROL else target
                first = executor.submit(try_rename, first_mount, source, target)
                second = executor.submit(try_rename, second_mount, source, second_target, index % 10 * 0.0002)
                double_success_count += all([first.result(), second.result()])
        require_promise(double_success_count == 0, "at most one rename of a file succeeds", f"{double_success_count=}")


def test_rename_fails_if_another_precedes_the_lookup_of_its_target():
    source, target, link = (f"{DATASET}/{name}" for name in ("source", "renamed_file", "link"))
    other_target = f"{target}.other" if IS_CONTROL else target
    with open_cluster("--sites", 1) as (cluster, _), open_request_proxy(cluster) as proxy:
        cluster.run_command("mkdir", "-p", "/b/p")
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(source, b"content")
        rename_lock, rename_results = threading.Lock(), []

        def rename_before_target_lookup(request):
            if target.encode() in request:
                with rename_lock:  # The client can repeat a delayed request on another connection.
                    if not rename_results:
                        rename_results.append(cluster.run_command("mv", source, other_target))

        with open_mount(cluster, preexec_fn=proxy.enter_namespace) as mount:
            proxy.inspect_request = rename_before_target_lookup
            is_renamed = try_rename(mount, source, target)
            proxy.inspect_request = lambda request: None
            require_promise(not is_renamed, "the second rename of a file fails", f"{is_renamed=}")
            if not IS_CONTROL:
                os.link(mount.get_path(target), mount.get_path(link))
                assert try_rename(mount, target, link)
                assert mount.get_path(target).read_bytes() == mount.get_path(link).read_bytes() == b"content"
