"""Times analysis programs in a staging dataset of a fresh local cluster, beside a local disk.

Prints each figure's median and range, and checks that both print the same. The cluster's devices are in memory.
"""

from __future__ import annotations

import argparse
import tempfile
import time
from pathlib import Path

from benchmark import Figures, open_site, print_figures
from local_cluster import REPOSITORY, LocalCluster
from local_mount import Mount, open_mount
from workflows import WORKFLOWS, Workflow, create_source_tree, run_workflow

# tests/interop installs it.
CONDA_PYTHON = REPOSITORY / "build/analysis-clients/bin/python"


def measure_workflow(cluster: LocalCluster, mount: Mount, workflow: Workflow, source: Path) -> Figures:
    dataset = mount.create_dataset()
    cluster.run_command("stage", mount.get_store_path(dataset))
    seconds, outputs = [], []
    for directory in (Path(tempfile.mkdtemp(dir=source.parent)), dataset):
        start_time = time.monotonic()
        outputs.append(run_workflow(workflow, directory, source, CONDA_PYTHON if workflow.needs_conda else None))
        seconds.append(time.monotonic() - start_time)
    if outputs[0] != outputs[1]:
        raise RuntimeError(f"the output in {dataset} is {outputs[1]!r}; expected {outputs[0]!r}")
    return {"local_s": seconds[0], "mount_s": seconds[1], "ratio": seconds[1] / seconds[0]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workflows", nargs="*", metavar="WORKFLOW", help=f"default: all of {', '.join(WORKFLOWS)}")
    parser.add_argument("--runs", type=int, default=3, help="runs of each workflow (default: 3)")
    parser.add_argument("--memory-directory", default="/dev/shm", help="on tmpfs (default: /dev/shm)")
    parser.add_argument("--disk-directory", default="/var/tmp", help="on the local disk (default: /var/tmp)")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.workflows) - WORKFLOWS.keys():
        parser.error(f"unknown workflows: {', '.join(sorted(unknown_names))}")
    tempfile.tempdir = arguments.memory_directory
    with tempfile.TemporaryDirectory(dir=arguments.disk_directory) as directory:
        source = create_source_tree(Path(directory))
        with open_site(1 << 30) as cluster, open_mount(cluster) as mount:
            for name in arguments.workflows or WORKFLOWS:
                if WORKFLOWS[name].needs_conda and not CONDA_PYTHON.exists():
                    print(f"{name} is skipped: {CONDA_PYTHON} does not exist; tests/interop installs it")
                    continue
                runs = [measure_workflow(cluster, mount, WORKFLOWS[name], source) for _ in range(arguments.runs)]
                print_figures(name, runs)


if __name__ == "__main__":
    main()
