# An append overwrote the acknowledged append of another host

Found by an independent test of the mount, by a model that wrote none of the code: through `/dev/fd/N` after `fgetxattr`, and once in about 4,600 appends by name beside a follower.

**Cause.** A node follows appends for `tail -f`, but the kernel learns the new size only from a GETATTR reply that it accepts before the write, and never asks for `O_APPEND`. An open for writing found the lease's version equal to the node's, and the kernel appended at its old size. A follower's `fstat` between another process's lookup and its open has the same effect, which probably explains the loss by name.

**Fix.** A node that has followed an append never gets the write lease. The open gives it to a new node, as for any other changed version. Advancing only in GETATTR was rejected, because the kernel can discard that reply.

**Cost.** The kernel repeats such an open once. Through `/dev/fd/N` it fails with `ESTALE`.

**Tests.** `tests/regressions/test_append_overwrites_another_hosts_append.py`. Two mounts with appenders and followers by name lost none of 2,220 lines afterwards, but also none of 5,448 before, so the explanation of the loss by name is unconfirmed. A later run of six appenders and two followers on two mounts, without faults, found each of 61,608 acknowledged lines exactly once.
