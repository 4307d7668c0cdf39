#pragma once

#include <rocksdb/db.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <memory>
#include <vector>

#include "base/check.h"

namespace paldera {

// Opens the RocksDB directory of a store that is not in use. Its compactions write files of `target_file_bytes`.
inline std::unique_ptr<rocksdb::DB> open_raw_database(const std::filesystem::path& directory,
                                                      std::uint64_t target_file_bytes) {
  rocksdb::Options options;
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  options.target_file_size_base = target_file_bytes;
  rocksdb::DB* handle = nullptr;
  CHECK(rocksdb::DB::Open(options, directory, &handle).ok());
  return std::unique_ptr<rocksdb::DB>(handle);
}

inline rocksdb::Status compact_database(rocksdb::DB& database) {
  rocksdb::CompactRangeOptions options;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  return database.CompactRange(options, nullptr, nullptr);
}

// Compacts a store into one level of small files, as a large store has, and returns them in the order of their keys.
inline std::vector<rocksdb::LiveFileMetaData> split_table_files(const std::filesystem::path& directory,
                                                                std::uint64_t target_file_bytes) {
  const std::unique_ptr<rocksdb::DB> database = open_raw_database(directory, target_file_bytes);
  CHECK(compact_database(*database).ok());
  std::vector<rocksdb::LiveFileMetaData> files;
  database->GetLiveFilesMetaData(&files);
  std::ranges::sort(files, {}, &rocksdb::LiveFileMetaData::smallestkey);
  return files;
}

inline void flip_file_bit(const std::filesystem::path& path, std::streamoff offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  CHECK(file.seekp(offset).put(static_cast<char>(byte ^ 1)).good());
}

}  // namespace paldera
