"""Drives a local cluster through the command line, for the demo and the cluster tests."""

from __future__ import annotations

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, Mapping, TypeVar

REPOSITORY = Path(__file__).resolve().parent.parent
PALDERA = Path(os.environ.get("PALDERA_BINARY", REPOSITORY / "build/release/bin/paldera"))
LOG_TAIL_LINE_COUNT = 30
REPAIR_START_PATTERN = re.compile(r"repair start: \S+ margin=(\d+) lowest_waiting_margin=(\d+|none)")

T = TypeVar("T")


def awaits_shard_replicas(status: Any) -> bool:
    """Whether `status` reports incomplete shard replicas that the running servers will complete.

    Servers of release 0.6.0 report none, and the replicas in an unusable state directory stay incomplete.
    """
    texts = [finding["text"] for finding in status["findings"]]
    if status["servers_up"] < status["servers_total"] or any(text.startswith("the state directory") for text in texts):
        return False
    return any("of their replicas complete" in text for text in texts)


def wait_until(predicate: Callable[[], T], description: str, timeout_s: float = 180) -> T:
    """Return the first true value of `predicate`, or raise TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.1)
    return value


def run_paldera(
    *arguments: object,
    expected_status: int | None = 0,
    stdin: bytes = b"",
    environment: Mapping[str, str] | None = None,
    timeout_s: float = 600,
) -> subprocess.CompletedProcess[bytes]:
    """Run the program, and raise RuntimeError unless it exits with `expected_status` (None accepts any)."""
    command = [str(PALDERA), *map(str, arguments)]
    result = subprocess.run(
        command, input=stdin, capture_output=True, env=make_environment(environment), timeout=timeout_s
    )
    if expected_status is not None and result.returncode != expected_status:
        output = (result.stderr[-4000:] + result.stdout[-4000:]).decode(errors="replace")
        raise RuntimeError(f"{command} exited with {result.returncode}, expected {expected_status}:\n{output}")
    return result


def make_environment(overrides: Mapping[str, str] | None) -> dict[str, str]:
    """Return this process's environment without the variables that would select another cluster or key."""
    excluded = {"PALDERA_CONFIG", "PALDERA_ACCESS_KEY", "PALDERA_SECRET_KEY"}
    return {**{name: value for name, value in os.environ.items() if name not in excluded}, **(overrides or {})}


def make_key_variables(key: Mapping[str, str]) -> dict[str, str]:
    """Return the environment variables that select `key`, which has `access_key` and `secret_key`."""
    return {"PALDERA_ACCESS_KEY": key["access_key"], "PALDERA_SECRET_KEY": key["secret_key"]}


def is_process_running(pid: int) -> bool:
    """Return False once every thread of the process has exited, even if it has not been reaped."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def list_child_pids(pid: int) -> list[int]:
    """Return the children of every thread of the process."""
    child_pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            child_pids += [int(word) for word in path.read_text().split()]
    return child_pids


def read_peak_memory_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) * 1024


def copy_sparse(source: Path, target: Path) -> None:
    """An existing file `target` keeps its inode, so that a server that has it open sees the change."""
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)


def destroy_device(device: Path) -> None:
    """Truncate a device file, which loses its contents and fails the device."""
    os.truncate(device, 0)


@dataclass(frozen=True)
class Server:
    """One entry of cluster.json. `pid` is out of date after a restart: get the server again."""

    name: str
    pid: int
    address: str
    s3_endpoint: str
    status_endpoint: str
    etcd_endpoint: str
    state_directory: Path
    flash_devices: list[Path]
    capacity_devices: list[Path]

    @property
    def devices(self) -> list[Path]:
        return self.flash_devices + self.capacity_devices

    def send_signal(self, signal_number: int) -> None:
        os.kill(self.pid, signal_number)

    def start_process(self, is_detached: bool = True, **options: Any) -> "Server":
        """Start this server alone, without waiting, and return it with its new `pid`.

        `cluster down` stops it. `options` are those of Popen.
        """
        directory = self.state_directory.parent
        command = [str(PALDERA), "server", "--config", str(directory.parent / "site.toml"), "--name", self.name]
        with open(directory / "server.log", "ab") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=is_detached, **options
            )
        return replace(self, pid=process.pid)

    def read_log(self) -> str:
        return (self.state_directory.parent / "server.log").read_text(errors="replace")


@dataclass(frozen=True)
class RepairStart:
    margin: int
    lowest_waiting_margin: int | None

    def is_in_margin_order(self) -> bool:
        return self.lowest_waiting_margin is None or self.margin <= self.lowest_waiting_margin


def kill_servers(servers: Iterable[Server]) -> None:
    """Send SIGKILL to all of `servers` at once, and wait until they have exited."""
    pids = [server.pid for server in servers]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), "the killed servers have exited")


def kill_servers_with_etcd_members(servers: list[Server]) -> None:
    """An etcd member outlives its server by a moment. When this returns, no process writes the state directories."""
    child_pids = [pid for server in servers for pid in list_child_pids(server.pid)]
    kill_servers(servers)
    wait_until(lambda: not any(map(is_process_running, child_pids)), "the etcd members have exited")


@contextlib.contextmanager
def pause_servers(servers: list[Server]) -> Iterator[None]:
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for server in servers:
            server.send_signal(signal.SIGCONT)


class LocalCluster:
    """A cluster directory. As a context manager, it stops the cluster and its background commands on exit."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._background_commands: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> LocalCluster:
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self._background_commands:
            process.kill()
            process.wait()
        if (self.directory / "paldera-cluster.lock").exists():
            self.stop_cluster()

    def start_cluster(self, *options: object, confirms_history: bool = True) -> None:
        """Run `cluster up`, which also restarts whatever is not running.

        With `confirms_history`, a primary that has restarted during a WAN cut gets the runbook's confirmation.
        """
        run_paldera("cluster", "up", self.directory, *options)
        if confirms_history and self.is_wan_cut():
            for site in self.read_description()["sites"]:
                # history_wait_seconds comes from the shards that have answered.
                status = self.wait_for_status(
                    lambda status: status["shards_available"] == status["shards_total"], f"{site} has its shards", site
                )
                if status["role"] in ("primary", "switching") and status.get("history_wait_seconds") is not None:
                    self.confirm_history(site)

    def confirm_history(self, site: str = "primary") -> None:
        self.run_command("admin", "confirm-history", "--yes", site=site)

    def stop_cluster(self) -> None:
        run_paldera("cluster", "down", self.directory)

    def kill_site(self, site: str) -> None:
        kill_servers_with_etcd_members(self.get_servers(site))

    def cut_wan(self, *options: object) -> None:
        run_paldera("cluster", "wan", self.directory, "cut", *options)

    def heal_wan(self, *options: object) -> None:
        run_paldera("cluster", "wan", self.directory, "heal", *options)

    def is_wan_cut(self) -> bool:
        """Whether both links are cut."""
        state_path = self.directory / "wan" / "links.requested"
        return state_path.exists() and state_path.read_text().count(" cut\n") == 2

    def read_description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_client_config(self, site: str = "primary") -> Path:
        """The configuration with the admin key, which a generated deployment keeps apart from its clients' file."""
        admin_path = self.directory / site / "admin.toml"
        return admin_path if admin_path.exists() else self.directory / site / "client.toml"

    def get_site_config(self, site: str = "primary") -> Path:
        return self.directory / site / "site.toml"

    def replace_setting(self, site: str, name: str, value: str) -> None:
        """Set `name` to the string `value` in the site's configuration. It takes effect when the servers restart."""
        path = self.get_site_config(site)
        text, count = re.subn(rf"(?m)^{name} = .*$", f'{name} = "{value}"', path.read_text())
        if count != 1:
            raise ValueError(f"{path} has {count} settings with name={name}, expected 1")
        path.write_text(text)

    def set_io_loop_count(self, site: str, loop_count: int) -> None:
        """Override the number that follows the cores. It takes effect when the servers restart."""
        path = self.get_site_config(site)
        text = re.sub(r"(?m)^io_loops = .*\n", "", path.read_text())
        path.write_text(text.replace("\nrpc_memory =", f"\nio_loops = {loop_count}\nrpc_memory ="))

    def get_servers(self, site: str = "primary") -> list[Server]:
        return [
            Server(
                **{name: entry[name] for name in ("name", "pid", "address")},
                **{name: entry[name] for name in ("s3_endpoint", "status_endpoint", "etcd_endpoint")},
                state_directory=Path(entry["state_directory"]),
                flash_devices=list(map(Path, entry["flash_devices"])),
                capacity_devices=list(map(Path, entry["capacity_devices"])),
            )
            for entry in self.read_description()["sites"][site]["servers"]
        ]

    def get_server(self, name: str) -> Server:
        return next(server for server in self.get_all_servers() if server.name == name)

    def get_all_servers(self) -> list[Server]:
        return [server for site in self.read_description()["sites"] for server in self.get_servers(site)]

    def run_command(
        self, *arguments: object, site: str = "primary", **options: Any
    ) -> subprocess.CompletedProcess[bytes]:
        """Run a client command at `site`. `options` are those of run_paldera."""
        return run_paldera("--config", self.get_client_config(site), *arguments, **options)

    def run_json_command(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def run_json_lines_command(self, *arguments: object, **options: Any) -> list[Any]:
        return [json.loads(line) for line in self.run_command(*arguments, "--json", **options).stdout.splitlines()]

    def start_command(self, *arguments: object, site: str = "primary", **options: Any) -> subprocess.Popen[bytes]:
        """Start a client command in the background. `options` are those of Popen; stdout defaults to a pipe."""
        command = [str(PALDERA), "--config", str(self.get_client_config(site)), *map(str, arguments)]
        options = {"stdout": subprocess.PIPE, "env": make_environment(None), **options}
        process: subprocess.Popen[bytes] = subprocess.Popen(command, **options)
        self._background_commands.append(process)
        return process

    def put_bytes(self, path: str, content: bytes, **options: Any) -> None:
        self.run_command("put", "-", path, stdin=content, **options)

    def get_bytes(self, path: str, **options: Any) -> bytes:
        """Return the file as stored at the site, without following a redirect."""
        return self.run_command("get", "--no-redirect", path, "-", **options).stdout

    def get_status(self, site: str = "primary") -> Any:
        return self.run_json_command("status", site=site)

    def copy_logs(self, output_directory: Path) -> None:
        """Copy each server's log, and the CSV files in the cluster directory."""
        output_directory.mkdir(parents=True, exist_ok=True)
        for log_path in self.directory.glob("*/*/server.log"):
            shutil.copy(log_path, output_directory / f"{log_path.parent.name}.log")
        for csv_path in self.directory.glob("*.csv"):
            shutil.copy(csv_path, output_directory)

    def print_log_tails(self) -> None:
        """Print the end of each server's log to standard error, which pytest shows if the test has failed."""
        for log_path in sorted(self.directory.glob("*/*/server.log")):
            for line in log_path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]:
                print(f"{log_path.parent.name}: {line[:300]}", file=sys.stderr)

    def list_repair_starts(self, site: str = "primary") -> list[RepairStart]:
        """Return the repairs that the managers of `site` have logged."""
        return [
            RepairStart(int(margin), None if waiting_margin == "none" else int(waiting_margin))
            for server in self.get_servers(site)
            for margin, waiting_margin in REPAIR_START_PATTERN.findall(server.read_log())
        ]

    def wait_for_status(
        self, predicate: Callable[[Any], object], description: str, site: str = "primary", timeout_s: float = 180
    ) -> Any:
        """Return the first status that satisfies `predicate`. A failing `status` command is retried."""
        last_output = b""

        def fetch_matching_status() -> Any:
            nonlocal last_output
            result = self.run_command("status", "--json", site=site, expected_status=None)
            last_output = result.stdout + result.stderr
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status if status is not None and predicate(status) else None

        try:
            return wait_until(fetch_matching_status, description, timeout_s)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; last status: {last_output.decode(errors='replace')}") from None

    def wait_until_drained(self, site: str = "primary") -> Any:
        """Return the first status without undrained bytes."""
        return self.wait_for_status(lambda status: status["undrained_bytes"] == 0, "flash has drained", site)

    def wait_until_settled(self, site: str = "primary") -> None:
        """Wait until every server has reconciled, and each shard has complete replicas and its preferred leader."""

        def has_all_servers_and_shards(status: Any) -> bool:
            counts = (status["servers_up"], status["servers_reconciling"], status["shards_available"])
            return counts == (status["servers_total"], 0, status["shards_total"]) and not awaits_shard_replicas(status)

        def has_preferred_leaders() -> bool:
            shards = self.run_json_lines_command("admin", "shards", site=site)
            return all(shard["leader"] == shard["replicas"][0]["server"] for shard in shards)

        wait_until(has_preferred_leaders, "each shard's first replica leads it")
        self.wait_for_status(has_all_servers_and_shards, "all servers are reconciled and all shards answer", site)

    def reload_and_wait(self, site: str = "primary") -> None:
        """Reload a configuration in which a setting of the whole site has changed, and wait until it is in force."""

        def count_adoptions() -> int:
            return sum(server.read_log().count("adopted the settings in") for server in self.get_servers(site))

        previous_count = count_adoptions()
        self.run_command("admin", "reload", site=site)
        wait_until(lambda: count_adoptions() > previous_count, "the manager has adopted the settings")
        self.get_status(site)  # The manager answers once the servers have its settings.


@contextlib.contextmanager
def open_new_cluster(directory: Path, log_directory: Path | None = None) -> Iterator[LocalCluster]:
    """Create `directory` for a cluster that the caller starts. On exit, stop it, copy its logs and delete it."""
    # SIGTERM must unwind the stack like Ctrl-C does, or the cluster would keep running.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory.mkdir()
    with contextlib.ExitStack() as cleanups:
        cleanups.callback(shutil.rmtree, directory)
        cluster = LocalCluster(directory.resolve())
        if log_directory:
            cleanups.callback(cluster.copy_logs, log_directory)
        try:
            yield cleanups.enter_context(cluster)
        except Exception:
            cluster.print_log_tails()
            raise


@contextlib.contextmanager
def open_temporary_cluster(default_options: Mapping[str, str], options: list[str]) -> Iterator[LocalCluster]:
    """Run a cluster under TMPDIR, with `options` and those of `default_options` that they do not name."""
    given_names = {option.partition("=")[0] for option in options}
    defaults = [f"{name}={value}" for name, value in default_options.items() if name not in given_names]
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, open_new_cluster(Path(root, "cluster")) as cluster:
        cluster.start_cluster(*defaults, *options)
        yield cluster
