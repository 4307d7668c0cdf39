# Copied attributes gave an object another file's checksum

Found by an independent test of the S3 gateway, by a model that wrote none of the code. After `shutil.copystat`, the aws cli refused an intact file.

**Cause.** The mount listed the gateway's checksum and upload id as ordinary attributes, and let them be set.

**Fix.** It neither lists nor sets them. Copies that were already made stay wrong until the attribute is removed.

**Tests.** `tests/regressions/test_copied_attributes_give_wrong_checksum.py`.
