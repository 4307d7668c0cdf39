"""Writes and reads one file with the C example and with the C++ library, alternately, on a fresh local cluster.

It needs `make c-library`, and prints each rate's median and range.
"""

from __future__ import annotations

import argparse
import re
import subprocess
import tempfile
from pathlib import Path

from benchmark import Figures, open_site, prefault_memory, print_figures
from local_cluster import PALDERA, REPOSITORY, LocalCluster

FRAME_BYTES = 4 << 20


def compile_example(program: Path) -> None:
    library_directory = PALDERA.parent.parent / "lib"
    options = [f"-I{REPOSITORY}/src/capi", f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lpaldera"]
    subprocess.run(["gcc", "-O2", REPOSITORY / "examples/c_writer/c_writer.c", *options, "-o", program], check=True)


def measure_libraries(cluster: LocalCluster, program: Path, run_index: int, frame_count: int) -> Figures:
    file_bytes = frame_count * FRAME_BYTES
    prefault_memory(3 * file_bytes)
    command = [str(program), str(cluster.get_client_config()), f"/bench/p/c{run_index}", str(frame_count)]
    write_rate, read_rate = re.findall(r"([\d.]+) GB/s", subprocess.check_output(command, text=True))
    prefault_memory(3 * file_bytes)
    report = cluster.run_json_command("bench", "file", f"/bench/p/cpp{run_index}/file", "--file-size", file_bytes)
    return {
        "c_write_gb_per_s": float(write_rate),
        "cpp_write_gb_per_s": report["write"]["gb_per_s"],
        "c_read_gb_per_s": float(read_rate),
        "cpp_read_gb_per_s": report["read"]["gb_per_s"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="runs of each library (default: 3)")
    parser.add_argument("--frames", type=int, default=700, help="frames of 4 MiB in each file (default: 700)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        program = Path(directory) / "c_writer"
        compile_example(program)
        tempfile.tempdir = arguments.memory_directory
        with open_site(0) as cluster:
            runs = [measure_libraries(cluster, program, index, arguments.frames) for index in range(arguments.runs)]
    print_figures("library", runs)


if __name__ == "__main__":
    main()
