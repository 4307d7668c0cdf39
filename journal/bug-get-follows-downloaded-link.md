# `get -r PATH DIRECTORY/` wrote outside its target

Found by an independent test of access control, by a model that wrote none of the code. An earlier download had left a symbolic link under the name that the command appends.

**Cause.** The appended name was opened as a part of the user's own path.

**Fix.** It is opened below the user's directory, without following a link.

**Tests.** `tests/regressions/test_get_follows_downloaded_link_out_of_target.py`.
