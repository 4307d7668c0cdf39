# `key reissue` of an expired key succeeded

Known from a model's review. The command exited with 0 and printed a secret key that no server accepts.

**Cause.** The new key gets the expiry of the old one, and the command checked only for a revocation. It granted no access.

**Fix.** The command exits with 1 and names the expiry. It uses the clock of its own host, as `--expires-in` does.

**Test.** `test_key_reissue_refuses_expired_key` in `tests/cluster/test_cli_commands.py`.
