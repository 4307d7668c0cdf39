# `restore` ignored quotas

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a key without admin rights restored 24 MiB into a proposal that was at its quota of 4 MiB.

**Cause:** deleted files do not count towards a quota, and a restore was not among the mutations that add a file.

**Fix:** in format 7 the quota of a proposal or beamline refuses a restore as it does a new file. Full tiers and the backlog do not, because a restore needs no space. An admin key is exempt, as in a closed proposal: it restores the sources of lost moves.

**Cost:** none measured. A refusal begins about a second after the quota is reached, and a restore copies no bytes, so one `restore -r` can still exceed it by far.

**Test:** `QuotaTest.OnlyAnAdminKeyRestoresAFileAtAQuota`.
