#include "simulation/request_fuzzing/request_workload.h"

#include <array>

#include "base/path.h"
#include "erasure/row_layout.h"
#include "metadata/state/mutations.h"
#include "proto/chunkstore.pb.h"
#include "proto/relocation.pb.h"
#include "proto/repair.pb.h"
#include "rpc/conversions.h"
#include "support/metadata_mutations.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::Message;

constexpr auto kRelativePaths =
    std::to_array<std::string_view>({"f", "g", "h", "i", "x", "y", "x/f", "x/g", "x/y", "x/y/f"});
constexpr auto kDraftKinds =
    std::to_array({pb::DRAFT_KIND_UPLOAD, pb::DRAFT_KIND_ACKNOWLEDGED, pb::DRAFT_KIND_MULTIPART});
constexpr std::size_t kMaxUsedPathCount = 6;
constexpr std::uint64_t kMaxRowBytes = 3000;

std::unique_ptr<Message> create_message(const Descriptor* type) {
  return std::unique_ptr<Message>(google::protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
}

std::unique_ptr<Message> create_response(const Descriptor* request_type) {
  return create_message(request_type->containing_type()->FindNestedTypeByName("Response"));
}

void set_path_field(Message& message, const std::string& name, std::string_view path) {
  const auto* const field = message.GetDescriptor()->FindFieldByName(name);
  if (field != nullptr) message.GetReflection()->SetString(&message, field, std::string(path));
}

}  // namespace

Task<std::vector<const Descriptor*>> list_user_request_types(SimulatedSite& site, MutatingCaller& caller) {
  std::vector<const Descriptor*> types;
  for (const auto& [name, call_count] : site.get_server(0).get_node()->get_rpc_server().get_call_counts()) {
    const Descriptor* type =
        google::protobuf::DescriptorPool::generated_pool()->FindMessageTypeByName(name + ".Request");
    const std::unique_ptr<Message> request = create_message(type);
    const std::unique_ptr<Message> response = create_response(type);
    const Status status = co_await caller.send_request(*request, *response, {.mutation_probability = 0});
    const bool is_restricted = status.has_error(ErrorCode::kPermissionDenied) &&
                               (status.get_error().message.starts_with("only servers may call") ||
                                status.get_error().message.ends_with("no admin grant for /"));
    if (!is_restricted) types.push_back(type);
  }
  co_return types;
}

RequestWorkload::RequestWorkload(MutatingCaller& primary, MutatingCaller& north, FieldMutator& mutator, Random& random,
                                 Options options)
    : primary_(primary),
      north_(north),
      mutator_(mutator),
      random_(random),
      options_(std::move(options)),
      code_(primary.get_settings().data_chunk_count(), primary.get_settings().parity_chunk_count()),
      client_id_(random.generate_uint64() | 1) {}

std::string RequestWorkload::choose_path() {
  const std::uint64_t kind = random_.generate_below(40);
  if (kind == 0 || options_.dataset_paths.empty()) return options_.grant_prefix;
  if (kind == 1) return join_path(options_.grant_prefix, choose_element(random_, kRelativePaths));
  const std::string& dataset_path = choose_element(random_, options_.dataset_paths);
  return kind < 4 ? dataset_path : join_path(dataset_path, choose_element(random_, kRelativePaths));
}

std::string RequestWorkload::choose_used_path() {
  return used_paths_.empty() ? choose_path() : choose_element(random_, used_paths_);
}

pb::Attributes RequestWorkload::generate_attributes() {
  pb::Attributes attributes;
  attributes.set_mode(0640);
  pb::ExtendedAttribute& attribute = *attributes.add_extended();
  attribute.set_name(fmt::format("user.{}", random_.generate_below(3)));
  attribute.set_value(random_.generate_bytes(4));
  return attributes;
}

Task<Status> RequestWorkload::store_rows(File& file, pb::WriteFile& write) {
  const std::string dataset_path(get_entry_dataset(primary_.get_settings(), file.path));
  const MutatingCaller::Options options{.dataset_path = dataset_path, .mutation_probability = 0.1};
  pb::OpenSegment::Request open;
  open.set_dataset_path(dataset_path);
  open.set_client_id(client_id_);
  open.set_request_serial(++request_serial_);
  CO_ASSIGN_OR_RETURN(const auto opened, co_await primary_.call_method<pb::OpenSegment>(open, options));
  const pb::Segment& segment = opened.location().segment();
  pb::AppendChunk::Request append;
  *append.mutable_capability() = opened.location().capability();
  append.set_offset(segment.length());
  if (random_.generate_below(8) == 0) {
    pb::ExtendSegment::Request extension;
    *extension.mutable_capability() = append.capability();
    extension.set_requested_length(kMaxRowBytes);
    const auto extended = co_await primary_.call_method<pb::ExtendSegment>(extension, {dataset_path});
    if (extended.is_ok()) *append.mutable_capability() = extended->capability();
  }
  for (std::uint64_t row_count = 1 + random_.generate_below(3); row_count > 0; --row_count) {
    const std::string bytes = random_.generate_bytes(1 + random_.generate_below(kMaxRowBytes));
    const EncodedRow row = encode_row(code_, {Buffer::copy_from(bytes)});
    file.bytes += bytes;
    for (std::uint32_t index = 0; index < code_.get_total_count(); ++index) {
      *append.mutable_chunk_id() = to_proto(ChunkId{SegmentId{segment.segment_id()}, index, 0});
      append.set_checksum(row.cell_checksums[index]);
      // The row is committed even if an append fails.
      const MutatingCaller::Options append_options{
          .server_id = ServerId{segment.chunks(static_cast<int>(index)).server_id()},
          .payload = row.cells[index],
          .mutation_probability = 0.02};
      std::ignore = co_await primary_.call_method<pb::AppendChunk>(append, append_options);
    }
    pb::Extent& extent = *write.add_extents() =
        metadata::make_extent(file.size, segment.segment_id(), append.offset(), row.get_cell_size());
    extent.set_length(row.length);
    extent.mutable_cell_checksums()->Assign(row.cell_checksums.begin(), row.cell_checksums.end());
    extent.set_data_checksum(row.data_checksum);
    append.set_offset(append.offset() + row.get_cell_size());
    file.size += row.length;
    file.checksum = combine_checksums(file.checksum, row.data_checksum, row.length);
  }
  co_return Status{};
}

Task<Result<pb::MutationResult>> RequestWorkload::apply_mutation(pb::Mutation mutation) {
  mutation.set_client_id(client_id_);
  mutation.set_request_serial(++request_serial_);
  if (mutation.dataset_path().empty()) {
    const auto get_dataset = mutation.has_remove_directory() ? get_directory_dataset : get_entry_dataset;
    mutation.set_dataset_path(std::string(get_dataset(primary_.get_settings(), metadata::get_target_path(mutation))));
  }
  const MutatingCaller::Options options{.dataset_path = mutation.dataset_path()};
  pb::Mutate::Request request;
  *request.add_mutations() = std::move(mutation);
  CO_ASSIGN_OR_RETURN(const auto response, co_await primary_.call_method<pb::Mutate>(request, options));
  if (response.results(0).has_entry()) used_paths_.push_back(response.results(0).entry().path());
  if (used_paths_.size() > kMaxUsedPathCount) used_paths_.pop_front();
  co_return response.results(0);
}

Task<void> RequestWorkload::write_file(File file, bool publishes) {
  pb::Mutation mutation;
  pb::WriteFile& write = *mutation.mutable_write_file();
  if (random_.generate_below(5) != 0 && !(co_await store_rows(file, write)).is_ok()) co_return;
  const std::uint64_t open_request_serial = request_serial_;
  write.set_path(file.path);
  write.set_creates_draft(file.draft_id == 0 && !publishes);
  if (write.creates_draft()) file.draft_id = random_.generate_uint64() | 1;
  write.set_draft_id(file.draft_id);
  write.set_draft_kind(file.kind);
  write.set_size(file.size);
  write.set_checksum(file.checksum);
  write.set_publishes(publishes);
  write.set_advances_version(file.kind == pb::DRAFT_KIND_STAGED);
  write.set_creates_parents(true);
  write.set_accepts_identical(true);
  if (random_.generate_below(3) == 0) *write.mutable_attributes() = generate_attributes();
  const Result<pb::MutationResult> result = co_await apply_mutation(mutation);
  if (result.is_ok() && !publishes) drafts_.push_back(file);
  if (result.is_ok() && publishes) co_await confirm_file(file, result->entry().sequence());
  if (write.extents().empty()) co_return;
  const pb::Extent& last_extent = *write.extents().rbegin();
  pb::ReleaseSegment::Request release;
  release.set_segment_id(last_extent.segment_id());
  release.set_client_id(client_id_);
  release.set_open_request_serial(open_request_serial);
  release.set_length(last_extent.chunk_offset() + last_extent.cell_size());
  const MutatingCaller::Options options{std::string(get_entry_dataset(primary_.get_settings(), file.path))};
  std::ignore = co_await primary_.call_method<pb::ReleaseSegment>(release, options);
}

Task<void> RequestWorkload::open_staged_file() {
  File file{choose_path(), random_.generate_uint64() | 1, pb::DRAFT_KIND_STAGED};
  pb::Mutation mutation;
  pb::Mutation::OpenStagedFile& open = *mutation.mutable_open_staged_file();
  open.set_path(file.path);
  open.set_draft_id(file.draft_id);
  open.set_creates_file(true);
  open.set_creates_parents(true);
  open.set_truncates(random_.generate_below(2) == 0);
  const Result<pb::MutationResult> result = co_await apply_mutation(mutation);
  if (!result.is_ok()) co_return;
  file.size = result->entry().size();
  file.checksum = result->entry().checksum();
  co_await write_file(file, random_.generate_below(2) == 0);
}

RequestWorkload::File RequestWorkload::take_draft() {
  std::swap(drafts_[random_.generate_below(drafts_.size())], drafts_.back());
  File file = std::move(drafts_.back());
  drafts_.pop_back();
  return file;
}

// Discards a draft, ends its lease, or publishes it as a part.
Task<void> RequestWorkload::end_draft() {
  const File file = take_draft();
  const MutatingCaller::Options options{std::string(get_entry_dataset(primary_.get_settings(), file.path))};
  const std::uint64_t kind = random_.generate_below(4);
  if (kind == 0) {
    pb::RenewDrafts::Request request;
    request.add_draft_ids(file.draft_id);
    request.set_ends_leases(true);
    std::ignore = co_await primary_.call_method<pb::RenewDrafts>(request, options);
    co_return;
  }
  pb::Mutation mutation = metadata::make_close(file.path, file.size, file.checksum);
  mutation.set_dataset_path(options.dataset_path);
  pb::WriteFile& write = *mutation.mutable_write_file();
  write.add_part_draft_ids(file.draft_id);
  for (const File& part : drafts_) {
    if (get_parent_path(part.path) != get_parent_path(file.path) || part.kind != file.kind) continue;
    write.add_part_draft_ids(part.draft_id);
    write.set_size(write.size() + part.size);
    write.set_checksum(combine_checksums(write.checksum(), part.checksum, part.size));
  }
  if (kind == 1) mutation.mutable_discard_draft()->set_draft_id(file.draft_id);
  std::ignore = co_await apply_mutation(mutation);
}

Task<void> RequestWorkload::change_name() {
  const std::string path = choose_used_path();
  const std::string other_path =
      join_path(get_entry_dataset(primary_.get_settings(), path), choose_element(random_, kRelativePaths));
  std::vector<pb::Mutation> mutations{metadata::make_mkdir(other_path), metadata::make_rename(path, other_path),
                                      metadata::make_rmdir(path),       metadata::make_delete(path),
                                      metadata::make_delete(path),      metadata::make_restore(path)};
  pb::Mutation::SetAttributes& change = *mutations.emplace_back().mutable_set_attributes();
  change.set_path(path);
  *change.mutable_attributes() = generate_attributes();
  pb::Mutation::MakeSymlink& symlink = *mutations.emplace_back().mutable_make_symlink();
  symlink.set_path(other_path);
  symlink.set_target("f");
  pb::Mutation::MakeHardLink& hard_link = *mutations.emplace_back().mutable_make_hard_link();
  hard_link.set_old_path(path);
  hard_link.set_new_path(other_path);
  std::ignore = co_await apply_mutation(choose_element(random_, mutations));
}

// Finishes or empties a dataset, and continues in a new one, which may be a staging dataset.
Task<void> RequestWorkload::change_dataset() {
  if (options_.dataset_paths.empty()) co_return;
  std::string& path = options_.dataset_paths[random_.generate_below(options_.dataset_paths.size())];
  pb::Mutation mutation = metadata::make_finish(path);
  mutation.mutable_finish_dataset()->set_is_aborted(random_.generate_below(2) == 0);
  if (random_.generate_below(2) == 0) std::ignore = co_await apply_mutation(mutation);
  for (int index = random_.generate_below(2) == 0 ? kRelativePaths.size() : -1; index >= 0; --index) {
    const std::string entry_path = index == 0 ? path : join_path(path, kRelativePaths[index - 1]);
    if (!(co_await apply_mutation(metadata::make_delete(entry_path))).is_ok()) {
      std::ignore = co_await apply_mutation(metadata::make_rmdir(entry_path));
    }
  }
  if (path != options_.grant_prefix) path = fmt::format("{}/d{}", options_.grant_prefix, random_.generate_below(12));
  std::ignore = co_await apply_mutation(metadata::make_mkdir(path));
  mutation.set_dataset_path(path);
  mutation.mutable_stage_dataset();
  if (random_.generate_below(2) == 0) std::ignore = co_await apply_mutation(mutation);
}

Task<void> RequestWorkload::confirm_file(const File& file, std::uint64_t file_id) {
  const MutatingCaller::Options options{.payload = Buffer::copy_from(file.bytes)};
  pb::ConfirmFileRange::Request request;
  request.set_path(file.path);
  request.set_file_id(file_id);
  request.set_payload_checksum(compute_checksum(options.payload));
  std::ignore = co_await primary_.call_method<pb::ConfirmFileRange>(request, options);
}

Task<void> RequestWorkload::read_dataset() {
  MutatingCaller& caller = random_.generate_below(3) == 0 ? north_ : primary_;
  const std::string path = choose_used_path();
  const MutatingCaller::Options options{.dataset_path = std::string(get_entry_dataset(caller.get_settings(), path)),
                                        .mutation_probability = 0.6};
  pb::ListDirectory::Request listing;
  listing.set_path(std::string(get_parent_path(path)));
  std::ignore = co_await caller.call_method<pb::ListDirectory>(listing, options);
  pb::ReadEvents::Request events;
  events.set_dataset_path(options.dataset_path);
  events.set_limit(100);
  events.set_includes_layouts(true);
  std::ignore = co_await caller.call_method<pb::ReadEvents>(events, options);
}

// Reads a layout and a cell, and reports the cell as wrong.
Task<void> RequestWorkload::read_file() {
  MutatingCaller& caller = random_.generate_below(3) == 0 ? north_ : primary_;
  pb::LookUp::Request look_up;
  look_up.set_path(choose_used_path());
  look_up.set_includes_layout(true);
  MutatingCaller::Options options{std::string(get_entry_dataset(caller.get_settings(), look_up.path()))};
  const auto found = co_await caller.call_method<pb::LookUp>(look_up, options);
  if (!found.is_ok() || found->layout().extents().empty()) co_return;
  const pb::Extent& extent = found->layout().extents(0);
  const pb::SegmentLocation& location = found->layout().segments(0);
  const auto index = static_cast<std::uint32_t>(random_.generate_below(code_.get_total_count()));
  const pb::ChunkLocation& chunk = location.segment().chunks(static_cast<int>(index));
  options.server_id = ServerId{chunk.server_id()};
  pb::ReadChunk::Request read;
  *read.mutable_chunk_id() = to_proto(ChunkId{SegmentId{extent.segment_id()}, index, chunk.generation()});
  read.set_offset(extent.chunk_offset());
  read.set_length(extent.cell_size());
  *read.mutable_capability() = location.capability();
  std::ignore = co_await caller.call_method<pb::ReadChunk>(read, options);
  pb::ReportWrongCell::Request report;
  report.set_dataset_path(options.dataset_path);
  report.set_file_id(found->entry().sequence());
  report.set_staged_id(found->entry().staged().staged_id());
  report.set_file_offset(extent.file_offset());
  report.set_chunk_index(index);
  *report.mutable_capability() = location.capability();
  std::ignore = co_await caller.call_method<pb::ReportWrongCell>(report, options);
  pb::GetLayout::Request layout;
  layout.set_dataset_path(options.dataset_path);
  layout.set_file_id(found->entry().sequence());
  if (report.staged_id() != 0) layout.mutable_staged()->set_staged_id(report.staged_id());
  std::ignore = co_await caller.call_method<pb::GetLayout>(layout, options);
}

Task<void> RequestWorkload::send_generated_request() {
  const Descriptor* type = choose_element(random_, options_.request_types);
  const std::unique_ptr<Message> request = create_message(type);
  const std::unique_ptr<Message> response = create_response(type);
  mutator_.fill_message(*request);
  // The recorded paths are mostly of other keys, or of another shard than each other.
  const std::string path = choose_used_path();
  const MutatingCaller::Options options{std::string(get_entry_dataset(primary_.get_settings(), path))};
  set_path_field(*request, "dataset_path", options.dataset_path);
  set_path_field(*request, "path", random_.generate_below(2) == 0 ? std::string_view(path) : get_parent_path(path));
  MutatingCaller& caller = random_.generate_below(3) == 0 ? north_ : primary_;
  std::ignore = co_await caller.send_request(*request, *response, options);
}

Task<void> RequestWorkload::run_operation() {
  const std::uint64_t percentile = random_.generate_below(100);
  if (percentile < 15 && !drafts_.empty()) return write_file(take_draft(), random_.generate_below(2) == 0);
  if (percentile < 20 && !drafts_.empty()) return end_draft();
  if (percentile < 35) {
    return write_file({.path = choose_path(), .kind = choose_element(random_, kDraftKinds)},
                      random_.generate_below(2) == 0);
  }
  if (percentile < 43) return open_staged_file();
  if (percentile < 70) return change_name();
  if (percentile < 72) return change_dataset();
  if (percentile < 76) return read_dataset();
  return percentile < 83 ? read_file() : send_generated_request();
}

}  // namespace paldera
