"""Runs operations through the interfaces of both sites, and appends them to the history."""

from __future__ import annotations

import contextlib
import itertools
from dataclasses import replace
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping, Sequence

from local_cluster import PALDERA, LocalCluster, make_key_variables, wait_until

from .client import OPERATION_TIMEOUT_S, Client, Reply, TransferClient, compute_digest
from .command_client import CommandClient
from .gateway_pool import GatewayPool
from .history import COMMAND_LINE, LIBRARY, MOUNT, NORTH, PRIMARY, S3, SITES, History, Operation, get_time
from .library_client import LibraryClient
from .mount_client import MountClient, open_mount_client
from .s3_client import S3Client


class Recorder:
    """`interfaces` are those that the load uses. The command line also serves what the others cannot do.

    A `site` is a role: `site_names` maps it to the cluster's site, which differs after `exchange_roles`.
    """

    def __init__(self, cluster: LocalCluster, history: History, interfaces: Sequence[str], log_directory: Path) -> None:
        self.cluster = cluster
        self.history = history
        self.transfer_interfaces = interfaces
        self.interfaces = [interface for interface in interfaces if interface != LIBRARY]
        self.site_names = {site: site for site in SITES}
        self.log_directory = log_directory
        self.client_programs = dict.fromkeys(SITES, PALDERA)
        self.commands: dict[str, CommandClient] = {}
        self.gateways: dict[str, S3Client] = {}
        self.mounts: dict[str, MountClient] = {}
        self.libraries: dict[str, LibraryClient] = {}

    @contextlib.contextmanager
    def open_clients(self, key: Any = None, sites: Sequence[str] = SITES) -> Iterator[Recorder]:
        """`key` has `access_key` and `secret_key`, and defaults to the admin key."""
        key = key or self.cluster.read_description()
        environment = make_key_variables(key)
        with contextlib.ExitStack() as stack:
            for site in sites:
                program = self.client_programs[site]
                self.commands[site] = CommandClient(self.cluster.get_client_config(site), environment, program)
                if LIBRARY in self.transfer_interfaces:
                    log_path = self.log_directory / f"library-{site}.log"
                    self.libraries[site] = LibraryClient(self.cluster.get_client_config(site), environment, log_path)
                if S3 in self.interfaces:
                    self.gateways[site] = S3Client(GatewayPool(self.cluster, self.cluster.get_servers(site), key))
                if MOUNT in self.interfaces:
                    log_path = self.log_directory / f"mount-{site}.log"
                    self.mounts[site] = stack.enter_context(
                        open_mount_client(self.cluster, site, environment, log_path, program)
                    )
            stack.callback(self.interrupt_operations)
            yield self

    def open_user_clients(self, beamlines: Sequence[str]) -> contextlib.AbstractContextManager[Recorder]:
        """Create `beamlines` and use a new key for them. Unlike the admin key, it is stored in etcd and has limits."""
        self.cluster.run_command("mkdir", "-p", *beamlines)
        grants = [f"--{permission}={path}" for permission in ("read", "write", "delete") for path in beamlines]
        key = self.cluster.run_json_command("key", "create", *grants)
        north = CommandClient(self.cluster.get_client_config(NORTH), make_key_variables(key))
        wait_until(lambda: north.stat_file(beamlines[-1]).exit_status == 0, "North knows the key and the beamlines")
        return self.open_clients(key)

    def open_new_clients(self, *sites: str, key: Any = None) -> contextlib.AbstractContextManager[Recorder]:
        """Return a second recorder of the same history. Its mount has nothing in the kernel's page cache."""
        recorder = Recorder(self.cluster, self.history, self.transfer_interfaces, self.log_directory)
        return recorder.open_clients(key, sites)

    def exchange_roles(self) -> None:
        """An operation selects its client after its start time, so a later one never goes to the former site."""
        mappings: list[dict[str, Any]] = [self.commands, self.gateways, self.mounts, self.libraries, self.site_names]
        for mapping in filter(None, mappings):
            mapping.update({PRIMARY: mapping[NORTH], NORTH: mapping[PRIMARY]})

    def interrupt_operations(self, sites: Sequence[str] = SITES) -> None:
        mappings: list[Mapping[str, TransferClient]] = [self.commands, self.gateways, self.mounts, self.libraries]
        for clients, site in itertools.product(mappings, sites):
            if site in clients:
                clients[site].interrupt_operations()

    def _get_client(self, interface: str, site: str) -> Client:
        clients: dict[str, Mapping[str, Client]] = {COMMAND_LINE: self.commands, S3: self.gateways, MOUNT: self.mounts}
        return clients[interface][site]

    def _get_transfer_client(self, interface: str, site: str) -> TransferClient:
        if interface == LIBRARY:
            return self.libraries[site]
        return self._get_client(interface, site)

    def _get_follower(self, interface: str, site: str) -> tuple[str, CommandClient | S3Client]:
        if interface == S3:
            return S3, self.gateways[site]
        return COMMAND_LINE, self.commands[site]

    def record_call(self, kind: str, site: str, path: str, call: Callable[[], Reply], **fields: Any) -> Operation:
        start_time = get_time()
        reply = call()
        operation = Operation(kind, site, path, start_time, get_time(), **{**vars(reply), **fields})
        self.history.operations.append(operation)
        return operation

    def record_command(self, kind: str, site: str, path: str, *arguments: object, **fields: Any) -> Operation:
        return self.record_call(kind, site, path, lambda: self.commands[site].run_command(*arguments), **fields)

    def record_put(
        self, interface: str, path: str, content: bytes, kind: str = "put", site: str = PRIMARY, **fields: Any
    ) -> Operation:
        fields.update(interface=interface, digest=compute_digest(content))
        return self.record_call(
            kind, site, path, lambda: self._get_transfer_client(interface, site).put_file(path, content), **fields
        )

    def record_copy(self, source: str, path: str, content: bytes) -> Operation:
        """`content` is that of `source`. The copy is recorded as a put through S3."""
        fields = {"interface": S3, "digest": compute_digest(content)}
        return self.record_call("put", PRIMARY, path, lambda: self.gateways[PRIMARY].copy_file(source, path), **fields)

    def record_batch(self, directory: str, files: Mapping[str, bytes]) -> Operation:
        """Store `files`, a mapping from name to bytes, with one command, and record one operation for each."""
        start_time = get_time()
        reply = self.commands[PRIMARY].put_files(directory, files)
        operation = Operation("put", PRIMARY, directory, start_time, get_time(), **vars(reply))
        self.history.operations.extend(
            [replace(operation, path=f"{directory}/{name}", digest=compute_digest(files[name])) for name in files]
        )
        return operation

    def record_get(self, interface: str, site: str, path: str, follows_redirect: bool = False) -> Operation:
        follows_redirect = interface == LIBRARY or (follows_redirect and interface != MOUNT)

        def get_file() -> Reply:
            return self._get_transfer_client(interface, site).get_file(path, follows_redirect)

        return self.record_call(
            "get_redirected" if follows_redirect else "get", site, path, get_file, interface=interface
        )

    def record_stat(self, interface: str, site: str, path: str) -> Operation:
        return self.record_call(
            "stat", site, path, lambda: self._get_client(interface, site).stat_file(path), interface=interface
        )

    def record_listing(self, interface: str, site: str, dataset: str) -> Operation:
        return self.record_call(
            "ls", site, dataset, lambda: self._get_client(interface, site).list_dataset(dataset), interface=interface
        )

    def record_removal(self, interface: str, path: str, is_retry: bool = False) -> Operation:
        fields = {"interface": interface, "is_retry": is_retry}
        return self.record_call(
            "rm", PRIMARY, path, lambda: self._get_client(interface, PRIMARY).remove_file(path), **fields
        )

    def record_rename(self, interface: str, path: str, target: str, is_retry: bool = False) -> Operation:
        clients: Mapping[str, MountClient | CommandClient] = self.commands
        if interface == MOUNT:
            clients = self.mounts
        fields = {"interface": MOUNT if interface == MOUNT else COMMAND_LINE, "is_retry": is_retry, "target": target}
        return self.record_call("mv", PRIMARY, path, lambda: clients[PRIMARY].rename_file(path, target), **fields)

    def record_wait(self, interface: str, site: str, path: str) -> Operation:
        interface, client = self._get_follower(interface, site)
        return self.record_call("wait", site, path, lambda: client.wait_until_remote_safe(path, 1), interface=interface)

    def record_follow(
        self, interface: str, site: str, dataset: str, timeout_s: float | None = OPERATION_TIMEOUT_S
    ) -> Operation:
        interface, client = self._get_follower(interface, site)
        return self.record_call(
            "follow", site, dataset, lambda: client.follow_dataset(dataset, timeout_s), interface=interface
        )
