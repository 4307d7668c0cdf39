# North listed an invented object for a link that it could not follow

Known from reading the code. A link to a directory that North lacked, or whose target was unknown during a WAN cut, appeared as an object, and its keys were missing.

**Cause.** "Not replicated" and "primary unreachable" were treated like a dangling link.

**Fix.** Such a listing is 503. With a delimiter, a directory that the primary confirms is a common prefix.

**Cost.** One such link fails the recursive listings above it until its target arrives.

**Tests.** `tests/interop/test_s3_links.py`, which expected the invented object before.
