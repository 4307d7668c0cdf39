"""Local copies stay readable by other users although the stored modes exclude them.

--control leaves every stored entry public.
"""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DIRECTORY_MODE, FILE_MODE = (0o755, 0o644) if IS_CONTROL else (0o700, 0o600)


@contextlib.contextmanager
def open_scenario():
    os.umask(0o022)
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        yield cluster, mount, Path(tempfile.mkdtemp())


def require_modes(directory, expected_modes):
    modes = {name: stat.S_IMODE((directory / name).stat().st_mode) for name in expected_modes}
    require_promise(modes == expected_modes, expected_modes, modes)


def test_follow_mirrors_private_directories_as_public():
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        (dataset / "created").mkdir(DIRECTORY_MODE)
        (dataset / "changed").mkdir()
        (dataset / "read-only").mkdir(0o555)
        for name in ("created", "changed", "read-only"):
            (dataset / name / "table").write_bytes(b"table")
        for directory in (dataset / "changed", dataset, dataset.parent):
            directory.chmod(DIRECTORY_MODE)
        expected_modes = {"created": DIRECTORY_MODE, "changed": DIRECTORY_MODE, "read-only": 0o755}
        (output / "existing").mkdir()
        for source, name in ((dataset, "new"), (dataset, "existing"), (dataset.parent, "proposal")):
            cluster.run_command("finish", mount.get_store_path(source))
            for _ in range(2):
                cluster.run_command("follow", mount.get_store_path(source), "--output-directory", output / name)
        require_modes(output / "new", expected_modes | {".": DIRECTORY_MODE})
        require_modes(output / "existing", expected_modes | {".": 0o755})
        require_modes(output / "proposal/scan", expected_modes | {".": DIRECTORY_MODE, "..": DIRECTORY_MODE})


def test_repeated_get_ignores_changed_mode():
    with open_scenario() as (cluster, mount, output):
        dataset = mount.create_dataset()
        (dataset / "table").write_bytes(b"table")
        cluster.run_command("get", "-r", mount.get_store_path(dataset), output / "copy")
        (dataset / "table").chmod(FILE_MODE)
        os.utime(dataset / "table", (1000, 1000))
        cluster.run_command("get", "-r", mount.get_store_path(dataset), output / "copy")
        require_modes(output / "copy", {"table": FILE_MODE})
        assert (output / "copy/table").stat().st_mtime == 1000
