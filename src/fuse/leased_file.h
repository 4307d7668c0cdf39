#pragma once

#include <atomic>

#include "fuse/writable_file.h"
#include "io/monotonic_time.h"

namespace paldera::mount {

// A file of a staging dataset while this mount has its write lease. All local writers share it.
class LeasedFile final : public WritableFile {
 public:
  using WritableFile::WritableFile;

  // The lock is held from the construction until this call, or until it is known that there is no lease.
  void set_writer(std::unique_ptr<StagedFileWriter> writer);

  bool is_open() const override { return writer_ != nullptr; }
  Task<Status> save_changes() override;
  Task<void> check_lease(std::uint64_t version) override;
  bool has_expired_attributes() const override { return get_monotonic_time() >= attribute_expiry_time_.load(); }
  Task<void> adopt_site_attributes(pb::Entry entry) override;

 private:
  void destroy_writer() override { writer_.reset(); }
  Task<Result<Buffer>> load_data(std::uint64_t offset, std::size_t size) override {
    return writer_->read_data(offset, size);
  }
  Task<Status> store_data(std::uint64_t offset, Buffer data) override;
  Task<Status> store_size(std::uint64_t size) override;
  Status store_attributes(const pb::Attributes& change) override;
  Task<Status> seal_file(DraftSeal seal, bool is_interrupted) override;
  Task<Status> publish_file() override;
  Task<void> recover_file(std::string reason, bool keeps_name) override;
  Status prepare_commit();

  std::unique_ptr<StagedFileWriter> writer_;
  bool is_modified_ = false;           // Since the last call of prepare_commit().
  bool has_attribute_change_ = false;  // The site may not have it yet.
  std::int64_t adopted_change_unix_ns_ = -1;
  std::atomic<Deadline> attribute_expiry_time_ = kNoDeadline;
};

}  // namespace paldera::mount
