#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <memory>

#include "base/result.h"

// What keeps a RocksDB database readable on a full file system.
namespace paldera {

// Forwards RocksDB's warnings to the server's log. RocksDB's own logger aborts the process at the first message after a
// failed write to its file.
std::shared_ptr<rocksdb::Logger> create_rocksdb_logger();

// kFull if the file system of `directory` has no space for the memtables of `database`. A flush that fails would end
// all use of the database, whereas one that is not attempted leaves it readable and writable.
Status check_flush_space(rocksdb::DB& database, const std::filesystem::path& directory);

}  // namespace paldera
