# A dead primary raised no critical alert

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** with one Prometheus for both sites, the loss of every server of the primary raised only North's warning about its peer.

**Cause:** the rule for missing metrics used `absent()`, which is false while any site is scraped.

**Fix:** `PalderaSiteDown` fires for a site that had metrics within the last day and has none now. The rules cannot know the sites' names otherwise, so it ends after that day; `PalderaPeerUnreachable` continues.

**Test:** `test_dead_site_is_critical_while_its_peer_is_scraped`.
