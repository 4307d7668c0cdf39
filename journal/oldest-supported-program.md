# The oldest supported program is 0.6.0

**Problem.** Servers accepted every released program. CI built only 0.1.0, so the upgrade that sites really run, from the previous release, had no test. Support for 0.1.0 also needed a handshake without the TLS channel binding, which a relay can forward. About 205 comparisons in 80 files depended on the format, 84 of them outside the state machine.

**Two kinds of gate.** A gate compares the site's format, but stands for one of two facts:

| Fact | Example | Needed without old programs |
|---|---|---|
| A server's program may lack a method or a field | The client walked all datasets instead of calling `GetPendingEvents` | No |
| The state machine ignores or refuses a command in that format | Expected entries below format 3, staging below format 2 | Yes, while a site has that format |

**Options.**

1. Package 0.6.0 as a migration program, and delete all gates. The new program alone could then not open old data, and an old site with a dead server could not be migrated at all.
2. Raise a site to format 6 without waiting for every server, and delete the gates outside the state machine. The change is irreversible, so one server that is upgraded by mistake at a site of 0.5.0 and becomes its manager would lock out all others. The site would also have to refuse requests until the change, and a peer site could still have an old format. Not built.
3. Refuse old programs in the handshake, and delete only the gates of the first kind.

**Choice: 3.** It deletes the unbound handshake, the client's second implementation of remote safety, the unspread home servers and the fallbacks for missing methods. Most gates outside the state machine turned out to be of the second kind, and stay. They run only while a site with old data has a server down, which `test_stored_formats_with_server_down.py` covers for each format.

The server checks the client's format before its signature, because it cannot verify the signature of 0.1.0, and the operator needs the upgrade step instead of "wrong key". A client can recognize only a server of 0.1.0, by its nonce: later greetings have no format.

**Tests.** `test_rolling_upgrade.py` upgrades both sites from 0.6.0 under load, in both orders. Six regression tests needed data that 0.1.0 had written, not that program. They now open archives of the states that their former set-up steps produced (`tests/fixtures/format-1-*.tar.xz`), so CI builds one old release. Four tests of 0.1.0 clients were replaced by the handshake's unit tests.
