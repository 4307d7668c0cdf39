#pragma once

#include "fuse/writable_file.h"

namespace paldera::mount {

// A new file of an ordinary dataset. It is a draft until it is published, recovered or discarded.
class DraftFile final : public WritableFile {
 public:
  // `writer` has claimed its path.
  DraftFile(const Dependencies& dependencies, NodeId node_id, FileIdentity identity,
            std::unique_ptr<FileWriter> writer);

  bool change_basic_attributes(const pb::Attributes& change) override { return change_unsealed_attributes(change); }
  bool is_open() const override { return writer_ != nullptr; }
  Task<Status> save_changes() override;
  Task<Status> reserve_name() override { return save_for_publication(true); }
  Task<Status> update_name_reservation() override;

 private:
  void destroy_writer() override { writer_.reset(); }
  Task<Result<Buffer>> load_data(std::uint64_t offset, std::size_t size) override {
    return writer_->read_data(offset, size);
  }
  Task<Status> store_data(std::uint64_t offset, Buffer data) override;
  Task<Status> store_size(std::uint64_t size) override;
  // Each commit takes all attributes from the node.
  Status store_attributes(const pb::Attributes& /*change*/) override { return {}; }
  TimePoint find_oldest_unsaved_time() override { return writer_->find_oldest_unsaved_time(); }
  bool has_content() const override { return is_written_ || !extended_attributes_.extended().empty(); }
  Task<Status> seal_file(DraftSeal seal, bool is_interrupted) override;
  bool prepare_doubtful_publication(WriterOutcome outcome) override;
  Task<Status> publish_file() override;
  Task<void> recover_file(std::string reason, bool keeps_name) override;
  Status prepare_commit();
  // See FileWriter::set_ancestor_ids().
  void restrict_node();
  // Saves the draft also if the reservation fails.
  Task<Status> save_for_publication(bool reserves_name);
  Task<Status> save_with_reservation(bool is_reserved);
  // After a reservation, which has created the removed directory of the file with a new identity.
  Task<void> adopt_recreated_directory();

  std::unique_ptr<FileWriter> writer_;
  bool is_written_ = false;
  bool is_saved_ = false;  // The draft has every change of the bytes.
  bool has_acknowledged_draft_ = false;
  bool is_name_reserved_ = false;
};

}  // namespace paldera::mount
