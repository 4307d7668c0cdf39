# An NFS server published partial files

**Found by:** an independent test with nfs-ganesha, by a model that wrote none of the code.

**Symptom:** an orderly restart of the server published half a file as complete, and files that a client had committed stayed invisible.

**Cause:** the mount takes the last close for the end of a file. An NFS server caches descriptors, and closes them when it chooses.

**Fix:** a writable mount negotiates `FUSE_NO_EXPORT_SUPPORT`, so it has no file handles. Only a mount with `-o ro` has them. An option for writable exports into staging datasets was built, and removed as a feature. Each mount process has a random inode generation, because node ids start again and an old handle would name another file.

**Not covered:** Samba uses paths, so only its operator can choose `-o ro`. Kernels before 6.9 ignore the flag.

**Tests:** `tests/cluster/test_mount_export.py`.
