# Hundreds of followers that replayed a dataset never got their events

**Found by:** an independent test of the gateway, by a model that wrote none of the code. Release 0.6.0 has it too.

**Symptom:** 600 Python followers of one key replayed 3,000 events. After 430,000 of 1,800,600 events, none got another.

**Cause:** a key reads 20 pages of past events a second, and a feed sent no heartbeat while it waited for its turn. After 20 s a follower reconnected at the end of the queue. Its abandoned feed kept its position and was charged a page, so the queue only grew.

**Fix:** a waiting feed sends its heartbeats, and a failed one removes it from the queue. Any other request that has waited is dropped if its client has disconnected.

**Test:** `tests/regressions/test_queued_feed_sends_no_heartbeat.py`.
