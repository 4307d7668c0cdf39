"""A short run of tools/promise_check, and histories in which each promise is broken on purpose."""

import itertools
import lzma
import random
import subprocess

import pytest

from local_cluster import LocalCluster
from mount_helpers import HAS_FUSE
from prerequisites import is_required, report_missing_prerequisite
from promise_check.checks import SWITCH_DESCRIPTION, check_history
from promise_check.error_table import ERROR_TABLE
from promise_check.failback import list_permitted_paths
from promise_check.history import (
    COMMAND_LINE,
    INTERFACES,
    LIBRARY,
    MOUNT,
    NORTH,
    PRIMARY,
    ROLE_CHANGE,
    S3,
    WAN,
    WRITES,
    Fault,
    History,
    Operation,
    read_fault_file,
)
from promise_check.library_client import LIBRARY_PATH
from promise_check.open_files import compare_open_file
from promise_check.protection import is_verified
from promise_check.rebinding import make_colliding_content
from promise_check.run import record_history
from promise_check.site_records import read_retention_s
from promise_check.stages import list_unknown_paths
from promise_check.tree import TREE_COMMANDS

DATASET = "/b/p/d"
FIRST = f"{DATASET}/first"
SECOND = f"{DATASET}/second"
RENAMED = f"{DATASET}/renamed"


def make_entry(path, **fields):
    return {"type": "file", "path": path, "size": 1, "checksum": "00", **fields}


def make_feed(site, *events, first_sequence=1):
    records = [{**event, "sequence": sequence} for sequence, event in enumerate(events, first_sequence)]
    return Operation("follow", site, DATASET, 0, 99, 0, records=records)


def make_listing(site, start_time, *paths):
    return Operation("ls", site, DATASET, start_time, start_time + 0.5, 0, records=list(map(make_entry, paths)))


def make_mount_listing(site, start_time, *paths):
    records = [{"type": "file", "path": path} for path in paths]
    return Operation("ls", site, DATASET, start_time, start_time + 0.5, 0, records=records, interface=MOUNT)


def make_read_back(exit_status, digest=None, claim=None):
    return Operation("read_back", NORTH, FIRST, 9, 10, exit_status, digest, expected_digest="a", claim=claim)


EVENTS = (make_entry(FIRST), make_entry(SECOND), {"type": "rename", "old_path": SECOND, "path": RENAMED})
MUTATIONS = [
    Operation("put", PRIMARY, FIRST, 1, 2, 0, digest="a"),
    Operation("put", PRIMARY, SECOND, 3, 4, 0, digest="b"),
    Operation("wait", PRIMARY, FIRST, 5, 6, 0),
    Operation("mv", PRIMARY, SECOND, 7, 8, 0, target=RENAMED),
]
FEEDS = [make_feed(PRIMARY, *EVENTS), make_feed(NORTH, *EVENTS)]


def find_broken_promises(operations, faults=(), feeds=FEEDS):
    return {violation.promise for violation in check_history(History([*MUTATIONS, *feeds, *operations], list(faults)))}


def test_accepts_every_permitted_outcome():
    operations = [
        Operation("get", PRIMARY, FIRST, 1.5, 9, 3),
        Operation("get", PRIMARY, SECOND, 6.5, 7.5, 3),
        Operation("get", PRIMARY, RENAMED, 9, 10, 0, digest="b"),
        Operation("get", NORTH, SECOND, 9, 10, 0, digest="b"),
        Operation("get", NORTH, RENAMED, 9, 10, 4),
        Operation("get", PRIMARY, FIRST, 19, 21, 1),
        Operation("get", PRIMARY, FIRST, 19, 21, None, digest="a"),
        Operation("put", PRIMARY, f"{DATASET}/timed out", 19, 21, None, digest="c"),
        Operation("put", PRIMARY, f"{DATASET}/refused", 9, 10, 5, digest="c", message="the backlog is full"),
        Operation("put", PRIMARY, f"{DATASET}/paused", 9, 10, 1, digest="c", may_fail=True),
        Operation("get", PRIMARY, FIRST, 9, 10, 1, may_fail=True),
        Operation("overwrite", PRIMARY, FIRST, 9, 10, 1, digest="c", answer="1"),
        Operation("overwrite", PRIMARY, FIRST, 9, 10, 1, digest="c", interface=S3, answer="409"),
        Operation("put", PRIMARY, f"{DATASET}/refused", 9, 10, 5, digest="c", interface=MOUNT, answer="ENOSPC"),
        Operation("stat", PRIMARY, SECOND, 8.5, 9, 0, interface=MOUNT),
        Operation("probe", NORTH, FIRST, 9, 10, 1, interface=MOUNT, answer="EROFS", expected_error="write_at_north"),
        make_read_back(0, "a", claim="stat"),
        make_read_back(4),
        Operation("revoked_get", NORTH, FIRST, 9, 10, 1),
        make_mount_listing(NORTH, 9, FIRST),
        Operation("ls", NORTH, DATASET, 4, 5, 1, interface=S3, answer="503"),
        make_listing(NORTH, 4),
        make_listing(NORTH, 9, FIRST),
        make_listing(NORTH, 10, FIRST, RENAMED),
    ]
    assert find_broken_promises(operations, [Fault("site down", [PRIMARY], 20, 30)]) == set()


@pytest.mark.parametrize(
    "promise, operations",
    [
        (1, [Operation("get", PRIMARY, FIRST, 9, 10, 3)]),
        (1, [Operation("get", PRIMARY, FIRST, 9, 10, 1)]),
        (1, [Operation("put", PRIMARY, f"{DATASET}/without event", 9, 10, 0, digest="c")]),
        (2, [Operation("get", NORTH, FIRST, 9, 10, 0, digest="other")]),
        (1, [Operation("get", PRIMARY, FIRST, 9, 10, 3, may_fail=True)]),
        (2, [Operation("get", PRIMARY, FIRST, 9, 10, 0, digest="other", may_fail=True)]),
        (2, [Operation("get", NORTH, RENAMED, 9, 10, 0, digest="a")]),
        (2, [Operation("get", NORTH, SECOND, 5, 6, 4, digest="partial")]),
        (2, [Operation("get", PRIMARY, FIRST, 9, 10, None, digest="partial", may_fail=True)]),
        (2, [Operation("get", PRIMARY, FIRST, 9, 10, 1, digest="a", may_fail=True)]),
        (2, [Operation("get", PRIMARY, SECOND, 9, 10, 0, digest="b")]),
        (2, [Operation("stat", PRIMARY, f"{DATASET}/never", 9, 10, 0)]),
        (2, [Operation("overwrite", PRIMARY, FIRST, 9, 10, 0, digest="c")]),
        (1, [Operation("ls", PRIMARY, DATASET, 9, 10, 1, interface=S3, answer="500")]),
        (2, [Operation("overwrite", PRIMARY, FIRST, 9, 10, 1, digest="c", interface=MOUNT, answer="EIO")]),
        (2, [Operation("stat", PRIMARY, SECOND, 9.5, 10, 0, interface=MOUNT)]),
        (2, [Operation("get", PRIMARY, SECOND, 8.5, 9, 0, digest="b", interface=MOUNT)]),
        (3, [Operation("get", NORTH, FIRST, 9, 10, 4)]),
        (3, [Operation("ls", NORTH, DATASET, 9, 10, 1, interface=S3, answer="503")]),
        (3, [Operation("follow", NORTH, DATASET, 9, 10, None, must_succeed=True)]),
        (3, [Operation("get", NORTH, FIRST, 9, 10, 1)]),
        (4, [make_listing(NORTH, 4, SECOND)]),
        (4, [make_listing(NORTH, 9)]),
        (4, [make_listing(NORTH, 9, FIRST, SECOND), make_listing(NORTH, 10, FIRST)]),
        (4, [make_listing(PRIMARY, 9, FIRST, SECOND)]),
        (4, [make_feed(NORTH, EVENTS[1], first_sequence=2)]),
        (4, [make_feed(NORTH, EVENTS[1], EVENTS[0])]),
        (4, [make_listing(PRIMARY, 9, FIRST, RENAMED, RENAMED)]),
        (4, [make_mount_listing(NORTH, 4, SECOND)]),
        (4, [make_mount_listing(PRIMARY, 9, FIRST, SECOND)]),
        (5, [Operation("get", NORTH, SECOND, 5, 6, 3)]),
        (5, [Operation("wait", NORTH, SECOND, 5, 6, 3)]),
        (5, [Operation("get", NORTH, SECOND, 5, 6, 4, interface=MOUNT, answer="EHOSTUNREACH")]),
        (5, [Operation("probe", PRIMARY, FIRST, 9, 10, 1, interface=S3, answer="503", expected_error="full")]),
        (5, [Operation("get_redirected", NORTH, SECOND, 5, 6, 4)]),
        (5, [Operation("put", PRIMARY, f"{DATASET}/refused", 9, 10, 5, digest="c", message="error")]),
        (2, [make_read_back(0, "stale or partial")]),
        (3, [make_read_back(0, "stale or partial", claim="stat")]),
        (3, [make_read_back(4, claim="stat")]),
        (3, [make_read_back(1, claim="stat")]),
        (5, [make_read_back(3)]),
        (1, [make_read_back(1)]),
        (2, [Operation("revoked_get", NORTH, FIRST, 9, 10, 0, digest="a")]),
        (6, [Operation("tree_mv", PRIMARY, FIRST, 9, 10, 1)]),
        (6, [Operation("put", PRIMARY, f"{DATASET}/failed", 9, 10, 1, digest="c")]),
    ],
)
def test_reports_broken_promise(promise, operations):
    assert find_broken_promises(operations, [Fault("two disks and a server", [], 0, 99)]) == {promise}


def test_reports_events_out_of_close_order():
    assert find_broken_promises([], feeds=[make_feed(PRIMARY, EVENTS[1], EVENTS[0], EVENTS[2])]) == {4}


def test_reports_mutation_that_was_applied_twice():
    assert find_broken_promises([], feeds=[make_feed(PRIMARY, *EVENTS, EVENTS[2])]) == {2}


@pytest.mark.parametrize(
    "event_types, promises",
    [
        (["make_directory", "file", "delete", "remove_directory", "make_directory"], set()),
        (["make_directory", "file", "delete", "make_directory"], {2}),
        (["make_directory", "file", "remove_directory"], {2}),
        (["make_directory", "remove_directory"], {2}),
    ],
)
def test_directory_ends_only_with_its_last_entry(event_types, promises):
    directory = f"{DATASET}/raw"
    events = [make_entry(directory if "directory" in name else f"{directory}/f", type=name) for name in event_types]
    assert find_broken_promises([], feeds=[make_feed(PRIMARY, *EVENTS, *events)]) == promises


def test_colliding_content_has_the_same_crc():
    def read_crc(content):
        stream = lzma.compress(content, check=lzma.CHECK_CRC64)
        index_end = len(stream) - 12
        index_start = index_end - 4 * (int.from_bytes(stream[-8:-4], "little") + 1)
        return stream[index_start - 8 : index_start]

    content = b"123456789" * 5
    assert read_crc(content[:9]) == (0x995DC9BBDF1939FA).to_bytes(8, "little")
    assert make_colliding_content(content, 7) != content
    assert read_crc(make_colliding_content(content, 7)) == read_crc(content)


def test_outage_excuses_neither_wrong_answers_nor_the_other_site():
    faults = [Fault("primary down", [PRIMARY, WAN], 8.5)]
    assert find_broken_promises([Operation("get", PRIMARY, FIRST, 9, 10, 3)], faults) == {1}
    assert find_broken_promises([Operation("get", NORTH, FIRST, 9, 10, 1)], faults) == {3}


def test_reports_repair_that_does_not_finish():
    assert find_broken_promises([], [Fault("one disk", [], 9, 99, error="timed out")]) == {6}


def test_reports_file_that_only_the_feed_called_remote_safe():
    feed = make_feed(PRIMARY, EVENTS[0], {**EVENTS[1], "remote_safe": True})
    feed.end_time, feed.exit_status = 5, None
    assert find_broken_promises([feed, Operation("get", NORTH, SECOND, 5.5, 6, 4)]) == {3}


@pytest.mark.parametrize(
    "exit_status, digest, promises", [(0, "new", set()), (4, None, set()), (0, "old", {2}), (3, None, {5})]
)
def test_reports_stale_answer_for_name_that_was_bound_again(exit_status, digest, promises):
    versions = [
        Operation("rebind", PRIMARY, "/r/p/d/f", time, time, 0, name) for time, name in enumerate(["old", "new"])
    ]
    assert (
        find_broken_promises([*versions, Operation("reread", NORTH, "/r/p/d/f", 2, 3, exit_status, digest)]) == promises
    )


STAGED_WRITES = [
    Operation("staged_put", PRIMARY, "/s/p/d/f", start, start + 1, exit_status, digest, may_fail=True)
    for start, exit_status, digest in [
        (0, 0, "old"),
        (2, 1, "failed"),
        (4, 0, "last"),
        (6, 0, "concurrent"),
        (9, 0, "later"),
    ]
]


@pytest.mark.parametrize(
    "kind, site, exit_status, fields, promises",
    [
        *[("staged_get", NORTH, 0, {"digest": digest}, set()) for digest in ("failed", "last", "concurrent")],
        *[("staged_get", PRIMARY, 0, {"digest": digest}, {2}) for digest in ("old", "later", "mixed")],
        ("staged_get", NORTH, 4, {}, set()),
        ("staged_get", NORTH, 3, {}, {5}),
        ("staged_get", PRIMARY, 3, {}, {1}),
        ("staged_get", PRIMARY, 1, {}, {1}),
        ("staged_stat", PRIMARY, 0, {"records": [{"remote_safe": True}]}, {3}),
        ("staged_wait", PRIMARY, 0, {}, {3}),
    ],
)
def test_reports_wrong_answer_for_staged_file(kind, site, exit_status, fields, promises):
    read = Operation(kind, site, "/s/p/d/f", 6.5, 8, exit_status, **fields)
    assert find_broken_promises([*STAGED_WRITES, read]) == promises


@pytest.mark.parametrize(
    "exit_status, size, matching_size, promises",
    [(0, 10, 10, set()), (0, 30, 10, set()), (0, 9, 9, {1}), (0, 10, 9, {1}), (0, 31, 30, {2}), (1, 0, 0, {1})],
)
def test_draft_has_every_acknowledged_byte(exit_status, size, matching_size, promises):
    operations = [
        Operation("draft_sync", PRIMARY, "/d/p/d/f", 1, 2, 0, records=[{"size": 10}]),
        Operation("draft_sync", PRIMARY, "/d/p/d/f", 3, 4, 1, records=[{"size": 30}], may_fail=True),
        Operation(
            "draft_read", NORTH, "/d/p/d/f", 5, 6, exit_status, records=[{"size": size, "matching_size": matching_size}]
        ),
    ]
    assert find_broken_promises(operations) == promises


@pytest.mark.parametrize(
    "operation, promises",
    [
        (Operation("role_probe", PRIMARY, "/r/p/d/b", 21.5, 23, 0), set()),
        (Operation("role_probe", PRIMARY, "/r/p/d/b", 23, 24, 1), set()),
        (Operation("role_probe", PRIMARY, "/r/p/d/b", 23, 24, 0), {4}),
        (Operation("put", PRIMARY, f"{DATASET}/refused", 23, 24, 1, digest="c"), set()),
        (Operation("get", PRIMARY, FIRST, 23, 24, 1), {1}),
        (Operation("get", PRIMARY, FIRST, 23, 24, 4), {1}),
        (Operation("get", PRIMARY, SECOND, 23, 24, 4), set()),
        (Operation("get", PRIMARY, SECOND, 23, 24, 1, interface=S3, answer="503"), set()),
        (Operation("get", PRIMARY, FIRST, 23, 24, 1, interface=S3, answer="503"), {1}),
        (Operation("get", NORTH, RENAMED, 23, 24, 1), {3}),
    ],
)
def test_switch_excuses_only_writes_and_has_one_writable_site(operation, promises):
    takeover = Operation("role_probe", NORTH, "/r/p/d/a", 21, 22, 0)
    assert (
        find_broken_promises([takeover, operation], [Fault(SWITCH_DESCRIPTION, [WRITES, ROLE_CHANGE], 20, 30)])
        == promises
    )


@pytest.mark.parametrize(
    "site, start_time, is_open, promises",
    [(PRIMARY, 21, True, set()), (PRIMARY, 21, False, {2}), (PRIMARY, 23, True, {2}), (NORTH, 21, True, {2})],
)
def test_only_the_mount_of_its_writer_shows_an_open_file(site, start_time, is_open, promises):
    path = "/b/p/other/file"
    write = Operation("put", PRIMARY, path, 20, 22, 0, "whole", interface=MOUNT)
    records = [compare_open_file(b"wh", b"whol")] * is_open
    read = Operation("get", site, path, start_time, 24, 0, "partial", records=records, interface=MOUNT)
    assert find_broken_promises([write, read]) == promises


# The writer of an odd size leaves a hole of 10,000 bytes, and fills it last.
ODD_CONTENT = bytes(random.Random(0).choices(range(1, 255), k=20_001))
EVEN_CONTENT = ODD_CONTENT[:-1]
OPEN_FILE_READS = {
    "empty": (ODD_CONTENT, b"", set()),
    "prefix": (EVEN_CONTENT, EVEN_CONTENT[:5000], set()),
    "hole and part of the second half": (ODD_CONTENT, bytes(10_000) + ODD_CONTENT[10_000:15_000], set()),
    "hole being filled": (ODD_CONTENT, ODD_CONTENT[:5000] + bytes(5000) + ODD_CONTENT[10_000:], set()),
    "hole filled between two requests": (ODD_CONTENT, bytes(4096) + ODD_CONTENT[4096:], set()),
    "other byte": (EVEN_CONTENT, EVEN_CONTENT[:5000] + b"\xff", {2}),
    "other byte in the hole": (ODD_CONTENT, b"\xff" + ODD_CONTENT[1:], {2}),
    "zeros without a hole": (EVEN_CONTENT, bytes(4096) + EVEN_CONTENT[4096:], {2}),
    "zero after the hole": (ODD_CONTENT, bytes(10_001) + ODD_CONTENT[10_001:], {2}),
    "longer than the file": (EVEN_CONTENT, EVEN_CONTENT + bytes(1), {2}),
    "end within the hole": (ODD_CONTENT, bytes(5000), {2}),
    "second write without the first": (ODD_CONTENT, ODD_CONTENT[:15_000], {2}),
}


@pytest.mark.parametrize("written_content, read_content, promises", OPEN_FILE_READS.values(), ids=OPEN_FILE_READS)
def test_read_of_open_file_has_only_bytes_that_the_file_had(written_content, read_content, promises):
    path, records = "/b/p/other/file", [compare_open_file(read_content, written_content)]
    write = Operation("put", PRIMARY, path, 20, 22, 0, "whole", interface=MOUNT)
    read = Operation("get", PRIMARY, path, 21, 24, 0, "partial", records=records, interface=MOUNT)
    assert find_broken_promises([write, read]) == promises


@pytest.mark.parametrize(
    "operation, promises",
    [
        (Operation("get_redirected", NORTH, RENAMED, 21, 22, 4), set()),
        (Operation("get", NORTH, RENAMED, 21, 22, 4, interface=MOUNT, answer="EHOSTUNREACH"), set()),
        (Operation("get", NORTH, RENAMED, 21, 22, 1, interface=S3, answer="503"), set()),
        (Operation("get", NORTH, RENAMED, 31, 32, 1, interface=S3, answer="503"), {3}),
        (Operation("get", NORTH, RENAMED, 21, 22, 1, interface=S3, answer="500"), {3}),
        (Operation("get", NORTH, RENAMED, 21, 22, 1, interface=MOUNT, answer="EIO"), {3}),
        (Operation("get", NORTH, RENAMED, 21, 22, None), {3}),
        (Operation("get", NORTH, FIRST, 21, 22, 4), {3}),
        (Operation("get", NORTH, FIRST, 21, 22, 1, interface=S3, answer="503"), {3}),
        (Operation("ls", NORTH, DATASET, 21, 22, 4), {3}),
        (Operation("read_back", NORTH, FIRST, 21, 22, 1, expected_digest="a", answer="503"), set()),
        (Operation("read_back", NORTH, FIRST, 21, 22, 1, expected_digest="a"), {1}),
        (Operation("reread", NORTH, "/r/p/d/f", 21, 22, 1), {1}),
        (Operation("reread", PRIMARY, "/r/p/d/f", 21, 22, 4), {1}),
    ],
)
def test_role_change_excuses_only_refusals_of_names_that_are_not_remote_safe(operation, promises):
    assert find_broken_promises([operation], [Fault("rejoin", [ROLE_CHANGE], 20, 30)]) == promises


@pytest.mark.parametrize("retention_s, promises", [(5, set()), (6, {1})])
def test_deleted_file_is_restorable_until_its_retention_ends(retention_s, promises):
    operations = [Operation("tree_rm", PRIMARY, FIRST, start_time, start_time + 1, 0) for start_time in (1, 10, 20)]
    operations.append(Operation("tree_restore", PRIMARY, FIRST, 14, 15, 3))
    history = History(operations, [Fault("site down", [PRIMARY], 0)], retention_s)
    assert {violation.promise for violation in check_history(history)} == promises


@pytest.mark.parametrize("setting, retention_s", [('retention = "5s"', 5), ('retention = "2h"', 7200), ("", 604_800)])
def test_reads_retention_of_the_site(tmp_path, setting, retention_s):
    (tmp_path / PRIMARY).mkdir()
    (tmp_path / PRIMARY / "site.toml").write_text(f"[site]\n{setting}")
    assert read_retention_s(LocalCluster(tmp_path)) == retention_s


def test_error_for_open_staged_file_fails_verification():
    report = b'{"damaged_cell_count": 0, "error_count": 1}'
    assert not is_verified(subprocess.CompletedProcess([], 1, report, b"is open for writing and has never been closed"))
    assert is_verified(subprocess.CompletedProcess([], 0, report.replace(b"1", b"0"), b""))


@pytest.mark.parametrize(
    "is_finished, restorable_paths, expected_paths",
    [(False, [], [f"{DATASET}/absent"]), (True, [SECOND], [SECOND]), (True, [], [])],
)
def test_promoted_site_refuses_names_that_a_dataset_may_have_gained(is_finished, restorable_paths, expected_paths):
    assert list_unknown_paths(DATASET, is_finished, restorable_paths) == expected_paths
    for path in expected_paths:
        probe = Operation("probe", NORTH, path, 9, 10, 3, answer="3", expected_error="primary_unreachable")
        assert find_broken_promises([probe]) == {5}


@pytest.mark.parametrize("margin, lowest_waiting_margin, promises", [(2, None, set()), (2, 2, set()), (3, 2, {6})])
def test_reports_repair_that_starts_before_a_lower_margin(margin, lowest_waiting_margin, promises):
    records = [{"margin": margin, "lowest_waiting_margin": lowest_waiting_margin}]
    assert find_broken_promises([Operation("repair_log", NORTH, "/", 9, 9, 0, records=records)]) == promises


@pytest.mark.parametrize(
    "site, interface, exit_status, digest, promises",
    [
        (NORTH, COMMAND_LINE, 0, "a", set()),
        (PRIMARY, COMMAND_LINE, 4, None, set()),
        (PRIMARY, MOUNT, 3, None, set()),
        (PRIMARY, COMMAND_LINE, 3, None, {3}),
        (NORTH, MOUNT, 3, None, {3}),
        (NORTH, COMMAND_LINE, 1, None, {3}),
        (PRIMARY, S3, 0, "other", {2}),
    ],
)
def test_rolled_back_site_returns_or_refuses_a_remote_safe_file(site, interface, exit_status, digest, promises):
    read = Operation("rollback_get", site, FIRST, 9, 10, exit_status, digest, interface=interface)
    assert find_broken_promises([read]) == promises


@pytest.mark.parametrize("expected_error, promise", [("over_quota", 5), ("closed_proposal", 2), ("outside_grant", 2)])
def test_reports_accepted_write_that_a_restriction_forbids(expected_error, promise):
    probe = Operation("probe", PRIMARY, FIRST, 9, 10, 0, answer="0", expected_error=expected_error)
    assert find_broken_promises([probe]) == {promise}


@pytest.mark.parametrize("value, outcome", [("true", pytest.fail.Exception), ("", pytest.skip.Exception)])
def test_missing_prerequisite_fails_only_in_ci(monkeypatch, value, outcome):
    monkeypatch.setenv("CI", value)
    with pytest.raises(BaseException) as raised:
        report_missing_prerequisite("no client")
    assert raised.type is outcome


def test_rejoin_may_move_only_files_that_north_lacked():
    assert list_permitted_paths(History([*MUTATIONS, Operation("get", NORTH, FIRST, 9, 10, 0, digest="a")])) == {
        FIRST: ("a", [FIRST]),
        RENAMED: ("b", [RENAMED, SECOND, f"/reconciled{RENAMED}", f"/reconciled{SECOND}"]),
    }


def test_reads_fault_times_of_an_operator(tmp_path):
    path = tmp_path / "faults.txt"
    path.write_text("\ufeff# Comment\r\n\r\n1 2.5 none two disks\r\n 3 inf primary,wan site loss\r\n")
    assert read_fault_file(path) == [Fault("two disks", [], 1, 2.5), Fault("site loss", [PRIMARY, WAN], 3)]
    for line in ("2 1 none reversed", "1 2 south unknown site", "1 2 none", "1 nan none no time"):
        path.write_text(line)
        with pytest.raises(ValueError, match="faults.txt:1"):
            read_fault_file(path)


def test_cluster_keeps_promises_under_faults(tmp_path):
    interfaces = INTERFACES if is_required(HAS_FUSE) else (COMMAND_LINE, S3)
    # A sanitizer build has no C library.
    all_interfaces = (*interfaces, LIBRARY) if is_required(LIBRARY_PATH.exists()) else interfaces
    history = record_history(tmp_path, seed=1, duration_s=20, interfaces=all_interfaces)
    assert list(map(str, check_history(history))) == []
    reads = {(read.site, read.interface) for read in history.select_operations("get") if read.exit_status == 0}
    assert reads == set(itertools.product((PRIMARY, NORTH), interfaces))
    probes = {(item.expected_error, item.interface) for item in history.operations if item.expected_error}
    assert probes == set(itertools.product(ERROR_TABLE, all_interfaces))
    assert bool(history.select_operations("draft_read")) == (MOUNT in interfaces)
    staged_reads = {(read.site, read.exit_status) for read in history.select_operations("staged_get")}
    assert staged_reads >= {(PRIMARY, 0), (NORTH, 0), (NORTH, 4)}
    claimed_reads = [read for read in history.operations if read.claim]
    assert {read.kind for read in claimed_reads} == {"read_back", "read_back_tree"}
    assert {read.interface for read in claimed_reads} == set(interfaces)
    for command in TREE_COMMANDS:
        assert {0, 4} <= {operation.exit_status for operation in history.select_operations(command)}
    assert [operation.exit_status for operation in history.select_operations("revoke")] == [4, 0]
