# A long listing cached names that had been deleted long before

Seen in an intermittent failure of the mount's tests.

**Cause.** A listing is a snapshot, but the kernel cached each name for 1 s from its delivery.

**Fix.** The second counts from the start of the listing. After it, entries are returned without attributes.

**Cost.** `ls -l` of a directory that takes more than a second needs a lookup for each further entry.

**Test.** `test_rest_of_an_old_listing_does_not_cache_a_deleted_name`.
