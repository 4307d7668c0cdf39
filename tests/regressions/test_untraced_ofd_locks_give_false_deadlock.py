"""On a mount that may not trace its callers, a cycle of F_OFD_SETLKW requests fails with EDEADLK.

Linux reports no deadlock for such locks, because any user of a description can release them. The mount runs without
CAP_SYS_PTRACE, as that of a user other than root does. With --control it keeps the capability.
"""

import ctypes
import fcntl
import multiprocessing
import os
import struct
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, ThreadPoolExecutor, wait

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

PR_CAPBSET_DROP = 24
CAP_SYS_PTRACE = 19
CYCLE_DURATION_S = 2
LIBC = ctypes.CDLL(None, use_errno=True)


def drop_ptrace_capability():
    assert IS_CONTROL or LIBC.prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0) == 0


def change_lock(descriptor, lock_type, offset):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, 1, 0))


def check_lock_cycle(create_executor, cycle_duration_s=CYCLE_DURATION_S):
    with open_cluster("--sites=1") as cluster:
        with open_mount(cluster, *MOUNT_ARGUMENTS, preexec_fn=drop_ptrace_capability) as mount:
            path = mount.create_dataset() / "lock"
            with open(path, "wb") as first, open(path, "r+b") as second:
                with create_executor() as first_executor, create_executor() as second_executor:
                    lockers = list(enumerate([(first_executor, first.fileno()), (second_executor, second.fileno())]))
                    for offset, (executor, descriptor) in lockers:
                        executor.submit(change_lock, descriptor, fcntl.F_WRLCK, offset).result(timeout=30)
                    requests = [
                        executor.submit(change_lock, descriptor, fcntl.F_WRLCK, 1 - offset)
                        for offset, (executor, descriptor) in lockers
                    ]
                    wait(requests, timeout=cycle_duration_s, return_when=FIRST_COMPLETED)
                    for offset, (_, descriptor) in lockers:
                        change_lock(descriptor, fcntl.F_UNLCK, offset)
                    errors = [request.exception(timeout=30) for request in requests]
            require_promise(errors == [None, None], "both requests get their lock", errors)


def test_untraced_ofd_locks_of_threads_give_false_deadlock():
    check_lock_cycle(lambda: ThreadPoolExecutor(1))


@known_issue
def test_untraced_ofd_locks_of_processes_give_false_deadlock():
    # EDEADLK ends the cycle at once. If the locks were released before a slow process has asked, the test would pass.
    cycle_duration_s = CYCLE_DURATION_S if IS_CONTROL else 60
    check_lock_cycle(lambda: ProcessPoolExecutor(1, multiprocessing.get_context("fork")), cycle_duration_s)
