#include "fuse/leased_file.h"

#include "base/log.h"

namespace paldera::mount {

void LeasedFile::set_writer(std::unique_ptr<StagedFileWriter> writer) {
  writer_ = std::move(writer);
  *extended_attributes_.mutable_extended() = writer_->get_entry().attributes().extended();
  attribute_expiry_time_ = get_monotonic_time() + kAttributeLifetime;
}

Task<Status> LeasedFile::store_data(std::uint64_t offset, Buffer data) {
  is_modified_ = true;
  return writer_->write_data(offset, std::move(data));
}

Task<Status> LeasedFile::store_size(std::uint64_t size) {
  is_modified_ = true;
  return writer_->truncate_file(size);
}

Status LeasedFile::store_attributes(const pb::Attributes& change) {
  if (change.ByteSizeLong() == 0) return {};
  has_attribute_change_ |=
      change.has_mode() || change.has_user_id() || change.has_group_id() || change.extended_size() > 0;
  return writer_->change_attributes(change);
}

// The file keeps the time that fstat() has shown, which git and make remember.
Status LeasedFile::prepare_commit() {
  RETURN_IF_ERROR(final_status_);
  if (!std::exchange(is_modified_, false)) return {};
  pb::Attributes change;
  change.set_modification_unix_ns(get_node().attributes.modification_unix_ns);
  // If the attributes are at their limit, the time is that of the commit, which reports any other error.
  static_cast<void>(writer_->change_attributes(change));
  return {};
}

Task<Status> LeasedFile::save_changes() {
  CO_RETURN_IF_ERROR(prepare_commit());
  co_return to_status(co_await writer_->sync_file());
}

Task<Status> LeasedFile::seal_file(DraftSeal seal, bool /*is_interrupted*/) {
  CO_RETURN_IF_ERROR(prepare_commit());
  co_return co_await writer_->seal_file(std::move(seal));
}

Task<void> LeasedFile::check_lease(std::uint64_t version) {
  const auto is_foreign = [&] { return version > writer_->get_entry().staged().version(); };
  if (!is_foreign()) co_return;
  static_cast<void>(co_await writer_->sync_file());  // The version may be one whose reply is on its way.
  if (!is_foreign()) co_return;
  final_status_ = make_error(ErrorCode::kExpired, "the write lease has ended, and the site has version {}", version);
  co_await recover_file(final_status_.get_error().message, true);
}

// Every change of a staged file's attributes advances its change time, which therefore orders the entries.
Task<void> LeasedFile::adopt_site_attributes(pb::Entry entry) {
  attribute_expiry_time_ = get_monotonic_time() + kAttributeLifetime;
  if (entry.change_unix_ns() <= adopted_change_unix_ns_) co_return;
  if (has_attribute_change_ && !(co_await save_changes()).is_ok()) co_return;
  has_attribute_change_ = false;
  if (writer_->get_entry().change_unix_ns() > entry.change_unix_ns()) entry = writer_->get_entry();
  adopted_change_unix_ns_ = entry.change_unix_ns();
  adopt_permissions(entry);
  *extended_attributes_.mutable_extended() = entry.attributes().extended();
}

Task<Status> LeasedFile::publish_file() {
  CO_RETURN_IF_ERROR(prepare_commit());
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await writer_->close_file());
  complete_file(entry);
  co_return Status{};
}

// As on a local disk, the file keeps what was written.
Task<void> LeasedFile::recover_file(std::string reason, bool /*keeps_name*/) {
  log_warning("{} is marked incomplete if it has changed: {}", get_node().path, reason);
  final_status_ = co_await save_changes();
  pb::Entry entry = writer_->get_entry();
  entry.mutable_staged()->set_is_open(false);
  static_cast<void>(co_await writer_->abandon_file());  // After a failure the lease expires.
  complete_file(final_status_.is_ok() ? std::optional(entry) : std::nullopt);
}

}  // namespace paldera::mount
