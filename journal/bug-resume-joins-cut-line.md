# `follow --resume` appended an event to a cut line

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. The log lost that event.

**Cause.** Nothing ended the line.

**Fix.** The follower appends the missing newline to the file that it resumes from.

**Tests.** `tests/regressions/test_follow_resume_joins_event_to_cut_line.py`.
