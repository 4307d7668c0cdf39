"""Measures single programs on one mount of a fresh local cluster, and prints each figure's median and range.

Every workload verifies what it wrote. The cluster's devices are in memory.
"""

from __future__ import annotations

import argparse
import contextlib
import io
import mmap
import os
import random
import resource
import statistics
import subprocess
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import h5py  # type: ignore[import]
import numpy

from benchmark import Figures, measure_seconds, open_site, print_figures
from local_cluster import LocalCluster
from local_mount import Mount, open_mount

BLOCK_COUNT = 7
# The servers have reported their byte counts after this time.
STATUS_DELAY_S = 1.5
FOLLOW_TIMEOUT_S = 120


def generate_blocks(block_bytes: int, file_bytes: int) -> list[bytes]:
    blocks = [os.urandom(block_bytes) for _ in range(BLOCK_COUNT)]
    return [blocks[index % BLOCK_COUNT] for index in range(max(1, file_bytes // block_bytes))]


def get_cpu_seconds(mount: Mount) -> float:
    fields = Path(f"/proc/{mount.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_transfer(mount: Mount, name: str, blocks: list[bytes], transfer: Callable[[], None]) -> Figures:
    gigabytes = sum(map(len, blocks)) / 1e9
    cpu_seconds = get_cpu_seconds(mount)
    rate = gigabytes / measure_seconds(transfer)
    return {f"{name}_gb_per_s": rate, f"{name}_cpu_s_per_gb": (get_cpu_seconds(mount) - cpu_seconds) / gigabytes}


def measure_stream(_cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """One file in calls of 1 MiB, from open to close. The first open for reading drops its cached pages."""
    path = mount.create_dataset() / "stream"
    blocks = generate_blocks(1 << 20, int(2e9 * scale))

    def read_file() -> None:
        buffer = bytearray(len(blocks[0]))
        with path.open("rb", buffering=0) as file:
            for index, block in enumerate(blocks):
                if file.readinto(buffer) != len(block) or buffer != block:
                    raise RuntimeError(f"block {index} of {path} differs")

    figures = measure_transfer(mount, "write", blocks, lambda: write_blocks(path, blocks))
    return figures | measure_transfer(mount, "read", blocks, read_file)


def write_blocks(path: Path, blocks: list[bytes]) -> None:
    with path.open("wb", buffering=0) as file:
        file.writelines(blocks)


def verify_blocks(descriptor: int, blocks: list[bytes]) -> None:
    """Reads sequentially from offset 0, and waits for a writer at the end of the file."""
    offset, deadline = 0, time.monotonic() + FOLLOW_TIMEOUT_S
    for index, block in enumerate(blocks):
        received = os.pread(descriptor, len(block), offset)
        while len(received) < len(block) and time.monotonic() < deadline:
            time.sleep(0.001)
            received += os.pread(descriptor, len(block) - len(received), offset + len(received))
        if received != block:
            raise RuntimeError(f"block {index} at offset {offset} differs")
        offset += len(block)


def verify_file(path: Path, blocks: list[bytes]) -> None:
    with path.open("rb", buffering=0) as file:
        verify_blocks(file.fileno(), blocks)


def measure_write_patterns(cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """GB/s from open to close: by the size of the calls, into a staged file, from 8 threads and beside a follower."""
    dataset, staging_dataset = mount.create_dataset(), mount.create_dataset()
    cluster.run_command("stage", mount.get_store_path(staging_dataset))
    large_blocks = generate_blocks(4 << 20, int(4e9 * scale))
    medium_blocks = large_blocks[: len(large_blocks) // 4]
    patterns = {
        "4_kib": ([dataset / "4_kib"], generate_blocks(4 << 10, int(1e8 * scale))),
        "64_kib": ([dataset / "64_kib"], generate_blocks(64 << 10, int(1e9 * scale))),
        "1_mib": ([dataset / "1_mib"], generate_blocks(1 << 20, int(2e9 * scale))),
        "4_mib": ([dataset / "4_mib"], large_blocks),
        "staged": ([staging_dataset / "staged"], medium_blocks),
        "8_writers": ([dataset / f"writer_{index}" for index in range(8)], large_blocks[: len(large_blocks) // 8]),
    }
    figures = {}
    with ThreadPoolExecutor(8) as pool:
        for name, (paths, blocks) in patterns.items():
            seconds = measure_seconds(lambda: list(pool.map(write_blocks, paths, [blocks] * len(paths))))
            figures[name] = len(paths) * sum(map(len, blocks)) / 1e9 / seconds
            list(pool.map(verify_file, paths, [blocks] * len(paths)))

        gigabytes = sum(map(len, medium_blocks)) / 1e9
        with (dataset / "followed").open("wb", buffering=0) as file:
            follower = pool.submit(verify_file, dataset / "followed", medium_blocks)
            seconds = measure_seconds(lambda: file.writelines(medium_blocks)) + measure_seconds(follower.result)
            figures["followed"] = gigabytes / seconds
        with (dataset / "read_back").open("w+b", buffering=0) as reread_file:
            reread_file.writelines(medium_blocks)
            figures["read_back"] = gigabytes / measure_seconds(
                lambda: verify_blocks(reread_file.fileno(), medium_blocks)
            )
    return figures


def measure_hdf5(_cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """Direct chunk writes of detector frames into one growing dataset."""
    path = mount.create_dataset() / "scan.h5"
    shape = (2162, 2068)
    frames = generate_blocks(shape[0] * shape[1] * 2, int(2e9 * scale))

    def write_file() -> None:
        with h5py.File(path, "w") as file:
            data = file.create_dataset("data", (0, *shape), "uint16", maxshape=(None, *shape), chunks=(1, *shape))
            for index, frame in enumerate(frames):
                data.resize(index + 1, axis=0)
                data.id.write_direct_chunk((index, 0, 0), frame)

    figures = measure_transfer(mount, "write", frames, write_file)
    with h5py.File(path) as file:
        if any(file["data"].id.read_direct_chunk((index, 0, 0))[1] != frame for index, frame in enumerate(frames)):
            raise RuntimeError(f"a frame of {path} differs")
    return figures


def measure_small_reads(cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """The first pass over an HDF5 file of 320 MiB with chunks of 16 KiB. Each reader has a copy that is not cached."""
    dataset = mount.create_dataset()
    frames = numpy.random.default_rng().integers(1 << 16, size=(int(20480 * scale), 8192), dtype="uint16")
    with io.BytesIO() as image:
        with h5py.File(image, "w") as file:
            file.create_dataset("data", data=frames, chunks=(1, 8192))
        content = image.getvalue()

    def read_blocks(path: Path, block_bytes: int) -> bool:
        with path.open("rb", buffering=0) as file:
            offsets = range(0, len(content), block_bytes)
            return all(content.startswith(file.read(block_bytes), offset) for offset in offsets) and not file.read(1)

    def read_chunks(path: Path) -> bool:
        with h5py.File(path) as file:
            data = file["data"]
            batches = (slice(index, index + 64) for index in range(0, len(frames), 64))
            return all(numpy.array_equal(data[batch], frames[batch]) for batch in batches)

    def read_mapping(path: Path) -> bool:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            return len(mapping) == len(content) and content.startswith(mapping)

    readers: dict[str, Callable[[Path], bool]] = {
        "4_kib": lambda path: read_blocks(path, 4096),
        "1_mib": lambda path: read_blocks(path, 1 << 20),
        "hdf5": read_chunks,
        "mmap": read_mapping,
    }
    figures = {}
    for name, read_file in readers.items():
        cluster.put_bytes(mount.get_store_path(dataset / name), content)
        start_time = time.monotonic()
        if not read_file(dataset / name):
            raise RuntimeError(f"{dataset / name} differs")
        figures[f"{name}_gb_per_s"] = len(content) / 1e9 / (time.monotonic() - start_time)
    return figures


def measure_live_reads(cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """From a write of 1 MiB to a staged file until a second mount has read it."""
    path = mount.create_dataset() / "live"
    cluster.run_command("stage", mount.get_store_path(path.parent))
    latencies = []
    with open_mount(cluster) as other, path.open("wb", buffering=0) as writer:
        with other.get_path(mount.get_store_path(path)).open("rb", buffering=0) as reader:
            for block in generate_blocks(1 << 20, int(100 * scale) << 20):
                start_time, received = time.monotonic(), b""
                writer.write(block)
                while len(received) < len(block):
                    received += reader.read(len(block))
                latencies.append(time.monotonic() - start_time)
                if received != block:
                    raise RuntimeError(f"block {len(latencies)} of {path} differs")
    return {"median_ms": statistics.median(latencies) * 1000, "max_ms": max(latencies) * 1000}


def extract_files(dataset: Path, contents: dict[str, bytes]) -> float:
    """Returns the seconds of `tar x`, which closes the files in the order of `contents`."""
    with tempfile.NamedTemporaryFile() as archive_file:
        with tarfile.open(archive_file.name, "w") as archive:
            for name, content in contents.items():
                member = tarfile.TarInfo(name)
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))
        return measure_seconds(lambda: subprocess.run(["tar", "xf", archive_file.name], cwd=dataset, check=True))


def archive_files(cluster: LocalCluster, store_path: str, contents: dict[str, bytes]) -> float:
    """Returns the seconds of `tar c` on a new mount, which has nothing cached."""
    with open_mount(cluster) as mount, tempfile.NamedTemporaryFile() as archive_file:
        command = ["tar", "cf", archive_file.name, "-C", str(mount.get_path(store_path)), "."]
        seconds = measure_seconds(lambda: subprocess.run(command, check=True))
        with tarfile.open(archive_file.name) as archive:
            files = {member.name.removeprefix("./"): archive.extractfile(member) for member in archive}
            if {name: file.read() for name, file in files.items() if file} != contents:
                raise RuntimeError(f"the archive of {store_path} differs")
    return seconds


def measure_tar(cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """Extracts 5,000 files of up to 8 KiB in 50 directories, reads them one at a time, and archives them."""
    dataset = mount.create_dataset()
    contents = {f"d{index // 100}/f{index}": os.urandom(random.randint(1, 8192)) for index in range(int(5000 * scale))}

    def read_files() -> None:
        if any((dataset / name).read_bytes() != content for name, content in contents.items()):
            raise RuntimeError(f"a file in {dataset} differs")

    figures = {"extract_s": extract_files(dataset, contents), "read_s": measure_seconds(read_files)}
    return figures | {"archive_s": archive_files(cluster, mount.get_store_path(dataset), contents)}


def measure_archive(cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """`tar c` of 3,000 files of 1 to 16 KiB in 6 directories, which were closed in the order of their names or not."""
    names = [f"part_{index // 500}/frame_{index:05}.cbf" for index in range(int(3000 * scale))]
    figures = {}
    for order, ordered_names in (("sorted", names), ("shuffled", random.sample(names, len(names)))):
        dataset = mount.create_dataset()
        contents = {name: os.urandom(random.randrange(1024, 16384)) for name in ordered_names}
        figures[f"{order}_extract_files_per_s"] = len(names) / extract_files(dataset, contents)
        figures[f"{order}_files_per_s"] = len(names) / archive_files(cluster, mount.get_store_path(dataset), contents)
    return figures


def measure_overwrites(cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """7 MB of random overwrites in an open file of 300 MiB. The stored bytes exclude the file and all parity."""
    path = mount.create_dataset() / "overwritten"
    content = bytearray(os.urandom(int(300 * scale) << 20))

    def get_stored_bytes() -> int:
        time.sleep(STATUS_DELAY_S)
        status = cluster.get_status()
        return int(status["undrained_bytes"] + status["drained_bytes"])

    initial_bytes, latencies = get_stored_bytes(), []
    with path.open("wb", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())
        written_bytes = get_stored_bytes()
        for _ in range(int(1750 * scale)):
            offset, block = random.randrange(len(content) - 4096), os.urandom(4096)
            content[offset : offset + len(block)] = block
            latencies.append(measure_seconds(lambda: os.pwrite(file.fileno(), block, offset)))
    stored_mb = (get_stored_bytes() - written_bytes) / (written_bytes - initial_bytes) * len(content) / 1e6
    start_time = time.monotonic()
    if path.read_bytes() != content:
        raise RuntimeError(f"{path} differs")
    read_s = time.monotonic() - start_time
    return {"stored_mb": stored_mb, "write_s": sum(latencies), "longest_write_s": max(latencies), "read_s": read_s}


@contextlib.contextmanager
def open_descriptors(path: Path, count: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            stack.callback(os.close, os.open(path, os.O_RDONLY))
        yield


def measure_close_ms(dataset: Path) -> float:
    latencies = []
    for _ in range(50):
        path = dataset / str(time.monotonic_ns())
        with path.open("wb", buffering=0) as file:
            file.write(b"x")
            latencies.append(measure_seconds(file.close))
        if path.name not in os.listdir(dataset):
            raise RuntimeError(f"{path} is not published after its close")
    return statistics.median(latencies) * 1000


def measure_close(_cluster: LocalCluster, mount: Mount, scale: float) -> Figures:
    """The median close, by a process that has 8,000 other descriptors on the mount or elsewhere."""
    count = int(8000 * scale)
    resource.setrlimit(resource.RLIMIT_NOFILE, (count + 1000, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    dataset = mount.create_dataset()
    figures = {"alone_ms": measure_close_ms(dataset)}
    for name, path in (("mount_descriptors_ms", next(dataset.iterdir())), ("other_descriptors_ms", Path(os.devnull))):
        with open_descriptors(path, count):
            figures[name] = measure_close_ms(dataset)
    return figures


WORKLOADS = {
    "stream": measure_stream,
    "write-patterns": measure_write_patterns,
    "hdf5": measure_hdf5,
    "small-reads": measure_small_reads,
    "live-reads": measure_live_reads,
    "tar": measure_tar,
    "archive": measure_archive,
    "close": measure_close,
    "overwrites": measure_overwrites,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", metavar="WORKLOAD", help=f"default: all of {', '.join(WORKLOADS)}")
    parser.add_argument("--runs", type=int, default=3, help="runs of each workload (default: 3)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the bytes and files of each run")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.workloads) - WORKLOADS.keys():
        parser.error(f"unknown workloads: {', '.join(sorted(unknown_names))}")
    tempfile.tempdir = arguments.memory_directory
    for name in arguments.workloads or WORKLOADS:
        with open_site(int(12e9 * arguments.scale)) as cluster, open_mount(cluster) as mount:
            print_figures(name, [WORKLOADS[name](cluster, mount, arguments.scale) for _ in range(arguments.runs)])


if __name__ == "__main__":
    main()
