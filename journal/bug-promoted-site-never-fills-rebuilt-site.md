# A promoted former primary does not fill a site that is rebuilt with the same name and addresses

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** the primary is lost before the survivor's `site.toml` was updated after a rejoin. After the promotion, `admin restart` with `role = "primary"` exits with 0, the role stays `promoted`, and nothing replicates.

**Cause:** `apply_configured_role` ignores a configuration that has the outdated role and the same `[peer]`, because it equals the one from before the handover.

**Status:** open. Accepting that file would end the promoted role at any restart of a server. A fix needs another signal, such as an operator's command. The manual has the remedy: reload with `role = "replica"` first.

**Test:** `test_promoted_site_never_fills_rebuilt_site` in `tests/regressions/test_filling_new_site_after_failback.py`, an expected failure. Its control runs the remedy.
