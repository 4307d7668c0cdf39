#pragma once

#include "client/site_connection.h"

namespace paldera {

Error make_other_bytes_error(std::string_view path);

// The implementation of Client::confirm_repeated_write().
Task<Result<pb::Entry>> confirm_repeated_write(SiteConnection& site, std::string path, std::uint64_t size,
                                               std::optional<Checksum> checksum, Client::BlockSource read_block);

// The id of the deleted file that keeps the name `path` from being released, if a server finds that it has the bytes of
// `read_block`; otherwise 0.
Task<std::uint64_t> find_identical_deleted_file(SiteConnection& site, std::string path, std::uint64_t size,
                                                Checksum checksum, Client::BlockSource read_block);

}  // namespace paldera
