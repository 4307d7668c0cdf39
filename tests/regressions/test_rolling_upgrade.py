"""Both sites are upgraded from release 0.6.0 under load, one server at a time, while one server of each is killed.

No write may fail, and every acknowledged file must be read at both sites afterwards. A new mount writes only once the
primary has the new format.
"""

import contextlib
import errno
import itertools
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from local_cluster import wait_until
from local_mount import open_mount
from mount_helpers import expect_error
from operator_scenarios import NEW_PROGRAM, OLD_PROGRAM, install_program, list_server_names, open_cluster
from operator_scenarios import require_success, run_client, start_server, stop_server, wait_until_protected
from stored_clusters import wait_for_newest_format

SITE_OPTIONS = "--servers 7 --code 2+3 --disks-per-server 1 --shards 4 --flash-size 256MiB --disk-size 1GiB".split()
KILLED_SERVER_INDEX = 3
FILES_PER_DATASET = 10
NEW_MOUNT_PATH = "/mx/new-mount/scan0/frame0"
WRITE_INTERVAL_S = 0.05  # Bounds the stored bytes.


def generate_content(path):
    generator = random.Random(path)
    return generator.randbytes(generator.choice((1, 1000, 20_000, 200_000)))


class Load:
    """Writers in threads of their own. `paths` has each writer's acknowledged files."""

    def __init__(self, write_functions):
        self.paths = {name: [] for name in write_functions}
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(len(write_functions))
        self._writers = [self._executor.submit(self._write_files, *item) for item in write_functions.items()]

    def _write_files(self, name, write_file):
        for index in itertools.count():
            if self._stop_event.wait(WRITE_INTERVAL_S):
                return
            path = f"/mx/{name}/scan{index // FILES_PER_DATASET}/frame{index}"
            write_file(path, generate_content(path))
            self.paths[name].append(path)

    def wait_for_progress(self):
        """Wait until each writer has written a whole further file. Raise the exception of a writer that has failed."""
        min_counts = {name: len(paths) + 2 for name, paths in self.paths.items()}

        def has_progressed():
            for writer in self._writers:
                if writer.done():
                    writer.result()
            return all(len(self.paths[name]) >= count for name, count in min_counts.items())

        wait_until(has_progressed, "each writer has written a further file")

    def close(self):
        self._stop_event.set()
        self._executor.shutdown()
        for writer in self._writers:
            writer.result()


def make_command_writer(cluster, program):
    def write_file(path, content):
        require_success(run_client(cluster, "put", "-", f"{path}.tmp", stdin=content, program=program))
        require_success(run_client(cluster, "mv", f"{path}.tmp", path, program=program))

    return write_file


def make_mount_writer(mount):
    def write_file(path, content):
        mount.get_path(path).parent.mkdir(parents=True, exist_ok=True)
        mount.get_path(path).write_bytes(content)

    return write_file


def wait_for_up_count(cluster, site, server_count):
    def has_up_count(status):
        return status["servers_up"] == server_count and status["servers_reconciling"] == 0

    cluster.wait_for_status(has_up_count, f"site {site} has {server_count} servers up", site)


def upgrade_site(cluster, site, load):
    names = list_server_names(cluster, site)
    for name in names:
        install_program(cluster, name, NEW_PROGRAM)
    for name in names[:KILLED_SERVER_INDEX]:
        wait_until_protected(cluster, site)
        cluster.run_command("admin", "restart", name, site=site)
        load.wait_for_progress()
    stop_server(cluster, names[KILLED_SERVER_INDEX], signal.SIGKILL)
    # A degraded site refuses `admin restart`, so the others are restarted as by a service manager.
    for name in names[KILLED_SERVER_INDEX + 1 :]:
        stop_server(cluster, name)
        load.wait_for_progress()
        wait_for_up_count(cluster, site, len(names) - 2)
        start_server(cluster, name)
        wait_for_up_count(cluster, site, len(names) - 1)
        load.wait_for_progress()
    assert cluster.get_status(site)["format_version"] == 6
    start_server(cluster, names[KILLED_SERVER_INDEX])
    wait_for_newest_format(cluster, [site])
    load.wait_for_progress()


def check_site_files(cluster, site, paths):
    output_directory = cluster.directory.parent / f"download-{site}"
    cluster.run_command("get", "-r", "--no-redirect", "--replicated-prefix", "/mx", output_directory, site=site)
    files = {f"/mx/{path.relative_to(output_directory)}": path for path in output_directory.rglob("frame*")}
    assert sorted(files) == sorted(paths)
    assert [path for path in paths if files[path].read_bytes() != generate_content(path)] == []
    cluster.run_command("admin", "fsck", site=site)
    assert cluster.get_status(site)["diverged_dataset_count"] == 0


def check_rolling_upgrade(sites):
    with open_cluster(*SITE_OPTIONS, program=OLD_PROGRAM) as cluster:
        with contextlib.ExitStack() as cleanups:
            with mock.patch("local_cluster.PALDERA", OLD_PROGRAM):
                old_mount = cleanups.enter_context(open_mount(cluster))
            write_functions = {
                "old-command": make_command_writer(cluster, OLD_PROGRAM),
                "new-command": make_command_writer(cluster, NEW_PROGRAM),
                "old-mount": make_mount_writer(old_mount),
            }
            write_on_new_mount = make_mount_writer(cleanups.enter_context(open_mount(cluster)))
            with expect_error(errno.EROFS):
                write_on_new_mount(NEW_MOUNT_PATH, generate_content(NEW_MOUNT_PATH))
            load = cleanups.enter_context(contextlib.closing(Load(write_functions)))
            load.wait_for_progress()
            for site in sites:
                upgrade_site(cluster, site, load)
            write_on_new_mount(NEW_MOUNT_PATH, generate_content(NEW_MOUNT_PATH))
        cluster.run_command("wait", "/", "--remote-safe", "--timeout", 120)
        for site in sites:
            wait_until_protected(cluster, site)
            check_site_files(cluster, site, [NEW_MOUNT_PATH, *itertools.chain(*load.paths.values())])


def test_rolling_upgrade_of_primary_first():
    check_rolling_upgrade(["primary", "north"])


def test_rolling_upgrade_of_replica_first():
    check_rolling_upgrade(["north", "primary"])
