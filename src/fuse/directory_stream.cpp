#include "fuse/directory_stream.h"

namespace paldera::mount {

Task<Status> DirectoryStream::seek_entry(Client& client, std::string path, std::uint64_t index) {
  // The snapshot has the directory under the name that it had then.
  if (!next_request_.at_sequence) next_request_.path = std::move(path);
  if (index < first_index_) {
    next_request_.start_after.clear();
    page_.Clear();
    first_index_ = 0;
    has_more_ = true;
  }
  while (has_more_ && find_entry(index) == nullptr) {
    CO_ASSIGN_OR_RETURN(pb::ListDirectory::Response page, co_await client.list_directory(next_request_));
    first_index_ += page_.entries_size();
    page_ = std::move(page);
    has_more_ = page_.has_more();
    if (!page_.entries().empty()) {
      next_request_.select_snapshot(page_);
      next_request_.start_after = get_sort_key(*page_.entries().rbegin());
    }
  }
  co_return Status{};
}

const pb::Entry* DirectoryStream::find_entry(std::uint64_t index) const {
  if (index < first_index_ || index - first_index_ >= static_cast<std::uint64_t>(page_.entries_size())) return nullptr;
  return &page_.entries(static_cast<int>(index - first_index_));
}

}  // namespace paldera::mount
