"""Measures the rows of docs/performance.md on fresh local clusters, and prints each figure's median and range.

Every workload uses default settings and verifies what it wrote. The full size needs 32 cores and 100 GiB of memory.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import mmap
import os
import signal
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator

from local_cluster import (
    LocalCluster,
    copy_sparse,
    destroy_device,
    kill_servers,
    open_temporary_cluster,
    read_peak_memory_bytes,
)
from local_mount import open_mount
from paused_transfers import PausedTransfers

Figures = dict[str, float]

FIVE_SERVERS = ("--servers", "5", "--code", "2+3")


@dataclass(frozen=True)
class Settings:
    scale: float
    paced_gb_per_s: float
    disk_directory: Path

    def scale_bytes(self, gigabytes: float) -> int:
        return int(gigabytes * self.scale * 1e9)

    def get_paced_rate(self) -> str:
        return f"{int(self.paced_gb_per_s * 1e9)}B/s"


def touch_gigabyte(_index: int) -> None:
    with mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS) as region:
        region.madvise(mmap.MADV_HUGEPAGE)
        region[:: mmap.PAGESIZE] = bytes(len(region) // mmap.PAGESIZE)
        time.sleep(0.5)  # Keeps the other processes from touching the same pages.


def prefault_memory(byte_count: int) -> None:
    """A virtual machine's memory is up to four times slower if it has not been touched lately."""
    gigabyte_count = max(1, byte_count >> 30)
    with ProcessPoolExecutor(gigabyte_count) as pool:
        list(pool.map(touch_gigabyte, range(gigabyte_count)))


@contextlib.contextmanager
def open_site(prefault_bytes: int, *options: str) -> Iterator[LocalCluster]:
    with open_temporary_cluster({"--sites": "1"}, list(options)) as cluster:
        cluster.wait_for_status(lambda status: status["servers_reconciling"] == 0, "all servers have reconciled")
        prefault_memory(prefault_bytes)
        yield cluster
        devices = [device for server in cluster.get_all_servers() for device in server.devices]
        cluster.stop_cluster()
        # One thread takes longer to free their memory than the workload took to fill it.
        with ThreadPoolExecutor() as pool:
            list(pool.map(Path.unlink, devices))


def get_server_cpu_seconds(cluster: LocalCluster) -> float:
    """Return the CPU time of the servers and of their children, which are the etcd members."""
    server_pids = {server.pid for server in cluster.get_all_servers()}
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = path.read_text().rpartition(")")[2].split()
            if server_pids & {int(path.parent.name), int(fields[1])}:
                tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def get_history_path(cluster: LocalCluster) -> Path:
    return cluster.directory / "writes.jsonl"


def write_files(cluster: LocalCluster, *options: object) -> Figures:
    cpu_seconds = get_server_cpu_seconds(cluster)
    report = cluster.run_json_command("bench", "ingest", "--defer-read", get_history_path(cluster), *options)
    server_cpu_s_per_gb = (get_server_cpu_seconds(cluster) - cpu_seconds) / (report["byte_count"] / 1e9)
    figures = {name: report[name] for name in ("gb_per_s", "files_per_s", "p99_ms")}
    return {**figures, "cpu_s_per_gb": server_cpu_s_per_gb + report["client_cpu_s_per_gb"]}


def read_files(cluster: LocalCluster, *options: object, site: str = "primary") -> float:
    """Verify the files of the last write_files, and return the rate in GB/s."""
    report = cluster.run_json_command("bench", "read", get_history_path(cluster), *options, site=site)
    return float(report["read_gb_per_s"])


def measure_ingest(settings: Settings) -> Figures:
    with open_site(settings.scale_bytes(48)) as cluster:
        figures = write_files(cluster, "--max-bytes", settings.scale_bytes(26))
        figures["read_gb_per_s"] = read_files(cluster)
        kill_servers(cluster.get_servers()[-1:])
        figures["degraded_read_gb_per_s"] = read_files(cluster)
        return figures


def measure_large_files(settings: Settings) -> Figures:
    with open_site(settings.scale_bytes(48)) as cluster:
        figures = write_files(cluster, "--file-size", "64MiB", "--max-bytes", settings.scale_bytes(26))
        return {**figures, "range_read_gb_per_s": read_files(cluster, "--range-size", "2MiB")}


def measure_one_file(settings: Settings) -> Figures:
    """Through the library, from and to memory; then through `put` from a file in memory and `get` to /dev/null."""
    size = settings.scale_bytes(6)
    with open_site(settings.scale_bytes(40)) as cluster:
        report = cluster.run_json_command("bench", "file", "/bench/p1/one-file/library", "--file-size", size)
        source, path = cluster.directory / "source", "/bench/p1/one-file/command"
        cluster.run_command("get", "/bench/p1/one-file/library", source)
        return {
            "write_gb_per_s": report["write"]["gb_per_s"],
            "read_gb_per_s": report["read"]["gb_per_s"],
            "put_gb_per_s": size / 1e9 / measure_seconds(lambda: cluster.run_command("put", source, path)),
            "get_gb_per_s": size / 1e9 / measure_seconds(lambda: cluster.run_command("get", path, os.devnull)),
        }


def measure_one_writer(settings: Settings) -> Figures:
    """The writer's thread also generates the bytes, and the reader's compares them."""
    with open_site(settings.scale_bytes(24)) as cluster:
        size = settings.scale_bytes(2)
        figures = write_files(cluster, "--writers", 1, "--datasets", 1, "--file-size", size, "--max-bytes", 4 * size)
        return {"gb_per_s": figures["gb_per_s"], "read_gb_per_s": read_files(cluster, "--readers", 1)}


def measure_sustained_ingest(settings: Settings, gigabytes: float, *cluster_options: str) -> Figures:
    """`cluster_options` make flash much smaller than the load."""
    with open_site(settings.scale_bytes(48), *cluster_options) as cluster:
        figures = write_files(cluster, "--max-bytes", settings.scale_bytes(gigabytes))
        return {**figures, "read_gb_per_s": read_files(cluster)}


def measure_beamtime(settings: Settings) -> Figures:
    """Offers more than the site takes. Followers and analysis jobs read at the same time."""
    with open_site(settings.scale_bytes(36)) as cluster:
        report = cluster.run_json_command(
            "bench", "beamtime", "--rate", f"{settings.scale_bytes(8)}B/s", "--duration", "3s"
        )
        return {"gb_per_s": report["gb_per_s"]}


def measure_mount(settings: Settings, mount_count: int = 4) -> Figures:
    """Each mount stands for a detector host."""
    with open_site(settings.scale_bytes(48)) as cluster, contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(open_mount(cluster)) for _ in range(mount_count)]
        options = [option for mount in mounts for option in ("--mount", mount.root)]
        figures = write_files(cluster, *options, "--max-bytes", settings.scale_bytes(26))
        read_files(cluster)
        memory_mb = max(mount.read_peak_memory_bytes() for mount in mounts) / 1e6
    return {"gb_per_s": figures["gb_per_s"], "p99_ms": figures["p99_ms"], "memory_mb": memory_mb}


def measure_s3(settings: Settings, *cluster_options: str) -> Figures:
    """One PutObject with a CRC32C for each file, through all gateways."""
    with open_site(settings.scale_bytes(48), *cluster_options) as cluster:
        trust_options = ("--ca-file", cluster.read_description()["ca_file"]) if cluster_options else ()
        figures = write_files(cluster, "--s3", *trust_options, "--max-bytes", settings.scale_bytes(26))
        read_files(cluster)
        return figures


def measure_small_files(settings: Settings, dataset_count: int) -> Figures:
    """200,000 files of 2 KiB."""
    with open_site(settings.scale_bytes(8)) as cluster:
        options = ("--file-size", 2048, "--writers", 4096, "--datasets", dataset_count, "--duration", "10m")
        figures = write_files(cluster, *options, "--max-bytes", int(200_000 * settings.scale) * 2048)
        read_files_per_s = read_files(cluster, "--readers", 1024) * 1e9 / 2048
        return {"files_per_s": figures["files_per_s"], "read_files_per_s": read_files_per_s}


def measure_real_disk(settings: Settings) -> Figures:
    """The flash devices are sparse files in `disk_directory`, and the capacity devices stay in memory."""
    with tempfile.TemporaryDirectory(dir=settings.disk_directory) as directory, open_site(0) as cluster:
        cluster.stop_cluster()
        for server in cluster.get_servers():
            for device in server.flash_devices:
                target = Path(directory) / f"{server.name}-{device.name}"
                copy_sparse(device, target)
                device.unlink()
                device.symlink_to(target)
        cluster.start_cluster()
        prefault_memory(settings.scale_bytes(12))
        figures = write_files(cluster, "--max-bytes", settings.scale_bytes(26), "--duration", "5s")
        read_files(cluster)
        return {"gb_per_s": figures["gb_per_s"]}


def rebuild_server(cluster: LocalCluster, server_index: int) -> float:
    """Destroy every device of one server, and return the seconds until no segment is degraded, detection included."""
    server = cluster.get_servers()[server_index]
    devices = server.flash_devices + server.capacity_devices
    for device in devices:
        destroy_device(device)

    def is_rebuilt(status: Any) -> bool:
        is_detected = status["failed_device_count"] == len(devices) and status["servers_reconciling"] == 0
        return bool(is_detected and status["degraded_segment_count"] == 0)

    return measure_seconds(lambda: cluster.wait_for_status(is_rebuilt, "the rebuild has finished", timeout_s=60))


def measure_rebuild(settings: Settings) -> Figures:
    """Each rebuild restores about 1.15 GB: a sixteenth of the chunks of 13.1 GB of files."""
    with open_site(settings.scale_bytes(48)) as cluster:
        write_files(cluster, "--max-bytes", settings.scale_bytes(13.1))
        cluster.wait_for_status(lambda status: status["undrained_bytes"] == 0, "all chunks have drained")
        figures = {"idle_s": rebuild_server(cluster, -1)}
        if cluster.get_status()["degraded_segment_count"] != 0:
            raise RuntimeError("degraded_segment_count rose again after the rebuild")
        read_files(cluster)
        return figures


def measure_close_latency(settings: Settings) -> Figures:
    """Latency counts from the time that a file was due."""
    with open_site(settings.scale_bytes(64)) as cluster:
        figures = write_files(cluster, "--rate", settings.get_paced_rate(), "--max-bytes", settings.scale_bytes(26))
        read_files(cluster)
        return {"gb_per_s": figures["gb_per_s"], "p99_ms": figures["p99_ms"]}


def measure_paced_ingest(settings: Settings) -> Figures:
    """Paces ingest at the given rate, first on a healthy site and then during a rebuild of about 1.15 GB."""
    rate = settings.get_paced_rate()
    with open_site(settings.scale_bytes(64)) as cluster, ThreadPoolExecutor(1) as pool:
        healthy = write_files(cluster, "--rate", rate, "--max-bytes", settings.scale_bytes(13.1))
        read_files(cluster)
        rebuild = pool.submit(rebuild_server, cluster, -1)
        loaded = write_files(cluster, "--rate", rate, "--duration", "4s")
        read_files(cluster)
        return {
            "p99_ms": healthy["p99_ms"],
            "rebuild_s": rebuild.result(),
            "rebuild_gb_per_s": loaded["gb_per_s"],
            "rebuild_p99_ms": loaded["p99_ms"],
        }


def measure_replication(settings: Settings) -> Figures:
    """From the first write until the backlog is empty. Both sites and the WAN emulator share the machine."""
    byte_count = settings.scale_bytes(8)
    with open_site(settings.scale_bytes(48), "--sites", "2") as cluster:
        start_time = time.monotonic()
        write_files(cluster, "--max-bytes", byte_count)
        cluster.wait_for_status(lambda status: status["backlog_event_count"] == 0, "the backlog is empty")
        gb_per_s = byte_count / 1e9 / (time.monotonic() - start_time)
        read_files(cluster, site="north")
        return {"gb_per_s": gb_per_s}


def measure_overload(settings: Settings) -> Figures:
    """Five servers get 16,000 readers that stop reading their sockets for most of the time, and 2,000 writers."""
    with open_site(0, *FIVE_SERVERS) as cluster:
        write_files(cluster, "--max-bytes", settings.scale_bytes(4))
        readers = [
            cluster.start_command("bench", "read", get_history_path(cluster), "--readers", 4000) for _ in range(4)
        ]
        options = ("--writers", 2000, "--threads", 4, "--max-bytes", settings.scale_bytes(1))
        commands = [*readers, cluster.start_command("bench", "ingest", *options)]
        deadline = time.monotonic() + 600
        while any(command.poll() is None for command in commands) and time.monotonic() < deadline:
            for signal_number, duration_s in ((signal.SIGSTOP, 0.4), (signal.SIGCONT, 0.1)):
                for reader in readers:
                    reader.send_signal(signal_number)
                time.sleep(duration_s)
        if any(command.returncode != 0 for command in commands):
            raise RuntimeError(f"exit statuses under overload: {[command.returncode for command in commands]}")
        return {"server_memory_mb": max(read_peak_memory_bytes(server.pid) for server in cluster.get_servers()) / 1e6}


def measure_gateway_overload(settings: Settings) -> Figures:
    """One server gets paused downloads of 300 keys, then paused uploads of 100 keys, and 6,000 idle connections.
    After each step, another key writes and reads files of 2 MiB through the same gateway."""
    path, content = "/bench/p/overload/large", os.urandom(2 << 20)
    with open_site(0) as cluster, PausedTransfers(cluster) as transfers:
        cluster.put_bytes(path, content * 32)
        readers = transfers.create_keys(int(300 * settings.scale), "--read", "/bench")
        probe_key, *writers = transfers.create_keys(1 + int(100 * settings.scale), "--read=/bench", "--write=/bench")
        transfers.start_downloads(readers * 4, path)
        figures = transfers.measure_requests("downloads", probe_key, path, content)
        transfers.start_uploads(writers * 12, f"{path}-paused", duration_s=3)
        for address in (transfers.server.s3_endpoint, transfers.server.address) * int(3000 * settings.scale):
            transfers.open_connection(address)
        figures.update(transfers.measure_requests("all", probe_key, path, content))
    return figures


def measure_idle_site(_settings: Settings, duration_s: float = 3) -> Figures:
    with open_site(0) as cluster:
        time.sleep(1)  # The work of the start ends meanwhile.
        cpu_seconds = get_server_cpu_seconds(cluster)
        time.sleep(duration_s)
        return {"cores": (get_server_cpu_seconds(cluster) - cpu_seconds) / duration_s}


def measure_commands(settings: Settings) -> Figures:
    """Seconds for each command, with 100,000 local files of 2 KiB in memory and a directory of a million."""
    start_time = time.monotonic()
    with open_site(0) as cluster:
        figures = {"cluster_up_s": time.monotonic() - start_time}
        source, copy = cluster.directory / "source", cluster.directory / "copy"
        source.mkdir()
        names = [f"{index:06}" for index in range(int(100_000 * settings.scale))]
        for name in names:
            (source / name).write_bytes(os.urandom(2048))

        def time_command(name: str, *arguments: object, expected_status: int = 0) -> None:
            figures[name] = measure_seconds(lambda: cluster.run_command(*arguments, expected_status=expected_status))

        time_command("put_s", "put", "-r", source, "/bench/p/tree")
        time_command("get_s", "get", "-r", "/bench/p/tree", copy)
        if any((source / name).read_bytes() != (copy / name).read_bytes() for name in names):
            raise RuntimeError(f"{copy} differs from {source}")
        time_command("verify_s", "verify", "/bench/p/tree")
        time_command("stat_s", "stat", f"/bench/p/tree/{names[0]}")
        time_command("miss_s", "stat", "/bench/p/tree/absent", expected_status=3)
        kill_servers(cluster.get_servers())
        figures["restart_s"] = measure_seconds(cluster.start_cluster)
        return figures


def measure_listing(settings: Settings) -> Figures:
    file_count = int(1_000_000 * settings.scale)
    with open_site(0) as cluster:
        options = ("--file-size", 1, "--datasets", 1, "--writers", 4096, "--duration", "10m", "--max-bytes", file_count)
        figures = {"one_dataset_files_per_s": write_files(cluster, *options)["files_per_s"]}
        with get_history_path(cluster).open() as history:
            directory = next(record["path"] for record in map(json.loads, history) if "path" in record).rpartition("/")
        start_time = time.monotonic()
        line_count = cluster.run_command("ls", directory[0]).stdout.count(b"\n")
        if line_count != file_count:
            raise RuntimeError(f"ls printed {line_count} lines, expected {file_count}")
        figures["ls_s"] = time.monotonic() - start_time
        return {**figures, **measure_mount_listing(cluster, directory[0], file_count)}


def measure_mount_listing(cluster: LocalCluster, directory: str, file_count: int) -> Figures:
    """Lists files of one byte with their attributes, as `ls -l` does."""
    with open_mount(cluster) as mount:
        start_time = time.monotonic()
        byte_count = sum(entry.stat().st_size for entry in os.scandir(mount.get_path(directory)))
        if byte_count != file_count:
            raise RuntimeError(f"the mount listed {byte_count} bytes, expected {file_count}")
        return {"mount_s": time.monotonic() - start_time, "mount_memory_mb": mount.read_peak_memory_bytes() / 1e6}


WORKLOADS: dict[str, Callable[[Settings], Figures]] = {
    "ingest": measure_ingest,
    "sustained": lambda settings: measure_sustained_ingest(settings, 26, "--flash-size", "128MiB"),
    "five-servers": lambda settings: measure_sustained_ingest(settings, 13, *FIVE_SERVERS, "--flash-size", "512MiB"),
    "latency": measure_close_latency,
    "paced": measure_paced_ingest,
    "large-files": measure_large_files,
    "one-file": measure_one_file,
    "one-writer": measure_one_writer,
    "beamtime": measure_beamtime,
    "s3": measure_s3,
    "s3-tls": lambda settings: measure_s3(settings, "--tls"),
    "mount": measure_mount,
    "one-mount": lambda settings: measure_mount(settings, 1),
    "real-disk": measure_real_disk,
    "small-files": lambda settings: measure_small_files(settings, 14),
    "one-dataset": lambda settings: measure_small_files(settings, 1),
    "rebuild": measure_rebuild,
    "replication": measure_replication,
    "overload": measure_overload,
    "gateway-overload": measure_gateway_overload,
    "idle": measure_idle_site,
    "commands": measure_commands,
    "listing": measure_listing,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", metavar="WORKLOAD", help=f"default: all of {', '.join(WORKLOADS)}")
    parser.add_argument("--runs", type=int, default=3, help="runs of each workload (default: 3)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the bytes and files of each run")
    parser.add_argument("--paced-gb-per-s", type=float, default=3.7, help="rate of the paced workloads (default: 3.7)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp"), help="on a disk (default: /var/tmp)")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.workloads) - WORKLOADS.keys():
        parser.error(f"unknown workloads: {', '.join(sorted(unknown_names))}")
    return arguments


def print_figures(workload: str, runs: list[Figures]) -> None:
    for name in runs[0]:
        values = [run[name] for run in runs]
        value_range = f" ({min(values):.5g} to {max(values):.5g})" if len(values) > 1 else ""
        print(f"{workload} {name} {statistics.median(values):.5g}{value_range}", flush=True)


def main() -> None:
    arguments = parse_arguments()
    tempfile.tempdir = arguments.memory_directory
    settings = Settings(arguments.scale, arguments.paced_gb_per_s, arguments.disk_directory)
    for workload in arguments.workloads or WORKLOADS:
        print_figures(workload, [WORKLOADS[workload](settings) for _ in range(arguments.runs)])


if __name__ == "__main__":
    main()
