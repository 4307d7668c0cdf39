"""`get -r PATH DIRECTORY/` follows a symbolic link that an earlier `get -r` stored below DIRECTORY."""

import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise


def test_get_follows_downloaded_link_out_of_target():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as root:
        outside_directory, output_directory = Path(root, "outside"), Path(root, "output")
        outside_directory.mkdir()
        (outside_directory / "notes").write_bytes(b"local")
        cluster.run_command("mkdir", "-p", "/bl/p1/scan1")
        with open_mount(cluster) as mount:
            mount.get_path("/bl/p1/scan1/raw").symlink_to(outside_directory)
        cluster.run_command("get", "-r", "/bl/p1/scan1", output_directory)
        cluster.run_command("rm", "/bl/p1/scan1/raw")
        cluster.put_bytes("/bl/p1/scan1/raw/notes", b"from the store")
        arguments = ["/bl/p1/scan1", output_directory] if IS_CONTROL else ["/bl/p1/scan1/raw", f"{output_directory}/"]
        download = cluster.run_command("get", "-r", *arguments, expected_status=None)
        content = (outside_directory / "notes").read_bytes()
        require_promise(
            content == b"local",
            "the file outside the target directory keeps b'local'",
            f"{content}; exit status {download.returncode}",
        )
