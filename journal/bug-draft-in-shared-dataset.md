# One proposal's key stopped the replication of its beamline

Found by an independent test of the servers' guards, by a model that wrote none of the code. A key for `/bl/p1` saved a draft with that path and a wrong checksum in the dataset `/bl`. It was recovered there, and held back every new proposal.

**Cause.** The grant covers the proposal's entry, which lies in the beamline's dataset.

**Fix.** Writing a file in a dataset above `dataset_depth` needs the write grant on that dataset. Refusing only directories would miss a grant whose path does not exist yet.

**Cost.** A key whose prefix is a single file in a beamline or proposal directory cannot write it.

**Tests.** `tests/regressions/test_draft_of_one_proposal_stops_replication_of_beamline.py`; `src/metadata/service/client_claims_test.cpp`.
