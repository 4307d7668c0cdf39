# s3fs-fuse called a file in an unreplicated directory absent

**Found by:** an independent test of the gateway, by a model that wrote none of the code.

**Symptom:** at North, with a `--proxy-reads` key, the read gave `ENOENT`.

**Cause:** s3fs-fuse probes each directory of the path. `HEAD directory` was 404, and `HEAD directory/` was 503, because only files were proxied.

**Fix:** the gateway answers for `directory/` with the primary's entry.

**Test:** `tests/regressions/test_north_does_not_proxy_directory_marker.py`.
