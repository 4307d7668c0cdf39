# A reload formatted a blank block device that nobody had named

**Found by:** the developers, who are models, from reading the code.

**Symptom:** any reload formatted a blank block device that was new in `site.toml`, although its name may have passed to another drive.

**Cause:** `reconfigure_devices` gave every new path the permission that only the path of the request should have.

**Fix:** only the path in the request is formatted, and `admin device add` passes its path. Any other is listed as failed until a command names it. Refusing the whole reload would have made it impossible to add two devices.

**Cost:** the `device add` of an earlier version reports a new block device as failed; `device replace` then formats it.

**Tests:** `DeviceSetTest.FormatsAddedBlockDeviceOnlyOnRequest`, `test_new_block_device_is_formatted_only_by_the_command_that_names_it`.
