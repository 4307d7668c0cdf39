#pragma once

#include <filesystem>
#include <memory>

#include "io/event_loop.h"
#include "io/key_value_store.h"

namespace paldera {

// Runs before every opening of the store's directory, which exists. An error fails the store without damaging it.
using StoreDirectoryCheck = std::function<Status(const std::filesystem::path&)>;

// Opens or creates the store in `directory`. A corrupt store opens as failed; one that another process has open is
// kConflict. Its caches and write buffers use about `memory_bytes`. Damaged stores are set aside as
// `directory`.damaged-1, -2 and so on.
Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(EventLoop& loop, const std::filesystem::path& directory,
                                                          std::uint64_t memory_bytes,
                                                          StoreDirectoryCheck check_directory = {});

}  // namespace paldera
