# The pages of an S3 listing mixed two targets of a link

Found by an independent test of the S3 gateway, by a model that wrote none of the code. After `latest` was pointed at another dataset, one listing had keys of both. After a rename of a link's target, keys were missing.

**Cause.** Each page resolved links in the present state.

**Fix.** The cursor holds a checksum of the target's path for the link that it lies below, and a mismatch is 409. Old gateways parse the two further pairs and ignore them. A link that the listing has not reached yet still shows its present target.

**Cost.** One more resolution for such a page.

**Tests.** `tests/regressions/test_listing_pages_resolve_links_anew.py`.
