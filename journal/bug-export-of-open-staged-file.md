# The export omitted synced bytes of an open staged file, and widened private directories

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** at a fenced site, `admin export-unreplicated` saved the last closed version of a staged file that was open for appending, and exited with 0. It also made a 0700 directory with mode 0755.

**Cause:** the command checked only `open_file_count`, which does not count staged write leases. It made directories implicitly, as the parents of files.

**Fix:** each open staged file is reported, with exit status 1. The ancestors of each exported file are looked up and made with their stored modes. One whose lookup fails gets mode 0700.

**Cost:** one lookup for each exported directory. A deleted file gets the mode of the directory that now has its parent's path.

**Tests:** `tests/regressions/test_export_omits_synced_bytes_of_open_staged_file.py`.
