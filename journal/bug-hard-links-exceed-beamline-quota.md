# Hard links exceeded a beamline's quota

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** A beamline above its quota of 1 MB accepted 20 hard links to a staged file of 2 MB. After `finish`, North had 42 MB.

**Cause.** The leader applied the site's refusals only to mutations that start a file. Hard links counted as new files only for proposals.

**Fix.** Both checks use `adds_file`. The state machine is unchanged: it has applied a link's refusal since format 3.

**Cost.** A full flash or capacity tier, or full state directories, refuse hard links too. A full backlog does not.

**Test.** `tests/regressions/test_hard_links_exceed_beamline_quota.py`, which fails without the fix.
