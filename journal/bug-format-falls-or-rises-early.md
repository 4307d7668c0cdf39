# The site's format could fall, and could rise while old servers ran

**Found by** an independent test of the operator's tools, by a model that wrote none of them.

**How it showed.** `admin server add` accepted a 0.1.0 server at a site of format 2. The site fell back to format 1, and the new server led shards and answered "does not exist" for acknowledged staged files while health was `ok`. In the other direction, four servers that had been upgraded as a trial and returned to 0.1.0 still counted as format 2. The later rolling upgrade raised the format while they ran, and they aborted together.

**Cause.** The format was the minimum of one field per server, which each new program set at its own start and which 0.1.0 neither set nor cleared. The field said what had once run, not what runs.

**Fix.** Format 3 has a gate. A starting server no longer changes its entry, and a new entry inherits the site's format. Heartbeats carry the program's format, and the manager raises all entries in one swap when every server's current process supports it and is not silent. From that swap the map's record has version 2, which both released programs reject before they open a replica. The manager refuses the heartbeats of an older program that started during the swap. A shard's leader uses the higher of its map's format and the shard's.

A new top-level field of the map would have been simpler to read, but released managers drop it from partial maps, and released clients and peers compute the format from the entries.

**Cost.** There is no return from format 3, and fixes behind the gate start only after the last server's restart. A server that is down holds the format back until it returns or is removed. A site that has not reached format 3 still cannot exclude a 0.1.0 server, because the released programs would reject any record that does so.

**Tests.** `src/manager/format_gate_test.cpp`, `test_old_version_server_added_to_site_hides_files.py`, `test_upgrade_after_return_to_old_version_aborts_servers.py` and `test_stored_formats.py`.
