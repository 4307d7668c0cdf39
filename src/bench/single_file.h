#pragma once

#include <string>

#include "client/client.h"

namespace paldera {

struct SingleFileOptions {
  std::string path;
  std::uint64_t file_size = 4 * kGiB;
  std::uint64_t write_size = 4 * kMiB;
};

struct TransferCost {
  Duration duration{};
  Duration cpu_time{};  // Of the whole process.
};

struct SingleFileResult {
  TransferCost write;  // From the create to the acknowledged close.
  TransferCost read;
};

// Writes one file from memory and reads it, with one client on the calling thread. A second read, which is not timed,
// compares every byte.
Task<Result<SingleFileResult>> measure_single_file(Client& client, SingleFileOptions options);

}  // namespace paldera
