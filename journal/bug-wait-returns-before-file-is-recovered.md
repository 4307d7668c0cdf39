# A wait may return before a failed close's file is recovered

**Found by:** a failure of a test that read such a file at North just after `wait --remote-safe`.

**Symptom:** North did not have the file under `.recovered/`.

**Cause:** not found. The failed close seals the draft, the wait settles sealed drafts, the command that ends the seal also adds the event that ends the dataset's seal of names, and the acknowledgement of that adds the recovered file as one that running waits must await.

**Not reproduced.** Nothing was changed, and the test keeps its mark.

| Attempt | Failures |
|---|---|
| The regression test | 0 of 8 |
| A wait of the C library, 0 to 38 ms after the close | 0 of 80 |
| `paldera wait`, with the mount paused 0 to 7 ms after the close | 0 of 60; 22 returned during the pause |
| The simulator, with the wait at each millisecond of the recovery, and the finish replicated or not | 0 of 120 |

**Tests:** `RecoveryWaitTest.CoversTheFileAtEveryStepOfItsRecovery` and `test_wait_returns_before_file_is_recovered`.
