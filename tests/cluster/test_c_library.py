"""The C library, as installed: from a program that GCC builds, and from threads of this process."""

import ctypes
import json
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_factory import open_cluster_factory
from local_cluster import REPOSITORY, run_paldera, wait_until
from package import compile_c_program, run_tool

OK, INVALID_ARGUMENT, NOT_FOUND, ALREADY_EXISTS, TIMEOUT, CONFLICT, LIMIT_EXCEEDED = 0, 2, 3, 4, 16, 19, 27
EVENT_FILE, EVENT_FINISHED = 1, 4


class Event(ctypes.Structure):
    _fields_ = [
        ("type", ctypes.c_int),
        ("sequence", ctypes.c_uint64),
        ("path", ctypes.c_char_p),
        ("old_path", ctypes.c_char_p),
        ("file_id", ctypes.c_uint64),
        ("size", ctypes.c_uint64),
    ]


class Library:
    """Passes integers as 64 bits, and strings as UTF-8."""

    def __init__(self, path):
        self.functions = ctypes.CDLL(str(path))
        self.functions.paldera_get_error_message.restype = ctypes.c_char_p
        self.functions.paldera_get_event_id.restype = ctypes.c_char_p

    def call_function(self, name, *arguments):
        converters = {int: ctypes.c_int64, str: str.encode}
        converted = [converters.get(type(argument), lambda value: value)(argument) for argument in arguments]
        return getattr(self.functions, f"paldera_{name}")(*converted)

    def require_success(self, name, *arguments):
        assert self.call_function(name, *arguments) == OK, self.call_function("get_error_message")

    def create_handle(self, name, *arguments):
        handle = ctypes.c_void_p()
        self.require_success(name, *arguments, ctypes.byref(handle))
        return handle

    def read_range(self, reader, offset, size, function="read_at"):
        data, read_size = ctypes.create_string_buffer(size), ctypes.c_size_t()
        self.require_success(function, reader, offset, data, size, ctypes.byref(read_size))
        return data.raw[: read_size.value]


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run_tool("cmake", "--install", REPOSITORY / "build/release", "--component", "c", "--prefix", directory)
    return directory


@pytest.fixture(scope="module")
def config():
    with open_cluster_factory() as create_cluster:
        yield str(create_cluster("--servers", 7, "--code", "2+3").get_client_config())


@pytest.fixture(scope="module")
def library(prefix):
    return Library(next(prefix.rglob("libpaldera.so")))


@pytest.fixture
def client(library, config):
    handle = library.create_handle("connect", config)
    yield handle
    library.call_function("disconnect", handle)


def test_library_exports_only_its_header_and_links_no_allocator(prefix):
    path = next(prefix.rglob("libpaldera.so"))
    symbols = {line.split()[-1].split("@")[0] for line in run_tool("nm", "-D", "--defined-only", path).splitlines()}
    declared = set(re.findall(r"(paldera_\w+)\(", (prefix / "include/paldera.h").read_text()))
    assert symbols - {"PALDERA_1"} == declared
    assert not re.search("tcmalloc|rocksdb", run_tool("ldd", path))


def test_example_built_by_gcc_stores_follows_and_reads_a_scan(prefix, config, tmp_path):
    program = compile_c_program(REPOSITORY / "examples/c_writer/c_writer.c", prefix, tmp_path / "c_writer")
    assert "read 30 frames" in run_tool(program, config, "/c/p1/example", 30, "--remote-safe")
    frames = b"".join(index.to_bytes(8, "little").ljust(4 << 20, b"\x5a") for index in range(30))
    is_equal = run_paldera("--config", config, "get", "/c/p1/example/scan.raw", "-").stdout == (
        (30).to_bytes(4096, "little") + frames
    )
    assert is_equal


EXIT_HANDLER_SOURCE = """
#include <paldera.h>
#include <stdlib.h>
static paldera_writer* writer;
static void close_writer(void) { if (paldera_close_writer(writer) != PALDERA_OK) _Exit(3); }
int main(int count, char** arguments) {
  paldera_client* client;
  if (count != 3 || atexit(close_writer) != 0) return 2;
  return paldera_connect(arguments[1], &client) || paldera_create_file(client, arguments[2], &writer) ||
         paldera_write_at(writer, 0, "frame", 5);
}
"""


def test_exit_handler_registered_before_the_connection_can_close_a_file(prefix, config, tmp_path):
    (tmp_path / "exiting.c").write_text(EXIT_HANDLER_SOURCE)
    run_tool(compile_c_program(tmp_path / "exiting.c", prefix, tmp_path / "exiting"), config, "/c/p1/exit/frame")
    assert run_paldera("--config", config, "get", "/c/p1/exit/frame", "-").stdout == b"frame"


def test_threads_share_a_writer_and_a_reader(library, client):
    content, block_bytes = random.Random(1).randbytes(21_000_000), 700_001
    offsets = random.Random(2).sample(range(0, len(content), block_bytes), len(content) // block_bytes + 1)
    writer = library.create_handle("create_file", client, "/c/p1/threads/f")

    def write_block(offset):
        block = content[offset:][:block_bytes]
        library.require_success("write_at", writer, offset, block, len(block))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_block, offsets))
        library.require_success("close_writer", writer)
        reader = library.create_handle("open_file", client, "/c/p1/threads/f")
        blocks = pool.map(lambda offset: library.read_range(reader, offset, block_bytes), sorted(offsets))
        is_equal = b"".join(blocks) == content
    assert is_equal
    assert library.read_range(reader, len(content) + 1, 10) == b""
    library.call_function("close_reader", reader)


def test_consecutive_reads_of_any_size_return_the_bytes_of_large_writes(library, client):
    generator = random.Random(3)
    content = generator.randbytes(30_000_001) * 7
    writer = library.create_handle("create_file", client, "/c/p1/consecutive/f")
    library.require_success("write_at", writer, 0, content, len(content))
    library.require_success("close_writer", writer)
    reader = library.create_handle("open_file", client, "/c/p1/consecutive/f")
    for offset in (0, 150_000_003, 90_000_000):
        while offset < len(content):
            size = generator.choice([1, 70_000, 3_000_001, 1 << 22, 50_000_000])
            is_equal = library.read_range(reader, offset, size) == content[offset : offset + size]
            assert is_equal, f"offset={offset} size={size}"
            offset += size
    # The close cancels the read-ahead that these reads start.
    for offset in (0, 1 << 22):
        assert len(library.read_range(reader, offset, 1 << 22)) == 1 << 22
    library.call_function("close_reader", reader)


def test_follower_loses_no_event_by_a_timeout_and_outlives_its_client(library, config, client):
    other_client = library.create_handle("connect", config)
    follower = library.create_handle("follow_dataset", other_client, "/c/p1/follow", 1)
    library.call_function("disconnect", other_client)
    event = Event()
    assert library.call_function("read_event", follower, 50, ctypes.byref(event)) == TIMEOUT
    library.call_function("discard_writer", library.create_handle("create_file", client, "/c/p1/follow/discarded"))
    library.require_success("close_writer", library.create_handle("create_file", client, "/c/p1/follow/empty"))
    library.require_success("finish_dataset", client, "/c/p1/follow")
    for expected in [(EVENT_FILE, b"/c/p1/follow/empty"), (EVENT_FINISHED, b""), (EVENT_FINISHED, b"")]:
        library.require_success("read_event", follower, -1, ctypes.byref(event))
        assert (event.type, event.path) == expected
    library.call_function("close_follower", follower)


def test_follower_resumes_only_from_an_event_id(library, client):
    dataset, event = "/c/p1/resume", Event()
    for name in "ab":
        library.require_success("close_writer", library.create_handle("create_file", client, f"{dataset}/{name}"))
    follower = library.create_handle("follow_dataset", client, dataset, 1)
    library.require_success("read_event", follower, -1, ctypes.byref(event))
    event_id = library.call_function("get_event_id")
    library.call_function("close_follower", follower)
    assert library.call_function("follow_dataset", client, dataset, 2, ctypes.byref(follower)) == INVALID_ARGUMENT
    assert library.call_function("resume_dataset", client, dataset, "1", ctypes.byref(follower)) == INVALID_ARGUMENT
    for resumed_id, expected_status in [(event_id, OK), (b"1-0", OK), (b"1-1", CONFLICT)]:
        follower = library.create_handle("resume_dataset", client, dataset, resumed_id)
        assert library.call_function("read_event", follower, -1, ctypes.byref(event)) == expected_status
        assert expected_status != OK or event.path == b"/c/p1/resume/b"
        library.call_function("close_follower", follower)


def test_failures_have_a_status_and_a_message(library, client):
    handle = ctypes.c_void_p(1)
    assert library.call_function("connect", os.devnull, ctypes.byref(handle)) == INVALID_ARGUMENT
    assert handle.value is None
    assert library.call_function("open_file", client, "/c/p1/errors/f", ctypes.byref(handle)) == NOT_FOUND
    assert b"/c/p1/errors" in library.call_function("get_error_message")
    assert library.call_function("create_file", client, None, ctypes.byref(handle)) == INVALID_ARGUMENT
    for data, expected_status in [(b"a", OK), (b"a", OK), (b"b", ALREADY_EXISTS)]:
        writer = library.create_handle("create_file", client, "/c/p1/errors/f")
        assert library.call_function("write_at", writer, 1 << 40, data, 1) == LIMIT_EXCEEDED
        library.require_success("write_at", writer, 0, data, 1)
        assert library.call_function("close_writer", writer) == expected_status


def test_staged_file_is_read_while_it_grows_and_hidden_from_copies_until_its_close(library, client, config):
    dataset = "/c/p/staged"
    path, size, content = f"{dataset}/scan", ctypes.c_uint64(), b""
    library.require_success("stage_dataset", client, dataset)
    for closed_content in (None, b"first"):
        writer = library.create_handle("open_staged_file", client, path, ctypes.byref(size))
        assert size.value == len(content)
        reader = library.create_handle("open_live_file", client, path)
        data = b"first" if closed_content is None else random.randbytes(20_000_000)
        library.require_success("write_at", writer, len(content), data, len(data))
        content += data
        wait_until(lambda: library.read_range(reader, 0, 30_000_000, "read_live_at") == content, "the write is visible")
        second = ctypes.c_void_p()
        assert (
            library.call_function("open_staged_file", client, path, ctypes.byref(size), ctypes.byref(second))
            == CONFLICT
        )
        assert json.loads(run_paldera("--config", config, "stat", "--json", path).stdout)["open"]
        copy = run_paldera("--config", config, "get", path, "-", expected_status=0 if closed_content else 1)
        assert copy.stdout == (closed_content or b"")
        verify_status = 0 if closed_content else 4
        result = run_paldera("--config", config, "verify", "--json", dataset, expected_status=verify_status)
        summary = json.loads(result.stdout)
        assert summary["complete"] == bool(closed_content)
        assert (summary["file_count"], summary["byte_count"]) == ((1, 5) if closed_content else (0, 0))
        assert path.encode() in run_paldera("--config", config, "finish", dataset, expected_status=1).stderr
        library.require_success("close_writer", writer)
        library.call_function("close_live_reader", reader)
    library.require_success("finish_dataset", client, dataset)
    assert run_paldera("--config", config, "get", path, "-").stdout == content
