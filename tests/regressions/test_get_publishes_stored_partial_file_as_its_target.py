"""`get -r` exits with 0 and a truncated file if the tree holds the `.paldera-*.partial` of an interrupted download.

An interrupted `get` leaves `.paldera-H.partial` beside its target. A `put -r` of that directory stores it, and a later
`put -r` adds the complete file. `get -r` of the tree then uses the name `.paldera-H.partial` for two downloads at once.
`--control` deletes the hidden files before the first `put -r`.
"""

import os
import signal
import subprocess

from client_scenarios import open_cluster
from local_cluster import wait_until
from verdict import IS_CONTROL, require_promise

FILE_BYTES = 96 << 20
ATTEMPT_COUNT = 5


def interrupt_download(cluster, directory):
    """Send SIGINT to a `get` once its partial file has data, and return whether a partial file is left."""
    process = cluster.start_command("get", "/mx1/p1/raw/frames.h5", f"{directory}/")
    while process.poll() is None and not any(path.stat().st_size for path in directory.glob(".paldera-*.partial")):
        pass
    process.send_signal(signal.SIGINT)
    process.wait(30)
    (directory / "frames.h5").unlink(missing_ok=True)
    return any(path.stat().st_size < FILE_BYTES // 2 for path in directory.glob(".paldera-*.partial"))


def test_get_publishes_stored_partial_file_as_its_target():
    with open_cluster() as (cluster, work_directory):
        content = os.urandom(FILE_BYTES)
        cluster.put_bytes("/mx1/p1/raw/frames.h5", content)
        analysis_directory = work_directory / "analysis"
        analysis_directory.mkdir()
        wait_until(lambda: interrupt_download(cluster, analysis_directory), "a download was interrupted", 60)
        if IS_CONTROL:
            for path in analysis_directory.glob(".paldera-*"):
                path.unlink()
        cluster.run_command("put", "-r", analysis_directory, "/mx1/p1/analysis", expected_status=None)
        cluster.run_command("get", "/mx1/p1/raw/frames.h5", f"{analysis_directory}/")
        cluster.run_command("put", "-r", analysis_directory, "/mx1/p1/analysis")
        assert cluster.get_bytes("/mx1/p1/analysis/frames.h5") == content

        wrong_sizes = []
        for attempt in range(ATTEMPT_COUNT):
            output_directory = work_directory / f"copy{attempt}"
            result = cluster.run_command("get", "-r", "/mx1/p1/analysis", output_directory, expected_status=None)
            target = output_directory / "frames.h5"
            size = target.stat().st_size if target.exists() else None
            print(f"attempt={attempt} status={result.returncode} size={size} stderr={result.stderr!r}")
            is_wrong = target.read_bytes() != content if target.exists() else result.returncode == 0
            if is_wrong:
                wrong_sizes.append((result.returncode, size))
            subprocess.run(["rm", "-rf", output_directory], check=True)
        require_promise(
            not wrong_sizes,
            f"frames.h5 has its {FILE_BYTES} stored bytes, or is absent after an error",
            f"{len(wrong_sizes)} of {ATTEMPT_COUNT} copies differ, with (exit status, size)={wrong_sizes}",
        )
