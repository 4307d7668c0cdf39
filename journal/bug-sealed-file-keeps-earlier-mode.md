# A sealed file got its name with an earlier, wider mode

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a job's open log was given mode 0600, and its mount was killed 15 s later. The log appeared with 0644, and another user read it.

**Cause:** a change of attributes only waited for the next save. That was safe while every recovered file kept only its owner's permissions, but a sealed draft keeps its name and mode.

**Fix:** once a file has been sealed, a change of its mode, owner or extended attributes saves the draft before it returns. A background save would leave a window after the call.

**Cost:** one commit for such a call. `cp`, `tar` and `rsync` set attributes before their only close, and pay nothing.

**Tests:** `test_sealed_file_keeps_earlier_mode`.
