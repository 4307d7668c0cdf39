"""Analysis programs that reopen, replace and link their files, as shell scripts that run in an empty directory.

tests/interop/test_staging_workflows.py compares their results with a local disk, and measure_workflows.py times them.
"""

from __future__ import annotations

import os
import random
import shlex
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

TIMEOUT_S = 600
FIXED_UNIX_SECONDS = 1_700_000_000


@dataclass(frozen=True)
class Workflow:
    script: str  # $PYTHON is the interpreter, and $SOURCE the directory of create_source_tree().
    needs_conda: bool = False
    # Files that record their path, inode numbers or the time. The script prints their other contents instead.
    volatile_names: tuple[str, ...] = ()


def make_python_script(code: str) -> str:
    return f'"$PYTHON" -c {shlex.quote(code)}'


H5PY_APPEND = """
import h5py, numpy
for index in range(20):
    with h5py.File("sample.h5", "a") as file:
        file[f"scan{index}/counts"] = numpy.arange(100_000) * index
        file.attrs["scan_count"] = index + 1
with h5py.File("sample.h5") as file:
    print([int(scan["counts"][:].sum()) for scan in file.values()])
"""
TIFFFILE = """
import numpy, tifffile
stack = tifffile.memmap("stack.tif", shape=(20, 512, 512), dtype="uint16")
stack[:] = numpy.arange(512)
stack.flush()
del stack
for value in range(10):
    tifffile.imwrite("pages.tif", numpy.full((64, 64), value, "uint16"), append=True)
print(tifffile.imread("stack.tif").sum(), tifffile.imread("pages.tif", key=9).sum())
"""
NEXUSFORMAT = """
import numpy
from nexusformat import nexus
counts = nexus.NXfield(numpy.arange(1000), name="counts")
nexus.NXroot(nexus.NXentry(nexus.NXdata(counts))).save("scan.nxs")
root = nexus.nxload("scan.nxs", "rw")
for index in range(10):
    root[f"entry/note{index}"] = nexus.NXfield(f"note {index}")
entry = nexus.nxload("scan.nxs")["entry"]
print(entry.tree, entry["data/counts"].nxvalue.sum())
"""
ZARR = """
import numpy, xarray, zarr
def make_frames(first_index):
    pixels = numpy.arange(5 * 128 * 128, dtype="uint16").reshape(5, 128, 128) + first_index
    return xarray.Dataset({"pixels": (("frame", "y", "x"), pixels)})
make_frames(0).to_zarr("frames.zarr", encoding={"pixels": {"chunks": (2, 64, 64)}})
for index in range(1, 4):
    make_frames(index).to_zarr("frames.zarr", append_dim="frame")
make_frames(9).to_zarr("frames.zarr", region={"frame": slice(3, 8)})
zarr.open_group("frames.zarr", mode="a").attrs["energy_kev"] = 12.4
zarr.consolidate_metadata("frames.zarr")
frames = xarray.open_zarr("frames.zarr", chunks=None)
print(zarr.__version__[0], int(frames["pixels"].sum()), frames.attrs)
"""
JOBLIB = """
import joblib, numpy
def fill_row(rows, index):
    rows[index] = index
rows = numpy.memmap("rows.raw", "float64", "w+", shape=(16, 50_000))
joblib.Parallel(2, temp_folder=".")(joblib.delayed(fill_row)(rows, index) for index in range(16))
sums = joblib.Parallel(2, temp_folder=".")(joblib.delayed(numpy.sum)(numpy.ones(200_000)) for _ in range(4))
for _ in range(2):
    joblib.dump({"rows": numpy.array(rows)}, "model.joblib")
cached_sum = joblib.Memory("cache", verbose=0).cache(numpy.sum)
print(sums, [cached_sum(numpy.arange(index % 5)) for index in range(10)])
print(joblib.load("model.joblib", mmap_mode="r")["rows"].sum())
"""
# The signal arrives when a part of the file has been written.
RSYNC_RESUME = """
rsync -aP --bwlimit=4000 "$SOURCE/large.raw" . > /dev/null 2>&1 &
until [ -n "$(find . -name '.large.raw.*' -size +0)" ]; do sleep 0.01; done
kill -TERM $!
wait $! || true
until [ -e large.raw ]; do sleep 0.01; done
cmp -s "$SOURCE/large.raw" large.raw && exit 1
rsync -aHP "$SOURCE/" . > /dev/null
"""
GIT = """
git init -q -b main .; cp -r "$SOURCE/frames" .; git add .; git commit -qm first
git checkout -qb topic; echo topic >> frames/0/0.raw; git commit -qam second
git checkout -q main; git mv frames/1 frames/moved; git commit -qm third
git merge -q topic -m merge; git -c pack.threads=1 gc -q; git fsck --strict
git status --short; git log --format=%H
"""

WORKFLOWS = {
    "h5py_append": Workflow(make_python_script(H5PY_APPEND)),
    "tifffile": Workflow(make_python_script(TIFFFILE)),
    "nexusformat": Workflow(make_python_script(NEXUSFORMAT), needs_conda=True, volatile_names=("scan.nxs",)),
    "zarr2": Workflow(make_python_script(ZARR)),
    "zarr3": Workflow(make_python_script(ZARR), needs_conda=True),
    "joblib": Workflow(make_python_script(JOBLIB), volatile_names=("metadata.json",)),
    "rsync_resume": Workflow(RSYNC_RESUME),
    "tar": Workflow('for pass in 1 2; do tar -x -f "$SOURCE.tar"; done; stat -c "%h %a %Y" large.raw link.raw'),
    "cp": Workflow('for pass in 1 2; do cp -a "$SOURCE/." .; done; stat -c "%h %a %Y" large.raw link.raw'),
    "git": Workflow(GIT, volatile_names=("index",)),
    "append": Workflow("for index in $(seq 200); do echo $index >> job.out; done"),
}


def create_source_tree(parent_directory: Path) -> Path:
    """200 small files, one of 20 MB with a hard link, and a symbolic link. The tree's archive is beside it."""
    source, generator = parent_directory / "source", random.Random(1)
    for index in range(200):
        path = source / f"frames/{index // 50}/{index % 50}.raw"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(generator.randrange(20_000)))
    (source / "large.raw").write_bytes(generator.randbytes(20_000_000))
    os.link(source / "large.raw", source / "link.raw")
    (source / "frames/latest").symlink_to("../large.raw")
    subprocess.run(["tar", "-c", "-f", f"{source}.tar", "-C", source, "."], check=True)
    return source


def run_workflow(workflow: Workflow, directory: Path, source: Path, python: Path | None = None) -> bytes:
    """Return the standard output. `python` is the interpreter for a workflow that needs conda-forge's packages."""
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(source.parent),
        "PYTHON": str(python or sys.executable),
        "PYTHONHASHSEED": "0",
        "PYTHONWARNINGS": "ignore",
        "SOURCE": str(source),
    }
    for role in ("AUTHOR", "COMMITTER"):
        identity = {"NAME": "Scientist", "EMAIL": "scientist@example.org", "DATE": f"{FIXED_UNIX_SECONDS} +0000"}
        environment |= {f"GIT_{role}_{name}": value for name, value in identity.items()}
    return subprocess.check_output(["sh", "-ec", workflow.script], cwd=directory, env=environment, timeout=TIMEOUT_S)
