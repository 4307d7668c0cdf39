#!/bin/sh
# Runs a command with its own ports and, on a large machine, with TMPDIR in memory. Its processes and mounts end with it.
# Both need root, so the command of another user runs unchanged.
set -eu

# The clusters of a stage allocate 35 GiB, most of which etcd never writes, and hold about 9 GiB of memory.
FILE_SYSTEM_SIZE=96G
MIN_MEMORY_MIB=65536

[ "$(id -u)" = 0 ] || exec "$@"
if [ $$ != 1 ]; then
  directory=$(mktemp -d)
  trap 'rm -rf "$directory"' EXIT
  TMPDIR=$directory unshare --net --pid --fork --mount-proc --kill-child sh "$0" "$@"
  exit
fi

# This shell is process 1 of the namespaces, and stays to reap the orphaned servers.
ip link set lo up
chmod 1777 "$TMPDIR"
# A saturated disk stops the etcd members of all clusters at once. tmpfs itself would hold their preallocated space.
if [ "$(awk '/^MemAvailable/ { print int($2 / 1024) }' /proc/meminfo)" -ge $MIN_MEMORY_MIB ] && [ -e /dev/loop-control ]; then
  mount -t tmpfs -o size=$FILE_SYSTEM_SIZE tmpfs "$TMPDIR"
  mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 "$TMPDIR/image" $FILE_SYSTEM_SIZE > /dev/null
  mount -o loop,discard,noinit_itable "$TMPDIR/image" "$TMPDIR"
  chmod 1777 "$TMPDIR"
fi
"$@"
exit
