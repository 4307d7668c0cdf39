# An abort and a completion of one upload both succeeded

An independent test of the S3 gateway, by a model that wrote none of the code, left this as a lead. The abort answered 204 although the object had been published.

**Cause.** Discarding a draft that a completion had consumed counted as success.

**Fix.** After it has discarded the parts, the abort looks the object up, and answers `NoSuchUpload` if the object names this upload. It cannot see an object that its key may not look up, or that was deleted meanwhile.

**Cost.** One lookup for each abort.

**Tests.** `tests/interop/test_s3_request_fields.py`. The race was not run on the old program.
