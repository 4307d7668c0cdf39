#include "fuse/directory_access.h"

#include "base/path.h"
#include "fuse/expected_entries.h"
#include "topology/datasets.h"
#include "topology/entry_identity.h"
#include "topology/private_mode.h"

namespace paldera::mount {

bool restricts_access(const NodeState& directory) { return is_private_directory_mode(directory.attributes.mode); }

Task<std::optional<AccessConditions>> find_access_conditions(Worker& worker, const NodeTable& nodes,
                                                             std::vector<NodeState> ancestors,
                                                             bool restores_directories) {
  const std::string dataset_path(get_directory_dataset(worker.get_client().get_settings(), ancestors.front().path));
  // The first implies that no directory above it was removed, and the second that none below it exists.
  std::optional<pb::ExpectedEntry> deepest_existing;
  std::optional<pb::ExpectedEntry> shallowest_missing;
  // The last one is the root, which cannot be removed.
  for (std::size_t index = 0; index + 1 < ancestors.size(); ++index) {
    const NodeState& known = ancestors[index];
    // A commit cannot expect the entries above its dataset, so it expects the dataset's root instead.
    const bool is_protected_root =
        known.path == dataset_path && std::ranges::any_of(std::span(ancestors).subspan(index), restricts_access);
    if (!restricts_access(known) && !is_protected_root) continue;
    const Result<pb::Entry> found = co_await worker.get_client().look_up_local_entry(known.path);
    if (!found.is_ok() && !found.has_error(ErrorCode::kNotFound)) co_return std::nullopt;
    if (is_path_within(known.path, dataset_path)) {
      if (!found.is_ok()) shallowest_missing = expect_free_name(known.path);
      if (found.is_ok() && !deepest_existing) deepest_existing = make_expected_entry(known.path, *found);
    }
    if (!restricts_access(known) || (!found.is_ok() && restores_directories)) continue;
    pb::Entry entry;
    entry.set_type(pb::ENTRY_TYPE_DIRECTORY);
    if (found.is_ok()) entry = *found;
    NodeAttributes current = make_node_attributes(entry, worker.get_dataset_path(known.path));
    if (current.is_same_entry(known.attributes)) continue;
    inherit_attributes(current, ancestors[index + 1].attributes, nodes.get_inheritance_options());
    if (current.mode != known.attributes.mode || current.owner.user_id != known.attributes.owner.user_id ||
        current.owner.group_id != known.attributes.owner.group_id) {
      co_return std::nullopt;
    }
  }
  AccessConditions conditions;
  if (deepest_existing) conditions.push_back(*std::move(deepest_existing));
  if (shallowest_missing) conditions.push_back(*std::move(shallowest_missing));
  co_return conditions;
}

}  // namespace paldera::mount
