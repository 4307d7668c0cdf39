"""After a failed fdatasync, repeating `get` exits with 0 and leaves a file whose bytes are not on the local disk.

The local file system is ext4 on a thin-provisioned device (a loop device whose backing tmpfs is full), so writeback
fails. The first `get` reports that and keeps its partial file. Space is freed and `get` is repeated: it verifies the
partial file from the page cache, whose pages are now clean, and the second fdatasync has nothing to write.
The file is compared after a remount. `--control` deletes the partial file before the second `get`. It needs root.
"""

import contextlib
import os
import subprocess

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

FILE_BYTES = 40 << 20
IMAGE_BYTES = 128 << 20


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, timeout=60)


@contextlib.contextmanager
def mount_file_system(source, directory, *options):
    directory.mkdir(exist_ok=True)
    run_program("mount", *options, source, directory)
    try:
        yield directory
    finally:
        run_program("umount", "--lazy", directory)


def test_get_resumes_partial_file_whose_sync_failed():
    with open_cluster("--sites=1") as (cluster, work_directory):
        content = os.urandom(FILE_BYTES)
        cluster.put_bytes("/mx1/p1/scan1/frames.h5", content)
        with mount_file_system("none", work_directory / "pool", "-t", "tmpfs", "-o", "size=160m") as pool:
            image, disk = pool / "disk.img", work_directory / "disk"
            image.write_bytes(bytes(IMAGE_BYTES))
            run_program("mkfs.ext4", "-q", "-b4096", "-Enodiscard,assume_storage_prezeroed=1", image)
            with mount_file_system(image, disk, "-o", "loop"):
                run_program("fstrim", disk)  # Only the free blocks become holes in the image.
                usage = os.statvfs(pool)
                (pool / "filler").write_bytes(bytes(usage.f_bavail * usage.f_frsize - FILE_BYTES // 4))
                arguments = ["get", "/mx1/p1/scan1/frames.h5", disk / "frames.h5", "--json"]
                first_result = cluster.run_command(*arguments, expected_status=None)
                print(first_result.stderr.decode(), end="")
                assert first_result.returncode == 1, "the first get did not fail"
                (pool / "filler").unlink()
                if IS_CONTROL:
                    for path in disk.glob(".paldera-*"):
                        path.unlink()
                second_result = cluster.run_command(*arguments, expected_status=None)
                print(second_result.stdout.decode(), second_result.stderr.decode(), sep="", end="")
            with mount_file_system(image, disk, "-o", "loop"):
                local_content = (disk / "frames.h5").read_bytes() if (disk / "frames.h5").exists() else None
        if local_content is None:
            require_promise(
                second_result.returncode != 0,
                "the file, or an error",
                f"exit status {second_result.returncode}, no file",
            )
            return
        offsets = range(0, FILE_BYTES, 4096)
        wrong_count = sum(
            local_content[offset : offset + 4096] != content[offset : offset + 4096] for offset in offsets
        )
        require_promise(
            local_content == content,
            "the local file has the stored bytes",
            (
                f"exit status {second_result.returncode}, and {wrong_count} of {len(offsets)} blocks differ after a"
                " remount"
            ),
        )
