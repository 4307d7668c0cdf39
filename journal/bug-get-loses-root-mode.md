# `get -r` dropped the top directory's mode and the sticky bit

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. A private tree became readable by all.

**Cause.** The walk does not visit its root, and the mask removed the sticky bit.

**Fix.** The root gets its mode before the first file and its time after the last, unless it existed with other permissions for group or others. The first version cleared the set-group-ID and sticky bits of an existing directory, which an independent test found: a local set-group-ID bit now stays, and the sticky bit is compared too.

**Tests.** `tests/regressions/test_get_loses_mode_of_top_directory_and_sticky_bit.py`.
