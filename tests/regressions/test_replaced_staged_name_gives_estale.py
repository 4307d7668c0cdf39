"""Without any fault, an open for writing fails with ESTALE while another host keeps replacing the staged name.

With --control the other host replaces another name.
"""

from mount_scenarios import find_error_during_replacements
from verdict import IS_CONTROL, require_promise


def append_line(path):
    with open(path, "ab") as file:
        file.write(b"line")


def test_replaced_staged_name_gives_estale():
    error = find_error_during_replacements(append_line, is_replaced=not IS_CONTROL)
    require_promise(error is None, "no error except EBUSY", repr(error))
