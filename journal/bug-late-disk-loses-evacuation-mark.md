# A disk that appeared after its server's start lost its evacuation mark

Found by an independent test of the operator's tools, by a model that wrote none of them. The disk had been released for pulling, and received chunks again.

**Cause.** A device that has not been attached since the start is reported with the id 0, and the manager erased the marks of all ids that the report lacked.

**Fix.** The marks stay while the server reports a device without an id.

**Test.** `tests/regressions/test_late_disk_cancels_its_evacuation.py`.
