# A descriptor that is sent over a socket does not keep its file open

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a writer sends its descriptor to an older process and closes its own. The mount publishes the bytes so far as a complete file, and the receiver's first write fails with `EPERM`.

**Cause:** FUSE does not say whether a FLUSH is the last, so the mount [searches `/proc`](last-close-detection.md). It inspected only writers and newer processes.

**Fix, in part:** the search of a writer's descriptors also collects its UNIX domain sockets. `sock_diag` gives their peers, and `SocketPeers` the processes that have those. The close is not the last if a peer's queue has any descriptor, or if such a process holds the file. An earlier analysis said that no search of `/proc` can find a queued descriptor; `fdinfo` has counted them since Linux 5.6.

The mount also records the creator's peers and their processes before the create, if its descriptor table has at most 256 slots. They stay candidates after it has closed the socket or exited.

**Not fixed:** nothing leads to the receiver if any other socket is closed before the file, such as one that was connected after the create, if the socket is unconnected, not yet accepted or in another network namespace, or if the receiver has passed the descriptor on. A descriptor is also invisible for the microseconds in which `recvmsg` moves it.

No exact fix exists within FUSE. The kernel drops the closer's reference only after the reply to FLUSH, so nothing that follows from the last reference, such as RELEASE or the end of a lock or an `epoll` registration, can precede that reply. The reply must therefore come from a search, and a descriptor in a queue that the mount cannot read looks like any other. Assuming that it is the file's [delays the publication](bug-queued-descriptor-delays-publication.md); assuming that it is not publishes a partial file.

| Not built | Why |
|---|---|
| Inspect every process at every close | At 4 µs for each descriptor of the host, a close would take tens of milliseconds, and any unrelated queued descriptor would defer it |
| Publish at RELEASE, which is exact | `close` would return before the file exists, for every program |
| Read the kernel's reference count with a BPF probe | Only for root, and a hook in every FUSE close of the host |

**Cost:** a system call for each socket of a closing process. With a UNIX domain socket, such as systemd's standard output, its closes take two more thread switches and a search of the peer's descriptors, and the first one a search of all processes. That was not measured. An unrelated descriptor in the peer's queue leaves the publication to RELEASE.

**Tests:** `tests/regressions/test_descriptor_sent_over_socket_publishes_partial_file.py`, `test_descriptor_sent_over_closed_socket_publishes_partial_file.py` and `test_close_of_a_writer_with_an_idle_socket_publishes_the_file`. `test_descriptor_sent_over_later_socket_publishes_partial_file.py` failed in 0.6.0.
