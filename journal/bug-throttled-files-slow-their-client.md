# Throttled files slowed the other files of their client

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** beside four throttled `dd`, a staged file of 24 MiB took 33 to 37 s on the same mount and under 1 s on another.

**Cause:** all files of a client wait in one queue for the memory of encoded rows, which throttled rows hold until they are admitted.

**Fix:** while several admission classes (beamline, and staged or not) use that memory, each also has a reserve of up to four rows, and takes whichever is free first. Equal shares were rejected, because throttled rows would keep their former share until they are admitted; a reserve inside the budget would shorten the pipeline of a single class.

**Cost:** the reserves are outside `memory_budget`.

**Not fixed:** a writer that must evict another class's dirty row waits with that class. That needs half of the budget in partial rows.

**Tests:** `AdmissionTest.ThrottledFilesDoNotSlowAStagedFileOfTheirClient`.
