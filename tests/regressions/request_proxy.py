"""A TCP proxy between one client and the primary's servers, with which a test acts between two requests.

The client runs in a network namespace of its own, in which the proxy listens on the servers' addresses.
"""

import concurrent.futures
import contextlib
import ctypes
import os
import socket
import subprocess
import threading

CLONE_NEWNET = 0x40000000
RECEIVE_SIZE = 1 << 20
LIBC = ctypes.CDLL(None, use_errno=True)


def check_system_call(result, name):
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{name}(CLONE_NEWNET) failed")


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_data(source, target, inspect_data):
    with contextlib.suppress(ConnectionError):
        while data := source.recv(RECEIVE_SIZE):
            inspect_data(data)
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


class RequestProxy:
    def __init__(self, namespace_descriptor):
        self.namespace_descriptor = namespace_descriptor
        # Gets the result of each recv() from the client. The server gets it after the call has returned.
        self.inspect_request = lambda request: None

    def enter_namespace(self):
        """Pass this as the client's preexec_fn."""
        check_system_call(LIBC.setns(self.namespace_descriptor, CLONE_NEWNET), "setns")

    def accept_connections(self, listener):
        with contextlib.suppress(OSError):  # The listener was shut down.
            while True:
                client, _ = listener.accept()
                server = socket.create_connection(listener.getsockname())
                start_thread(forward_data, client, server, lambda request: self.inspect_request(request))
                start_thread(forward_data, server, client, lambda response: None)


def listen_in_new_namespace(addresses):
    """Move the calling thread to a new network namespace. Return a descriptor of that, and the listening sockets."""
    check_system_call(LIBC.unshare(CLONE_NEWNET), "unshare")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    listeners = [socket.create_server((host, int(port))) for host, port in (item.split(":") for item in addresses)]
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), listeners


@contextlib.contextmanager
def open_request_proxy(cluster):
    addresses = [server.address for server in cluster.get_servers()]
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        namespace_descriptor, listeners = pool.submit(listen_in_new_namespace, addresses).result()
    proxy = RequestProxy(namespace_descriptor)
    for listener in listeners:
        start_thread(proxy.accept_connections, listener)
    try:
        yield proxy
    finally:
        for listener in listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()
        os.close(namespace_descriptor)
