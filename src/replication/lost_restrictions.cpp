#include "replication/lost_restrictions.h"

#include <algorithm>

#include "base/first_error.h"
#include "base/log.h"
#include "topology/datasets.h"
#include "topology/entry_identity.h"
#include "topology/private_mode.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxPendingChangeCount = 256;

pb::Attributes get_effective_access(const pb::Entry& entry, pb::Attributes directory_access) {
  if (entry.type() == pb::ENTRY_TYPE_FILE) directory_access.set_mode(directory_access.mode() & DEFFILEMODE);
  directory_access.MergeFrom(get_access_attributes(entry.attributes()));
  return directory_access;
}

// The mode of `peer` without the permissions that `local` denies to the peer's group and to others.
mode_t intersect_permissions(const pb::Attributes& local, const pb::Attributes& peer) {
  mode_t permitted = local.mode() & (S_IRWXG | S_IRWXO);
  if (local.group_id() != peer.group_id()) {
    // A member of one site's group counts as another user at the other site.
    const mode_t common = permitted & (permitted >> 3) & S_IRWXO;
    permitted = common | (common << 3);
  }
  return peer.mode() & (permitted | ~(S_IRWXG | S_IRWXO));
}

bool is_within_dataset(const Client& client, const pb::Entry& entry, std::string_view dataset_path) {
  return entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
         get_directory_dataset(client.get_settings(), entry.path()) == dataset_path;
}

Task<Status> apply_change(Client& client, pb::Mutation mutation) {
  const std::string path = mutation.set_attributes().path();
  const mode_t mode = mutation.set_attributes().attributes().mode();
  CO_RETURN_IF_ERROR(co_await client.apply_mutation(std::move(mutation)));
  log_warning("reconciliation: {} is restricted to mode {:04o}", path, mode);
  co_return Status{};
}

}  // namespace

void LostRestrictions::add_event(const pb::Event& event) {
  if (event.type() == pb::EVENT_TYPE_RENAME) private_ancestors_.try_emplace(event.file_id());
  if (event.type() != pb::EVENT_TYPE_SET_ATTRIBUTES) return;
  const pb::Attributes change = get_access_attributes(event.attributes());
  if (change.ByteSizeLong() > 0) access_changes_[event.file_id()].MergeFrom(change);
}

bool LostRestrictions::is_repeated(const pb::Event& event) const {
  return event.type() == pb::EVENT_TYPE_SET_ATTRIBUTES && repeated_ids_.contains(event.file_id()) &&
         is_same_access(event.attributes(), get_access_attributes(event.attributes()));
}

Task<Status> LostRestrictions::collect_private_ancestors(std::string directory_path, pb::Attributes access,
                                                         AccessChain private_chain) {
  co_return co_await local_.visit_directory(std::move(directory_path), [&](pb::Entry entry) -> Task<Status> {
    const auto renamed = private_ancestors_.find(entry.sequence());
    if (renamed != private_ancestors_.end() && !entry.has_staged()) renamed->second = private_chain;
    if (!is_within_dataset(local_, entry, dataset_path_)) co_return Status{};
    const pb::Attributes child_access = get_effective_access(entry, access);
    AccessChain child_chain = private_chain;
    if (has_private_mode(entry.attributes())) child_chain.push_back(child_access);
    co_return co_await collect_private_ancestors(entry.path(), child_access, std::move(child_chain));
  });
}

pb::Attributes LostRestrictions::plan_restriction(const pb::Entry& entry, const AccessChain& chain) {
  pb::Attributes access = get_effective_access(entry, chain.back());
  if (entry.has_staged() || entry.type() == pb::ENTRY_TYPE_SYMLINK) return access;
  const mode_t former_mode = access.mode();
  if (const auto renamed = private_ancestors_.find(entry.sequence()); renamed != private_ancestors_.end()) {
    const auto has_equivalent = [&](const pb::Attributes& ancestor) {
      return std::ranges::any_of(chain, [&](const auto& peer) { return !loses_restrictions(ancestor, peer); });
    };
    if (!std::ranges::all_of(renamed->second, has_equivalent)) restrict_to_owner(access);
    if (access.mode() != former_mode) moved_paths_.push_back(entry.path());
  }
  if (const auto change = access_changes_.find(entry.sequence()); change != access_changes_.end()) {
    pb::Attributes local_access = access;
    local_access.MergeFrom(change->second);
    access.set_mode(intersect_permissions(local_access, access));
    if (is_same_access(local_access, access)) repeated_ids_.insert(entry.sequence());
  }
  if (access.mode() == former_mode) return access;
  pb::Mutation& mutation = pending_changes_.emplace_back();
  mutation.mutable_set_attributes()->set_path(entry.path());
  mutation.mutable_set_attributes()->mutable_attributes()->set_mode(access.mode());
  *mutation.add_expected_entries() = make_expected_entry(entry.path(), entry);
  return access;
}

Task<Status> LostRestrictions::apply_pending_changes() {
  std::vector<Task<Status>> changes;
  for (pb::Mutation& mutation : std::exchange(pending_changes_, {})) {
    changes.push_back(apply_change(peer_, std::move(mutation)));
  }
  co_return co_await collect_first_error(std::move(changes));
}

Task<Status> LostRestrictions::restrict_directory(std::string directory_path, AccessChain chain) {
  co_return co_await peer_.visit_directory(std::move(directory_path), [&](pb::Entry entry) -> Task<Status> {
    pb::Attributes access = plan_restriction(entry, chain);
    if (pending_changes_.size() == kMaxPendingChangeCount) CO_RETURN_IF_ERROR(co_await apply_pending_changes());
    if (!is_within_dataset(peer_, entry, dataset_path_)) co_return Status{};
    AccessChain child_chain = chain;
    child_chain.push_back(std::move(access));
    co_return co_await restrict_directory(entry.path(), std::move(child_chain));
  });
}

Task<Status> LostRestrictions::restrict_peer_entries(pb::Attributes root_access) {
  if (access_changes_.empty() && private_ancestors_.empty()) co_return Status{};
  if (!private_ancestors_.empty()) {
    const Status status = co_await collect_private_ancestors(dataset_path_, root_access, {});
    if (!status.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);  // This site has removed the dataset.
  }
  Status status = co_await restrict_directory(dataset_path_, AccessChain(1, root_access));
  if (status.is_ok()) status = co_await apply_pending_changes();
  if (!status.has_error(ErrorCode::kNotFound) && !status.has_error(ErrorCode::kExpired)) co_return status;
  // The users of a promoted site can rename and remove entries meanwhile.
  co_return make_error(ErrorCode::kUnavailable, "dataset {} has changed at the peer site: {}", dataset_path_,
                       status.get_error().message);
}

}  // namespace paldera
