#include "fuse/directory_stream.h"

namespace paldera::mount {

Task<Status> DirectoryStream::seek_entry(Client& client, NodeState directory, std::uint64_t index, bool keeps_indexes) {
  if (index < first_index_) {
    next_request_.start_after.clear();
    page_.Clear();
    first_index_ = 0;
    has_more_ = true;
  }
  while (has_more_ && find_entry(index) == nullptr) {
    // A snapshot has the directory under the name that it had then.
    if (!has_snapshot_) next_request_.path = directory.path;
    CO_ASSIGN_OR_RETURN(pb::ListDirectory::Response page, co_await client.list_directory(next_request_));
    if (!has_snapshot_) CO_RETURN_IF_ERROR(co_await check_directory(client, directory));
    if (keeps_indexes && (page.entries().empty() ? !has_snapshot_ : page.entries(0).has_staged())) {
      Checksum checksum = 0;
      for (const pb::Entry& entry : page.entries()) checksum = compute_checksum(as_byte_span(entry.path()), checksum);
      if (name_checksums_.try_emplace(first_index_ + page_.entries_size(), checksum).first->second != checksum) {
        co_return Error{ErrorCode::kExpired, "the staged directory has changed since this part of it was listed"};
      }
    }
    first_index_ += page_.entries_size();
    page_ = std::move(page);
    page_start_after_ = next_request_.start_after;
    has_more_ = page_.has_more();
    if (!page_.entries().empty()) {
      has_snapshot_ = !page_.entries(0).has_staged();
      next_request_.select_snapshot(page_);
      next_request_.start_after = get_sort_key(*page_.entries().rbegin());
    }
  }
  co_return Status{};
}

DirectoryStream DirectoryStream::make_checkpoint() const {
  if (!has_snapshot_) return *this;
  DirectoryStream checkpoint;
  checkpoint.next_request_ = next_request_;
  checkpoint.next_request_.start_after = page_start_after_;
  checkpoint.first_index_ = first_index_;
  checkpoint.has_snapshot_ = true;
  return checkpoint;
}

const pb::Entry* DirectoryStream::find_entry(std::uint64_t index) const {
  if (index < first_index_ || index - first_index_ >= static_cast<std::uint64_t>(page_.entries_size())) return nullptr;
  return &page_.entries(static_cast<int>(index - first_index_));
}

}  // namespace paldera::mount
