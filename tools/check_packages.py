"""Unpacks the packages of build/package/ outside the checkout, and runs the main job and the example with them."""

from __future__ import annotations

import os
import sys
import tempfile
import zipfile
from pathlib import Path

from local_cluster import LocalCluster
from package import OUTPUT_DIRECTORY, compile_c_program, run_tool

COMPLETION_SCRIPT = 'source "$1"; COMP_WORDS=("$2" admin fs); COMP_CWORD=2; _paldera_complete_word "$2" fs admin'


def require_text(expected: str, actual: str) -> None:
    if expected not in actual:
        raise RuntimeError(f"expected {expected!r} in {actual!r}")


def build_example(prefix: Path, build_directory: Path) -> Path:
    source_directory = prefix / "share/doc/libpaldera-dev/examples/detector_writer"
    options = ["-GNinja", "-DCMAKE_CXX_COMPILER=clang++-19", f"-DCMAKE_PREFIX_PATH={prefix}"]
    run_tool("cmake", "-S", source_directory, "-B", build_directory, *options)
    run_tool("cmake", "--build", build_directory)
    return build_directory / "detector_writer"


def check_installation(prefix: Path, example: Path, c_example: Path, cluster_directory: Path) -> None:
    program = prefix / "bin/paldera"
    require_text(".SS admin fsck", run_tool("zcat", prefix / "share/man/man1/paldera.1.gz"))
    completion = prefix / "share/bash-completion/completions/paldera"
    require_text("fsck", run_tool("bash", "-c", f'{COMPLETION_SCRIPT}; echo "$COMPREPLY"', "-", completion, program))
    with LocalCluster(cluster_directory) as cluster:
        config = cluster.get_client_config()
        run_tool(program, "cluster", "up", cluster_directory)
        run_tool(program, "--config", config, "bench", "beamtime", "--rate", "20MB/s", "--duration", "5s")
        run_tool(example, config, "/example/p1/scan")
        require_text("100 files", run_tool(program, "--config", config, "verify", "/example/p1/scan"))
        require_text("read 3 frames", run_tool(c_example, config, "/example/p1/c", 3, "--remote-safe"))
        print(f"{program}: {run_tool(program, '--config', config, 'admin', 'fsck').splitlines()[-1]}")


def check_packages() -> None:
    with tempfile.TemporaryDirectory(prefix="paldera-packages-") as directory:
        root = Path(directory)
        os.chdir(root)
        for package in OUTPUT_DIRECTORY.glob("*.deb"):
            run_tool("dpkg-deb", "--extract", package, root / "debian")
        run_tool("tar", "--extract", "--file", *OUTPUT_DIRECTORY.glob("*.tar.gz"))
        with zipfile.ZipFile(next(OUTPUT_DIRECTORY.glob("*.whl"))) as wheel:
            wheel.extractall(root)
        require_text(directory, run_tool(sys.executable, "-c", "import paldera; print(paldera.__file__)"))
        example = build_example(root / "debian/usr", root / "example")
        c_source = root / "debian/usr/share/doc/libpaldera-c/examples/c_writer/c_writer.c"
        c_example = compile_c_program(c_source, root / "debian/usr", root / "c_writer")
        for index, prefix in enumerate([root / "debian/usr", next(root.glob("paldera-*/bin")).parent]):
            check_installation(prefix, example, c_example, root / f"cluster-{index}")


if __name__ == "__main__":
    check_packages()
