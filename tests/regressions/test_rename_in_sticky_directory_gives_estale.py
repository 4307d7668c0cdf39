"""Without any fault, rename() in a sticky directory fails with ESTALE while another host keeps replacing the target.

All files have one owner. With --control the other host replaces another name.
"""

from mount_scenarios import find_error_during_replacements, replace_in_sticky_directory
from verdict import IS_CONTROL, require_promise


def test_rename_in_sticky_directory_gives_estale():
    error = find_error_during_replacements(replace_in_sticky_directory, is_replaced=not IS_CONTROL, is_existing=True)
    require_promise(error is None, "no error except EBUSY", repr(error))
