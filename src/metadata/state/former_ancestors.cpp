#include "metadata/state/former_ancestors.h"

#include <span>

#include "base/path.h"
#include "metadata/state/directory_access.h"
#include "metadata/state/removed_directories.h"
#include "topology/inherited_access.h"

namespace paldera::metadata {
namespace {

// The stored access of each ancestor at one depth, from the top down.
struct AncestorPair {
  pb::Attributes former;
  pb::Attributes current;
  bool is_replaced = true;
};

std::optional<pb::Attributes> find_restriction(const std::vector<AncestorPair>& ancestors, const pb::Attributes& file) {
  pb::Attributes former = make_default_access();
  pb::Attributes current = former;
  bool is_exposed = false;
  for (const AncestorPair& ancestor : ancestors) {
    former.MergeFrom(ancestor.former);
    current.MergeFrom(ancestor.current);
    is_exposed |= ancestor.is_replaced && ancestor.former.ByteSizeLong() > 0 && loses_restrictions(former, current);
  }
  if (!is_exposed && !changes_inherited_access(former, current, file)) return std::nullopt;
  pb::Attributes restriction = get_access_attributes(file);
  restrict_to_owner(restriction);
  store_inherited_owner(restriction, former);
  return restriction;
}

Result<std::vector<AncestorPair>> list_outer_ancestors(const MutationContext& context, std::uint64_t former_root_id,
                                                       std::uint64_t current_root_id) {
  const pb::OuterAncestors& outer = context.get_operation().outer_ancestors();
  if (outer.former().empty() || outer.former_root_id() != former_root_id ||
      outer.current_root_id() != current_root_id) {
    return context.request_outer_ancestors(former_root_id);
  }
  std::vector<AncestorPair> ancestors;
  for (int index = 0; index < outer.former_size(); ++index) {
    ancestors.push_back(
        {outer.former(index), outer.current(index), std::cmp_greater_equal(index, outer.common_count())});
  }
  return ancestors;
}

}  // namespace

std::vector<std::uint64_t> list_ancestor_ids(const KeyValueReader& store, const pb::DatasetRecord& dataset,
                                             std::string_view path) {
  const DatasetReader reader(store, dataset);
  std::vector<std::uint64_t> ids{dataset.dataset().parent_sequence()};
  for (std::size_t depth = get_path_depth(reader.get_path()) + 1; depth < get_path_depth(path); ++depth) {
    const std::string sort_key = make_sort_key(get_base_name(get_path_prefix(path, depth)), pb::ENTRY_TYPE_DIRECTORY);
    const auto directory =
        reader.find_version(ids.size() == 1 ? kRootDirectoryId : ids.back(), sort_key, kLatestSequence);
    if (!directory) break;
    ids.push_back(directory->entry().sequence());
  }
  return ids;
}

AncestorIds infer_ancestor_ids(const KeyValueReader& store, const pb::DatasetRecord& dataset, std::string_view path,
                               std::uint64_t deletion_sequence) {
  const DatasetReader reader(store, dataset);
  bool is_replaced = dataset.removal_sequence() > deletion_sequence;
  AncestorIds ids;
  ids.Add(is_replaced ? kRemovedDirectoryId : dataset.dataset().parent_sequence());
  for (std::size_t depth = get_path_depth(reader.get_path()) + 1; depth < get_path_depth(path); ++depth) {
    const Result<PathLocation> directory = reader.find_entry(get_path_prefix(path, depth));
    is_replaced |= !directory.is_ok() || get_binding_sequence(*directory->record) > deletion_sequence;
    ids.Add(is_replaced ? kRemovedDirectoryId : directory->record->entry().sequence());
  }
  return ids;
}

Result<AncestorPlan> plan_ancestors(const MutationContext& context, const pb::DatasetRecord& dataset,
                                    std::string_view path, const AncestorIds& former_ids,
                                    const pb::Attributes& file_attributes) {
  const KeyValueReader& store = context.get_update().get_store();
  const std::span ancestor_ids(former_ids.data(), former_ids.size());
  const std::vector<std::uint64_t> current_ids = list_ancestor_ids(store, dataset, path);
  // A directory that still has its path is where its owner has put it, whatever lies above it now.
  std::size_t common_count = current_ids.size();
  while (common_count > 0 && current_ids[common_count - 1] != ancestor_ids[common_count - 1]) --common_count;
  AncestorPlan plan;
  if (common_count == ancestor_ids.size()) return plan;

  const auto find_access = [&](std::uint64_t directory_id, std::size_t index) -> std::optional<pb::Attributes> {
    if (directory_id == kRemovedDirectoryId) {
      const std::size_t depth = get_path_depth(dataset.dataset().path()) + index;
      return read_removed_directory_access(store, dataset.dataset_id(), get_path_prefix(path, depth));
    }
    const std::optional<pb::DirectoryAccess> access = find_directory_access(store, dataset, directory_id);
    return access ? std::optional(access->attributes()) : std::nullopt;
  };
  std::vector<AncestorPair> inner_ancestors;
  bool has_difference = common_count == 0;
  for (std::size_t index = 1; index < ancestor_ids.size(); ++index) {
    const bool is_replaced = index >= common_count;
    const std::optional<pb::Attributes> former =
        find_access(is_replaced ? ancestor_ids[index] : current_ids[index], index);
    std::optional<pb::Attributes> current;
    if (index < current_ids.size()) {
      current = find_access(current_ids[index], index);
    } else if (!dataset.dataset().has_staging()) {  // Staged directories have no ids, and may admit anybody.
      current = plan.missing_directories.emplace_back(former.value_or(pb::Attributes{}));
    }
    const AncestorPair& ancestor = inner_ancestors.emplace_back(former.value_or(make_unknown_access()),
                                                                current.value_or(pb::Attributes{}), is_replaced);
    has_difference |= !is_same_access(ancestor.former, ancestor.current);
  }
  if (!has_difference) return plan;
  const std::uint64_t former_root_id = common_count == 0 ? ancestor_ids.front() : current_ids.front();
  ASSIGN_OR_RETURN(std::vector<AncestorPair> ancestors,
                   list_outer_ancestors(context, former_root_id, current_ids.front()));
  ancestors.insert(ancestors.end(), inner_ancestors.begin(), inner_ancestors.end());
  plan.restriction = find_restriction(ancestors, file_attributes);
  return plan;
}

void restore_ancestors(DatasetWriter& writer, const AncestorPlan& plan, std::string_view path, PathLocation& location) {
  CHECK(plan.missing_directories.size() == location.missing_directory_count);
  for (const pb::Attributes& access : plan.missing_directories) {
    pb::Event event = make_event(pb::EVENT_TYPE_MAKE_DIRECTORY,
                                 get_path_prefix(path, get_path_depth(path) - location.missing_directory_count--));
    if (access.ByteSizeLong() > 0) *event.mutable_attributes() = access;
    const PathLocation parent{.directory_id = location.directory_id};
    location.directory_id = writer.create_entry(std::move(event), parent, std::nullopt, true).entry().sequence();
  }
}

}  // namespace paldera::metadata
