"""Damages the RocksDB table files of a stopped server."""

import ctypes
import ctypes.util
from dataclasses import dataclass
from pathlib import Path

ROCKSDB = ctypes.CDLL(ctypes.util.find_library("rocksdb"))
FORCE_BOTTOMMOST_COMPACTION = 2


@dataclass(frozen=True)
class TableFile:
    path: Path
    smallest_key: bytes

    def begins_in_table(self, table):
        """`table` is the first byte of the state machine's keys, which follows the key type and the shard."""
        return self.smallest_key[:1] == b"d" and self.smallest_key[3:4] == table

    def flip_bit_in_first_block(self):
        content = bytearray(self.path.read_bytes())
        content[10] ^= 1
        self.path.write_bytes(content)


def call_rocksdb(name, *arguments, result_type=ctypes.c_void_p):
    function = getattr(ROCKSDB, f"rocksdb_{name}")
    function.restype = result_type
    result = function(*arguments)
    return ctypes.c_void_p(result) if result_type is ctypes.c_void_p else result


def split_table_files(server, file_bytes):
    """Compact the server's store into one level of small files, as a large store has. Return them in key order."""
    directory = server.state_directory / "metadata"
    options, compaction_options = call_rocksdb("options_create"), call_rocksdb("compactoptions_create")
    call_rocksdb("options_set_compression", options, 0)
    call_rocksdb("options_set_level_compaction_dynamic_level_bytes", options, 1)
    call_rocksdb("options_set_target_file_size_base", options, ctypes.c_uint64(file_bytes))
    call_rocksdb("compactoptions_set_bottommost_level_compaction", compaction_options, FORCE_BOTTOMMOST_COMPACTION)
    error = ctypes.c_char_p()
    database = call_rocksdb("open", options, bytes(directory), ctypes.byref(error))
    assert error.value is None
    no_key = (None, ctypes.c_size_t(0))
    call_rocksdb("compact_range_opt", database, compaction_options, *no_key, *no_key)
    live_files = call_rocksdb("livefiles", database)
    files = []
    for index in range(call_rocksdb("livefiles_count", live_files, result_type=ctypes.c_int)):
        name = call_rocksdb("livefiles_name", live_files, index, result_type=ctypes.c_char_p)
        key_size = ctypes.c_size_t()
        key = call_rocksdb("livefiles_smallestkey", live_files, index, ctypes.byref(key_size))
        files.append(TableFile(directory / name.decode().lstrip("/"), ctypes.string_at(key, key_size.value)))
    call_rocksdb("livefiles_destroy", live_files)
    call_rocksdb("close", database)
    call_rocksdb("compactoptions_destroy", compaction_options)
    call_rocksdb("options_destroy", options)
    return sorted(files, key=lambda file: file.smallest_key)
