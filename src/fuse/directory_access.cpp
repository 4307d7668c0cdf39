#include "fuse/directory_access.h"

#include "topology/private_mode.h"

namespace paldera::mount {

bool restricts_access(const NodeState& directory) { return is_private_directory_mode(directory.attributes.mode); }

Task<bool> keeps_access_restrictions(Worker& worker, const NodeTable& nodes, std::vector<NodeState> ancestors,
                                     bool restores_directories) {
  // The last one is the root, which cannot be removed.
  for (std::size_t index = 0; index + 1 < ancestors.size(); ++index) {
    const NodeState& known = ancestors[index];
    if (!restricts_access(known)) continue;
    const Result<pb::Entry> found = co_await worker.get_client().look_up_local_entry(known.path);
    if (!found.is_ok() && !found.has_error(ErrorCode::kNotFound)) co_return false;
    if (!found.is_ok() && restores_directories) continue;
    pb::Entry entry;
    entry.set_type(pb::ENTRY_TYPE_DIRECTORY);
    if (found.is_ok()) entry = *found;
    NodeAttributes current = make_node_attributes(entry, worker.get_dataset_path(known.path));
    if (current.is_same_entry(known.attributes)) continue;
    inherit_attributes(current, ancestors[index + 1].attributes, nodes.get_inheritance_options());
    if (current.mode != known.attributes.mode || current.owner.user_id != known.attributes.owner.user_id ||
        current.owner.group_id != known.attributes.owner.group_id) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace paldera::mount
