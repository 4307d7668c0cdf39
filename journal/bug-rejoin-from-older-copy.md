# A rejoin from an older copy resumed purges

Known from the developers' notes. It also makes acknowledged files that neither site has "not found".

**Cause.** A rejoin assumes that the two sites together have every event.

**Fix.** Purges stay suspended until `admin resume-purges`, and the confirmation names the risk. The answer "not found" remains: a copy that is newer than North's last event cannot be told from the whole site.

**Cost.** A switch after a rejoin needs `resume-purges` first.

**Tests.** `SiteRolesTest.RejoinDoesNotResumePurges`. `tests/regressions/test_rejoin_of_older_copy_denies_acknowledged_file.py` shows what remains, and is expected to fail.

**Left to try.** Keep the unknown names of interrupted datasets at exit status 4 after a rejoin, until an operator finishes them. Every ordinary rejoin would then need that step.
