#pragma once

#include "s3/call.h"

namespace paldera::s3 {

// Whether `directory` was made only as a parent. One that has returned with its mode or owner counts as explicit.
bool is_implicit_directory(const pb::Entry& directory);

// In S3 a prefix exists only while it has objects. Removes the ancestors of `deleted_paths` that are empty and were
// made only as parents, as far as the key may. A concurrent close either prevents a removal or makes its parents again.
Task<Status> remove_implicit_directories(Client& client, std::vector<std::string> deleted_paths);

// The first stored row of an upload creates its dataset. Removes the dataset of the call's path, whatever the key's
// delete grants, if it is implicit and has neither an event nor a draft.
Task<Status> remove_unused_dataset(Call& call);

}  // namespace paldera::s3
