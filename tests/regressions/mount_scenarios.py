"""Settings that the regression tests of the mount share."""


MOUNT_ARGUMENTS = ("-o", "threads=2")
