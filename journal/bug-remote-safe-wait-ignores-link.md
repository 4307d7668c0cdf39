# The S3 wait called a link remote-safe whose target was not

Found by an independent test of the S3 gateway, by a model that wrote none of the code. HEAD said `PENDING` for the same key.

**Cause.** The wait used the literal path.

**Fix.** It also waits for each link on the way and for the target. The command line, for which a link is an entry of its own, opts out. Links inside a directory [were added later](bug-directory-wait-ignores-link-targets.md).

**Cost.** A resolution of the path for each wait.

**Tests.** `tests/regressions/test_remote_safe_wait_ignores_link_target.py`.
