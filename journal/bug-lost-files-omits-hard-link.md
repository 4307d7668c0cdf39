# `lost-files` named one path of a staged file with hard links

**Found by** an independent test of the operator's tools, by a model that wrote none of the code.

**How it showed.** Two unreadable paths of one staged file, and one line in the list.

**Cause.** `ListSegmentFiles` took the first of the node's paths.

**Fix.** It lists every path, and counts them towards the page's limit.

**Cost.** None.

**Tests.** `test_lost_files_omits_hard_link_of_staged_file.py`.
