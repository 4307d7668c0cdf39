#include "metadata/state/staged_mutations.h"

#include "base/format_version.h"
#include "base/path.h"
#include "metadata/state/dataset_time.h"
#include "metadata/state/limits.h"
#include "metadata/state/namespace_mutations.h"
#include "metadata/state/staged_files.h"

namespace paldera::metadata {
namespace {

using Mutation = pb::Mutation;

Status check_not_directory(const PathLocation& location, std::string_view path) {
  if (location.record->entry().type() != pb::ENTRY_TYPE_DIRECTORY) return {};
  return make_error(ErrorCode::kIsDirectory, "'{}' is a directory", path);
}

class StagedMutation {
 public:
  StagedMutation(const MutationContext& context, pb::DatasetRecord& dataset)
      : context_(context),
        update_(context.get_update()),
        dataset_(dataset),
        writer_(update_, dataset),
        names_(writer_.get_names()) {}

  Status apply_mutation(const Mutation& mutation) {
    switch (mutation.operation_case()) {
      case Mutation::kMakeDirectory:
        return make_directory(mutation.make_directory());
      case Mutation::kMakeSymlink:
        return make_symlink(mutation.make_symlink());
      case Mutation::kMakeHardLink:
        return make_hard_link(mutation.make_hard_link());
      case Mutation::kOpenStagedFile:
        return open_staged_file(context_, writer_, mutation.open_staged_file());
      case Mutation::kRename:
        return rename_entry(mutation.rename());
      case Mutation::kSetAttributes:
        return set_attributes(mutation.set_attributes());
      case Mutation::kRemoveDirectory:
        return remove_directory(mutation.remove_directory());
      case Mutation::kDeleteFile:
        return delete_file(mutation.delete_file());
      default:
        return Error{ErrorCode::kInvalidArgument, "the mutation has no known operation"};
    }
  }

 private:
  Status return_entry(const pb::StagedNode& node, std::string_view path) const {
    *context_.get_result().mutable_entry() = make_staged_entry(node, path);
    return {};
  }

  // A hard link and the deletion of the first name move a file too.
  void count_move() {
    if (update_.get_format_version() < 4) return;
    dataset_.mutable_dataset()->set_staged_move_count(dataset_.dataset().staged_move_count() + 1);
  }

  // For a rename or a hard link. The caller stores the node.
  template <typename Request>
  Status change_attached_attributes(pb::StagedNode& node, const Request& request) const {
    if (!request.has_attributes() || update_.get_format_version() < 3) return {};
    RETURN_IF_ERROR(check_attribute_change(update_, node.entry(), request.attributes(), request.old_path()));
    change_staged_attributes(update_, node, request.attributes());
    return {};
  }

  Status make_directory(const Mutation::MakeDirectory& request) {
    ASSIGN_OR_RETURN(const PathLocation location, names_.resolve_path(request.path()));
    if (location.record && request.creates_parents() && location.record->entry().type() == pb::ENTRY_TYPE_DIRECTORY) {
      pb::StagedNode node = writer_.read_node(location);
      if (!request.is_implicit()) node.mutable_entry()->clear_is_implicit();
      store_staged_node(update_, node);
      return return_entry(node, request.path());
    }
    RETURN_IF_ERROR(check_staged_creation(context_, writer_, request.path(), location, request.creates_parents()));
    pb::StagedNode node = writer_.make_node(pb::ENTRY_TYPE_DIRECTORY, request.attributes());
    node.mutable_entry()->set_is_implicit(request.is_implicit());
    writer_.link_node(node, request.path(), location);
    return return_entry(node, request.path());
  }

  Status make_symlink(const Mutation::MakeSymlink& request) {
    ASSIGN_OR_RETURN(const PathLocation location, names_.resolve_path(request.path()));
    RETURN_IF_ERROR(check_staged_creation(context_, writer_, request.path(), location, false));
    pb::StagedNode node = writer_.make_node(pb::ENTRY_TYPE_SYMLINK, request.attributes());
    node.mutable_entry()->set_symlink_target(request.target());
    writer_.link_node(node, request.path(), location);
    return return_entry(node, request.path());
  }

  Status make_hard_link(const Mutation::MakeHardLink& request) {
    ASSIGN_OR_RETURN(const PathLocation source, names_.find_entry(request.old_path()));
    RETURN_IF_ERROR(check_not_directory(source, request.old_path()));
    ASSIGN_OR_RETURN(const PathLocation destination, names_.resolve_path(request.new_path()));
    RETURN_IF_ERROR(check_staged_creation(context_, writer_, request.new_path(), destination, false));
    pb::StagedNode node = writer_.read_node(source);
    if (node.links_size() >= kMaxHardLinkCount) {
      return make_error(ErrorCode::kLimitExceeded, "'{}' has {} links, which is the limit", request.old_path(),
                        node.links_size());
    }
    RETURN_IF_ERROR(change_attached_attributes(node, request));
    record_staged_change(update_, node);
    if (update_.get_format_version() >= 3)
      node.mutable_entry()->set_binding_unix_ns(advance_dataset_time(update_, dataset_));
    writer_.link_node(node, request.new_path(), destination);
    count_move();
    return return_entry(node, request.new_path());
  }

  Status check_rename_target(const Mutation::Rename& request, bool is_directory, const PathLocation& target) const {
    const std::string& path = request.new_path();
    if (!target.record || request.keeps_target()) return check_staged_creation(context_, writer_, path, target, false);
    if (!is_directory) return check_not_directory(target, path);
    return check_directory_removal(names_, target.record->entry().sequence(), target.record->entry(), path, false);
  }

  Status rename_entry(const Mutation::Rename& request) {
    ASSIGN_OR_RETURN(const PathLocation source, names_.find_entry(request.old_path()));
    pb::StagedNode node = writer_.read_node(source);
    const bool is_directory = node.entry().type() == pb::ENTRY_TYPE_DIRECTORY;
    if (is_directory) RETURN_IF_ERROR(check_directory_move(request, node.subtree_path_bytes(), node.subtree_depth()));
    ASSIGN_OR_RETURN(const PathLocation target, names_.resolve_path(request.new_path()));
    if (target.record && target.record->entry().sequence() == get_staged_id(node) && !request.keeps_target()) {
      return return_entry(node, request.new_path());
    }
    RETURN_IF_ERROR(check_rename_target(request, is_directory, target));
    RETURN_IF_ERROR(change_attached_attributes(node, request));
    node.mutable_entry()->clear_is_implicit();
    node.mutable_entry()->set_binding_unix_ns(advance_dataset_time(update_, dataset_));
    writer_.link_node(node, request.new_path(), target);
    writer_.unlink_node(node, request.old_path(), source.directory_id);
    count_move();
    return return_entry(node, request.new_path());
  }

  Status set_attributes(const Mutation::SetAttributes& request) {
    ASSIGN_OR_RETURN(const PathLocation location, names_.find_entry(request.path()));
    pb::StagedNode node = writer_.read_node(location);
    RETURN_IF_ERROR(check_attribute_change(update_, node.entry(), request.attributes(), request.path()));
    change_staged_attributes(update_, node, request.attributes());
    store_staged_node(update_, node);
    return return_entry(node, request.path());
  }

  Status remove_directory(const Mutation::RemoveDirectory& request) {
    ASSIGN_OR_RETURN(const PathLocation location, names_.find_entry(request.path()));
    pb::StagedNode node = writer_.read_node(location);
    RETURN_IF_ERROR(check_directory_removal(names_, get_staged_id(node), node.entry(), request.path(),
                                            request.requires_implicit()));
    writer_.unlink_node(node, request.path(), location.directory_id);
    return {};
  }

  Status delete_file(const Mutation::DeleteFile& request) {
    const std::string& path = request.path();
    ASSIGN_OR_RETURN(const PathLocation location, names_.find_entry(path));
    RETURN_IF_ERROR(check_not_directory(location, path));
    pb::StagedNode node = writer_.read_node(location);
    if (request.has_closed_staged_version() && has_conditional_deletion(update_.get_format_version())) {
      RETURN_IF_ERROR(check_no_writer(node, path));
      if (get_staged_version(node) != request.closed_staged_version()) {
        return make_error(ErrorCode::kConflict, "'{}' has version {}, expected {}", path, get_staged_version(node),
                          request.closed_staged_version());
      }
    }
    writer_.unlink_node(node, path, location.directory_id);
    return {};
  }

  const MutationContext& context_;
  ShardUpdate& update_;
  pb::DatasetRecord& dataset_;
  StagedWriter writer_;
  const DatasetReader& names_;
};

}  // namespace

Status change_staged_entry(const MutationContext& context, pb::DatasetRecord& dataset, const Mutation& mutation) {
  RETURN_IF_ERROR(check_dataset_open(dataset));
  return StagedMutation(context, dataset).apply_mutation(mutation);
}

Status record_staged_md5(const MutationContext& context, const Mutation::RecordMd5& request) {
  ShardUpdate& update = context.get_update();
  ASSIGN_OR_RETURN(pb::StagedNode node,
                   find_staged_file(update.get_store(), context.get_dataset_path(), request.staged().staged_id()));
  if (get_staged_version(node) != request.staged().version()) return {};
  node.mutable_entry()->set_md5(request.md5());
  store_staged_node(update, node);
  return {};
}

Status check_staged_creation(const MutationContext& context, const StagedWriter& writer, std::string_view path,
                             const PathLocation& location, bool creates_parents) {
  RETURN_IF_ERROR(check_free_name(path, location, creates_parents));
  const std::uint64_t sequence = find_staging_blocker(writer.get_record(), context.get_update().get_role());
  if (sequence == 0 || context.is_reconciliation(writer.get_record().dataset())) return {};
  return context.request_acknowledgement(sequence, make_unreleased_name_error(path, sequence));
}

Status check_staged_replacement(const MutationContext& context, const StagedWriter& writer, const pb::WriteFile& write,
                                const PathLocation& location) {
  RETURN_IF_ERROR(check_dataset_open(writer.get_record()));
  if (!location.record || !write.accepts_identical()) {
    return check_staged_creation(context, writer, write.path(), location, write.creates_parents());
  }
  RETURN_IF_ERROR(check_not_directory(location, write.path()));
  return check_no_writer(writer.read_node(location), write.path());
}

}  // namespace paldera::metadata
