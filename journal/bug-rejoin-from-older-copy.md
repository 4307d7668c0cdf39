# A rejoin from an older copy resumed purges

Known from the developers' notes. It also makes acknowledged files that neither site has "not found".

**Cause.** A rejoin assumes that the two sites together have every event.

**Fix.** Purges stay suspended until `admin resume-purges`, and the confirmation names the risk. The answer "not found" remains: a copy that is newer than North's last event cannot be told from the whole site.

**Cost.** A switch after a rejoin needs `resume-purges` first.

**Tests.** `SiteRolesTest.RejoinDoesNotResumePurges`.
