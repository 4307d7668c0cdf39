# `paldera_open_file_by_id` at North said "not found" for an unreplicated file

Found by an independent test of the clients, by a model that wrote none of the code.

**Cause.** Only the S3 gateway compared the id with the events that the site had.

**Fix.** `SiteClient::open_file_by_id` does that for every caller but servers.

**Cost.** Two more calls for a missing id.

**Tests.** `tests/regressions/test_library_open_by_id_at_north_says_not_found.py`.
