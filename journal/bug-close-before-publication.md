# A successful close could precede a name conflict

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a program closed a file of which it still had a mapping, and `close` returned 0. Another host had closed the same name, so the publication after `munmap` failed, and no call returned an error. The same followed whenever the search for other holders could not decide.

**Cause:** a close that may not be the last saved only a draft. The last reference then ends in a RELEASE, whose result the kernel discards.

**Fix:** in format 4, a writer's close that saves a draft makes the checks of a publication and reserves the name in the same commit. The reservation belongs to the directory's id, so it survives a rename of the directory, and it ends with the draft. A rename of the open file moves it, and an unlink ends it. Before format 4 the close only looks the name up.

The first version reserved at every such close. A child drops its inherited descriptors when it starts, so running any program reserved the names of all open files.

**Remains:** `munmap` cannot report an error. If the site cannot publish then, because of an outage, `finish --aborted` or a role switch, the draft goes to `.recovered/`. The removal of the directory was [another bug](bug-removed-directory-ends-reservation.md).

**Cost:** one more key lookup for each new name. After a mount is killed, its reserved names are refused for up to 65 s.

**Tests:** `tests/regressions/test_close_beside_mapping_hides_name_conflict.py`, `NameReservationTest` and `test_other_host_cannot_take_a_name_after_a_close_that_is_not_the_last`. No test covers the lookup before format 4.
