# The check of a beamline's depth delayed a dataset's start on full links

Found by `BacklogTest.DatasetsShareFullLinksEquallyWhateverTheirFileSizes`, before any release had the check: one of three datasets got 0.23 of the links.

**Cause.** While the cached map of the primary lacked the beamline, each attempt began with one more call across the WAN, which waited behind the other datasets' data. Over six seeds the dataset of small files got 0.23 to 0.36 with the call, and 0.29 to 0.36 without it. The random pauses between transfers were suspected too; halving their spread changed nothing.

**Fix.** The call overlaps the first fetch of events. Nothing is copied or published before it has succeeded. All shares of those seeds are then between 0.26 and 0.42.

**Tests.** That test, unchanged.
