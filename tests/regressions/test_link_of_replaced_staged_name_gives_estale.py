"""Without any fault, link() fails with ESTALE while another host keeps replacing the staged name.

With --control the other host replaces another name.
"""

import contextlib

from mount_scenarios import find_error_during_replacements
from verdict import IS_CONTROL, require_promise

# Linux itself fails link() with ENOENT, on any file system, if it finds a link count of 0 after the lookup. On a mount,
# it finds that if fs.protected_hardlinks fetches expired attributes. For a set-user-ID file it fetches none, so every
# error is the mount's.
FILE_MODE = 0o4644


def link_and_unlink(path):
    path.with_name("link").hardlink_to(path)
    path.with_name("link").unlink()


def test_link_of_replaced_staged_name_gives_estale():
    error = find_error_during_replacements(
        link_and_unlink, is_replaced=not IS_CONTROL, is_existing=True, file_mode=FILE_MODE
    )
    require_promise(error is None, "no error except EBUSY", repr(error))


def link_and_unlink_if_found(path):
    with contextlib.suppress(FileNotFoundError):
        link_and_unlink(path)


def test_link_of_replaced_ordinary_file_gives_estale():
    """The kernel fetches the attributes of such a file for its permission check."""
    error = find_error_during_replacements(link_and_unlink_if_found, is_replaced=not IS_CONTROL, is_existing=True)
    require_promise(error is None, "no error except EBUSY and ENOENT", repr(error))
