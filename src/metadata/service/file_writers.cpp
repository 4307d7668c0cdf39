#include "metadata/service/file_writers.h"

#include "metadata/service/authorization.h"
#include "metadata/state/digest_concealment.h"
#include "topology/datasets.h"

namespace paldera::metadata {

void conceal_digests(const ShardSession& session, const Principal& principal, std::string_view path, pb::Entry& entry) {
  if (entry.size() == 0 || principal.has_permission(pb::PERMISSION_READ, path)) return;
  const auto dataset = session.read_dataset(get_entry_dataset(session.get_settings(), path));
  if (!may_learn_digests(session.get_state(), dataset ? &*dataset : nullptr, entry, get_key_id(principal))) {
    clear_digests(entry);
  }
}

}  // namespace paldera::metadata
