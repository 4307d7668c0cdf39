# The browser test of stalls raced with the history's samples

**Found by** one failure of `test_too_few_servers_are_red_and_the_stalls_stay_visible_under_the_next_manager` in three runs of the suite at a load average above 100.

**How it showed.** Under the next manager, one of three beamlines had no stall above 2 s.

**Cause**, by calculation and not reproduced. The test waited until the longest ongoing stall exceeded 12 s. The last sample can be 10 s old and hold a report that was 2 s old, so a beamline whose stall began slightly later can have 2 s or less in the history that the next manager gets. The product's figures were right.

**Fix.** The test waits until every beamline's stall exceeds 15 s. Its assertions are unchanged.
