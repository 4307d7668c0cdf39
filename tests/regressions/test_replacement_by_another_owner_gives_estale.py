"""A rename() in a sticky directory fails with ESTALE while files of changing owners keep replacing its target.

With --control the other host replaces another name.
"""

import functools
import os

from mount_scenarios import find_error_during_replacements, replace_in_sticky_directory
from verdict import IS_CONTROL, intermittent_known_issue, require_promise


@intermittent_known_issue
def test_replacement_by_another_owner_gives_estale():
    error = find_error_during_replacements(replace_in_sticky_directory, is_replaced=not IS_CONTROL, changes_owner=True)
    require_promise(error is None, "no error except EBUSY", repr(error))


def test_replacement_in_own_sticky_directory_gives_estale():
    replace_file = functools.partial(replace_in_sticky_directory, directory_owner_id=os.getuid())
    error = find_error_during_replacements(replace_file, is_replaced=not IS_CONTROL, changes_owner=True)
    require_promise(error is None, "no error except EBUSY", repr(error))
