#include "client/live_file_reader.h"

#include "client/stored_file_reader.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// Whether `current` can be `known` or a later version of it. A site that was rolled back gives the staged id to another
// file, and the versions to other bytes.
bool continues_history(const pb::Entry& known, const pb::Entry& current) {
  if (known.inode_number() != current.inode_number()) return false;
  const std::uint64_t known_version = known.staged().version();
  return current.staged().version() == known_version ? current.checksum() == known.checksum()
                                                     : current.staged().version() > known_version;
}

// Reads through a StoredFileReader of the newest version, and replaces it when there is a newer one.
class VersionFollower final : public LiveFileReader {
 public:
  VersionFollower(ReadContext& context, pb::Entry entry) : context_(context), entry_(std::move(entry)) {
    request_.set_dataset_path(std::string(get_entry_dataset(context.site.get_settings(), entry_.path())));
    request_.mutable_staged()->set_staged_id(entry_.staged().staged_id());
    read_lease_ = context.leases.lease_version(request_.dataset_path(), request_.staged());
  }

  const pb::Entry& get_entry() const override { return entry_; }

  Task<Status> refresh_entry() override { co_return to_status(co_await fetch_page(kMaxFileBytes, 0)); }

  // The range comes from one version, unless the writer replaces that before all pages of its layout are fetched. It
  // then comes page by page, each from the newest version.
  Task<Result<BufferList>> read_range(std::uint64_t offset, std::uint64_t size) override {
    const std::uint64_t end_offset = std::min(offset, kMaxFileBytes) + std::min(size, kMaxFileBytes);
    const Deadline deadline = context_.site.get_operation_deadline();
    BufferList buffers;
    for (bool reads_pages = false; offset < end_offset;) {
      std::shared_ptr<FileReader> reader = reads_pages ? nullptr : reader_;
      const std::uint64_t known_version = reader ? reader->get_entry().staged().version() : 0;
      CO_ASSIGN_OR_RETURN(pb::GetLayout::Response page, co_await fetch_page(offset, known_version));
      if (offset >= page.entry().size()) break;
      const std::uint64_t limit = std::min(end_offset, reads_pages ? page.layout().end_offset() : page.entry().size());
      if (page.entry().staged().version() != known_version) {
        reader_ = reader = StoredFileReader::open_file(context_, request_.dataset_path(), page.entry(),
                                                       std::move(*page.mutable_layout()), offset);
      }
      Result<BufferList> part = co_await reader->read_range(offset, limit - offset);
      if (part.has_error(ErrorCode::kExpired) && context_.site.get_clock().get_time() < deadline) {
        reads_pages = true;
        continue;
      }
      CO_RETURN_IF_ERROR(part);
      std::ranges::move(*part, std::back_inserter(buffers));
      if (limit == page.entry().size()) break;
      offset = limit;
    }
    co_return buffers;
  }

  Task<Result<std::optional<pb::Entry>>> find_appended_version(std::uint64_t size, Checksum checksum) override {
    pb::Entry entry = entry_;
    while (size < entry.size()) {
      CO_ASSIGN_OR_RETURN(const pb::GetLayout::Response page, co_await fetch_page(size, 0));
      entry = page.entry();
      for (const pb::Extent& extent : page.layout().extents()) {
        const std::uint64_t end_offset = extent.file_offset() + extent.length();
        if (extent.file_offset() < size) {
          CO_ASSIGN_OR_RETURN(const BufferList suffix, co_await read_range(size, end_offset - size));
          checksum = compute_checksum(suffix, checksum);
        } else {
          checksum = extend_checksum_with_zeros(checksum, extent.file_offset() - size);
          checksum = combine_checksums(checksum, extent.data_checksum(), extent.length());
        }
        size = end_offset;
      }
      const std::uint64_t page_end_offset = std::max(size, std::min(page.layout().end_offset(), entry.size()));
      checksum = extend_checksum_with_zeros(checksum, page_end_offset - size);
      size = page_end_offset;
    }
    co_return size == entry.size() && checksum == entry.checksum() ? std::optional(entry) : std::nullopt;
  }

 private:
  Task<Result<pb::GetLayout::Response>> fetch_page(std::uint64_t offset, std::uint64_t known_version) {
    pb::GetLayout::Request request = request_;
    request.set_offset(offset);
    request.set_known_version(known_version);
    const pb::Entry known_entry = entry_;  // Before the request, because calls overlap.
    CO_ASSIGN_OR_RETURN(auto page, co_await context_.site.call_dataset<pb::GetLayout>(request.dataset_path(), request));
    if (!continues_history(known_entry, page.entry())) {
      co_return make_error(ErrorCode::kExpired, "the site was rolled back, and no longer has version {} of {}",
                           known_entry.staged().version(), known_entry.path());
    }
    const std::uint64_t version = page.entry().staged().version();
    if (version >= entry_.staged().version()) entry_ = page.entry();
    if (reader_ && reader_->get_entry().staged().version() < version) reader_.reset();  // Its lease keeps space.
    co_return page;
  }

  ReadContext& context_;
  pb::Entry entry_;
  pb::GetLayout::Request request_;
  std::shared_ptr<void> read_lease_;
  std::shared_ptr<FileReader> reader_;
};

}  // namespace

std::unique_ptr<LiveFileReader> make_live_reader(ReadContext& context, pb::Entry entry) {
  return std::make_unique<VersionFollower>(context, std::move(entry));
}

}  // namespace paldera
