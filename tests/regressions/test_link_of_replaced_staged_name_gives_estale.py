"""Without any fault, link() fails with ESTALE while another host keeps replacing the staged name.

With --control the other host replaces another name.
"""

from mount_scenarios import find_error_during_replacements
from verdict import IS_CONTROL, require_promise


def link_and_unlink(path):
    path.with_name("link").hardlink_to(path)
    path.with_name("link").unlink()


def test_link_of_replaced_staged_name_gives_estale():
    error = find_error_during_replacements(link_and_unlink, is_replaced=not IS_CONTROL, is_existing=True)
    require_promise(error is None, "no error except EBUSY", repr(error))
