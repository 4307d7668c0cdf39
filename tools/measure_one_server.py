"""Measures one server at the campus's full mix, on block devices with io_uring and O_DIRECT, and prints JSON.

Needs root. The devices are loop devices over memory. Their kernel threads are reported separately; they may run on any
core, and limit the rate if other work keeps them waiting. chunk_load_benchmark offers the chunk traffic; closes of
small files in the server's site of five add shard traffic.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from local_cluster import PALDERA, REPOSITORY, LocalCluster, run_paldera, wait_until

GIB = 1 << 30
SERVER_COUNT = 5
FLASH_DEVICE_COUNT = 4
FLASH_DEVICE_BYTES = GIB
DISK_COUNT = 12
# In so small a site a quarter of the disks is reserved, and the rest must hold the retained bytes and the open chunks.
DISK_BYTES = 7 * GIB // 8
RETAINED_BYTES = 5 * GIB
WARM_UP_S = 6
# At twice the campus load, a server applies the closes of the five replicas in forty that it holds.
CLOSES_PER_S = 5000
CLOSE_BYTES = 100
STOP_TIMEOUT_S = 120


def attach_loop_device(stack: contextlib.ExitStack, path: Path, size_bytes: int) -> str:
    """Writes the whole file first, because memory that the machine has not touched is slower."""
    with path.open("wb") as file:
        for _ in range(size_bytes >> 24):
            file.write(bytes(1 << 24))
    command = ["losetup", "--find", "--show", "--sector-size", "4096", str(path)]
    device = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    stack.callback(subprocess.check_call, ["losetup", "--detach", device])
    return device


def start_process(stack: contextlib.ExitStack, command: list[Any], cores: set[int], **options: Any) -> Any:
    process = subprocess.Popen(["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)], **options)
    stack.callback(process.wait, STOP_TIMEOUT_S)
    stack.callback(process.terminate)
    return process


def generate_site(stack: contextlib.ExitStack, directory: Path, process_count: int) -> LocalCluster:
    """The first `process_count` servers share the block devices. North is never started."""
    lines = []
    for index in range(SERVER_COUNT):
        fields = []
        tiers = [("flash", FLASH_DEVICE_COUNT, FLASH_DEVICE_BYTES), ("disk", DISK_COUNT, DISK_BYTES)]
        for tier, count, size_bytes in tiers if index < process_count else []:
            paths = [directory / f"{tier}-{index}-{number}" for number in range(count // process_count)]
            fields += [f"{tier}={attach_loop_device(stack, path, size_bytes)}" for path in paths]
        lines += [f"primary p{index} 127.0.1.{index + 1} {' '.join(fields)}", f"north n{index} 127.0.2.{index + 1}"]
    (directory / "hosts").write_text("\n".join(lines))
    options = [
        "--code",
        "2+3",
        "--shards",
        32,
        "--flash-size",
        "1GiB",
        "--disk-size",
        "1GiB",
        "--failure-timeout",
        "5s",
        "--tls",
    ]
    run_paldera("cluster", "generate", directory / "hosts", directory / "site", "--data-directory", directory, *options)
    for index in range(process_count, SERVER_COUNT):
        subprocess.run(["sh", str(directory / "site/create-devices.sh"), f"p{index}"], check=True)
    return LocalCluster(directory / "site")


def read_cpu_seconds(stat_path: Path) -> tuple[str, float]:
    """Return the name of a process or thread, and its user and system time."""
    name, _, rest = stat_path.read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / os.sysconf("SC_CLK_TCK")


def sample_cpu_seconds(process_ids: list[int]) -> dict[str, float]:
    seconds = {"server": sum(read_cpu_seconds(Path(f"/proc/{pid}/stat"))[1] for pid in process_ids)}
    for path in Path(f"/proc/{process_ids[0]}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            name, thread_seconds = read_cpu_seconds(path)
            seconds[f"thread {name} {path.parent.name}"] = thread_seconds
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, process_seconds = read_cpu_seconds(path)
            if name.startswith("kworker/"):
                seconds[f"kernel {path.parent.name}"] = process_seconds
                seconds[f"wait {path.parent.name}"] = int(path.with_name("schedstat").read_text().split()[1]) / 1e9
    return seconds


def measure_load(loads: list[Any], process_ids: list[int]) -> dict[str, Any]:
    def read_counters() -> dict[str, int]:
        lines = [json.loads(load.stdout.readline()) for load in loads]
        return {name: sum(line[name] for line in lines) for name in lines[0]}

    first, start_s, first_cpu = read_counters(), time.monotonic(), sample_cpu_seconds(process_ids)
    last, duration_s, last_cpu = read_counters(), time.monotonic() - start_s, sample_cpu_seconds(process_ids)
    cores = {name: (value - first_cpu.get(name, 0)) / duration_s for name, value in last_cpu.items()}
    figures: dict[str, Any] = {
        name.replace("_bytes", "_gb_per_s"): round((last[name] - first[name]) / duration_s / 1e9, 3)
        for name in first
        if name.endswith("_bytes")
    }
    threads = sorted(((value, name) for name, value in cores.items() if name.startswith("thread ")), reverse=True)

    def sum_cores(prefix: str) -> float:
        return round(sum(value for name, value in cores.items() if name.startswith(prefix)), 2)

    return {
        **figures,
        "error_count": read_counters()["error_count"],
        "server_cores": sum_cores("server"),
        "server_cpu_s_per_gb": round(
            cores["server"] * duration_s * 1e9 / (last["cell_bytes"] - first["cell_bytes"]), 2
        ),
        "device_emulation_cores": sum_cores("kernel "),
        "device_emulation_waiting_threads": sum_cores("wait "),
        "busiest_threads": [f"{name.split()[1]} {value:.2f}" for value, name in threads if value >= 0.05],
    }


def measure_server(stack: contextlib.ExitStack, options: argparse.Namespace) -> dict[str, Any]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    cluster = generate_site(stack, directory, options.processes)
    if options.io_loops is not None:
        config = cluster.get_site_config()
        config.write_text(
            config.read_text().replace("\nrpc_memory =", f"\nio_loops = {options.io_loops}\nrpc_memory =")
        )
    all_cores = os.sched_getaffinity(0)
    server_cores = set(sorted(all_cores)[: options.cores])
    other_cores = all_cores - server_cores or all_cores
    process_ids = []
    for index in range(SERVER_COUNT):
        command = [PALDERA, "server", "--config", cluster.get_site_config(), "--name", f"p{index}"]
        log = stack.enter_context((directory / f"p{index}.log").open("w"))
        cores = server_cores if index < options.processes else other_cores
        process_ids.append(start_process(stack, command, cores, stderr=log).pid)
    put_arguments = ("put", "-", "/ready/p/d/file")
    wait_until(lambda: cluster.run_command(*put_arguments, expected_status=None).returncode == 0, "the site is up")

    command = [PALDERA, "bench", "ingest", "--config", cluster.get_client_config(), "--json", "--threads", 2]
    command += ["--file-size", CLOSE_BYTES, "--rate", f"{CLOSES_PER_S * CLOSE_BYTES}B/s", "--writers", 256]
    command += ["--duration", f"{WARM_UP_S + options.duration}s"]
    closes = start_process(stack, command, other_cores, stdout=subprocess.PIPE)
    loads = []
    for index in range(options.processes):
        command = [options.load_program, cluster.get_site_config(), "--server-index", index]
        command += ["--threads", 8 // options.processes, "--warm-up", WARM_UP_S, "--duration", options.duration]
        command += ["--rate", options.rate * 1e9 / options.processes]
        command += ["--retained-bytes", RETAINED_BYTES // options.processes]
        loads.append(start_process(stack, command, other_cores, stdout=subprocess.PIPE))
    figures = measure_load(loads, process_ids[: options.processes])
    report = json.loads(closes.stdout.read())
    figures["error_count"] += report["error_count"] + report["mismatch_count"]
    return {**figures, "closes_per_s": round(report["files_per_s"]), "close_p99_ms": round(report["p99_ms"], 1)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=8, help="cores of the server")
    parser.add_argument("--io-loops", type=int, help="by default they follow the cores")
    parser.add_argument("--duration", type=int, default=60, help="measured seconds")
    parser.add_argument("--rate", type=float, default=0, help="GB/s of cells; by default as many as possible")
    parser.add_argument("--processes", type=int, choices=[1, 2, 4], default=1, help="servers that share the hardware")
    parser.add_argument("--load-program", default=REPOSITORY / "build/release/bin/chunk_load_benchmark")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        figures = measure_server(stack, options)
    print(json.dumps(figures))
    return 1 if figures["error_count"] else 0


if __name__ == "__main__":
    raise SystemExit(main())
