#include "fuse/close_detection.h"

#include <algorithm>
#include <utility>

namespace paldera::mount {
namespace {

// On a host that creates processes faster than they are inspected, the decision is left to RELEASE.
constexpr int kMaxRoundCount = 16;

class HolderSearch {
 public:
  // Without `cache` and `peers` the search does not block, and assumes a holder where it would have to.
  HolderSearch(const FileUsers& users, CloseVerdict& verdict, DescriptorCache* cache, SocketPeers* peers)
      : users_(users), verdict_(verdict), cache_(cache), peers_(peers) {}

  bool has_holder(const Closer& closer) {
    closer_process_id_ = closer.status.process_id;
    return has_related_holder(closer) || has_receiving_holder(closer);
  }

 private:
  bool has_related_holder(const Closer& closer) {
    if (closer.status.has_memory && is_held_by_closer(closer)) return true;
    std::vector<pid_t> ids(users_.writer_ids.begin(), users_.writer_ids.end());
    std::erase(ids, closer_process_id_);
    ProcessEpoch epoch = users_.creation_epoch;
    // A holder may fork and close while it is inspected, so the search ends only after a round without candidates.
    for (int round = 0; round < kMaxRoundCount; ++round) {
      const ProcessEpoch previous_epoch = std::exchange(epoch, ProcessEpoch::get_current());
      auto listed_ids =
          may_block() ? list_new_processes(previous_epoch, epoch) : probe_new_processes(previous_epoch, epoch);
      if (!listed_ids) return true;
      std::vector<pid_t>& new_ids = *listed_ids;
      std::erase_if(new_ids, [&](pid_t id) { return !new_ids_.insert(id).second || id == closer_process_id_; });
      if (!new_ids.empty() && lineage_ids_.empty()) collect_lineage();
      std::ranges::copy_if(new_ids, std::back_inserter(ids), [this](pid_t id) { return may_have_inherited(id); });
      if (ids.empty()) return false;
      if (!may_block() || std::ranges::any_of(ids, [this](pid_t id) { return is_held_by_process(id); })) return true;
      ids.clear();
    }
    return true;
  }

  // A descriptor that was sent over a socket is in the peer's receive queue, and afterwards in its table.
  bool has_receiving_holder(const Closer& closer) {
    if (socket_inodes_.empty() && !users_.creator_peers) return false;
    if (!may_block()) return true;
    const std::optional<std::set<pid_t>> ids =
        peers_->find_receivers(std::exchange(socket_inodes_, {}), users_.creator_peers.get());
    return !ids || std::ranges::any_of(*ids, [&](pid_t id) {
      return id == closer_process_id_
                 ? closer.status.has_memory && closer.status.thread_count != 1 && is_held_by_closer(closer)
                 : is_held_by_process(id);
    });
  }

  bool may_block() const { return cache_ != nullptr; }
  bool is_writer(pid_t process_id) const { return users_.writer_ids.contains(process_id); }

  // An orphan becomes the child of an ancestor, so a process that inherits a descriptor descends from one of these.
  void collect_lineage() {
    lineage_ids_ = {0, 1};
    std::vector<pid_t> ids(users_.writer_ids.begin(), users_.writer_ids.end());
    ids.insert(ids.end(), users_.writer_parent_ids.begin(), users_.writer_parent_ids.end());
    for (ids.push_back(closer_process_id_); !ids.empty();) {
      const pid_t id = ids.back();
      ids.pop_back();
      if (!lineage_ids_.insert(id).second) continue;
      const std::optional<ThreadStatus> status = read_thread_status(id);
      if (status) ids.push_back(status->parent_id);
      // Only the parents of writers are recorded, so the ancestors of any other process end with it.
      has_unknown_ancestors_ |= !status && !is_writer(id);
    }
  }

  // Whether the nearest ancestor that is older than the file belongs to the lineage.
  bool may_have_inherited(pid_t id) const {
    std::optional<ThreadStatus> status = read_thread_status(id);
    if (!status) return false;
    if (has_unknown_ancestors_) return true;
    while (status && !lineage_ids_.contains(status->parent_id)) {
      if (!new_ids_.contains(status->parent_id)) return false;
      status = read_thread_status(status->parent_id);
    }
    return true;
  }

  bool is_held_by_process(pid_t id) {
    const std::optional<ThreadStatus> status = read_thread_status(id);
    if (!status || status->process_id != id || (status->is_zombie && status->thread_count <= 1)) return false;
    // A descriptor that is being moved by dup2() and close() can escape one scan. The mover then waits for its FLUSH.
    if (status->has_memory) return is_held_by_thread(id, *status) || is_held_by_thread(id, *status);
    // The descriptors of an exiting process leave /proc before their FLUSH, which must decide if it was killed.
    if (is_writer(id) && read_exit_state(id) != ExitState::kExited) return true;
    // The main thread may have ended before the others.
    return std::ranges::any_of(list_threads(id), [&](pid_t thread_id) {
      const std::optional<ThreadStatus> thread = thread_id == id ? std::nullopt : read_thread_status(thread_id);
      return thread && thread->has_memory && is_held_by_thread(thread_id, *thread);
    });
  }

  bool is_held_by_closer(const Closer& closer) {
    const bool is_table_small = closer.status.descriptor_capacity <= kMaxSmallTableCapacity;
    // Another thread could enter execve(), or lock the mappings while it waits for this mount.
    if (!may_block() && (!is_table_small || closer.status.thread_count != 1 || users_.may_be_mapped)) return true;
    // Another thread can move a descriptor during a scan, also into a remembered number whose FLUSH has not arrived.
    if (closer.status.thread_count != 1) {
      return is_held_by_thread(closer.thread_id, closer.status) || is_held_by_thread(closer.thread_id, closer.status);
    }
    if (is_table_small) return is_held_by_thread(closer.thread_id, closer.status);
    return has_reference(closer.thread_id, closer.status,
                         cache_->find_writable_descriptor(closer.table_id, closer.thread_id, users_.file,
                                                          &socket_inodes_, &ring_numbers_));
  }

  bool is_held_by_thread(pid_t thread_id, const ThreadStatus& status) {
    const bool may_have_sent = is_writer(status.process_id) || status.process_id == closer_process_id_;
    return has_reference(thread_id, status,
                         find_writable_descriptor(thread_id, users_.file, nullptr,
                                                  may_have_sent ? &socket_inodes_ : nullptr, &ring_numbers_));
  }

  bool has_reference(pid_t thread_id, const ThreadStatus& status, Reference descriptor) {
    const std::vector<std::size_t> ring_numbers = std::exchange(ring_numbers_, {});
    // Another user's process can have the descriptor only from a writer that started a set-user-ID program.
    if (descriptor == Reference::kInaccessible) return is_writer(status.process_id) || is_writer(status.parent_id);
    if (descriptor == Reference::kPresent) {
      verdict_.is_held_by_closer = status.process_id == closer_process_id_;
      return true;
    }
    verdict_.has_mapping = users_.may_be_mapped && find_shared_mapping(thread_id, users_.file) != Reference::kAbsent;
    // Reading the table of an io_uring can wait for its lock.
    const auto is_registered = [&](std::size_t number) {
      return !may_block() || has_registered_file(thread_id, number, users_.file, users_.name);
    };
    if (!verdict_.has_mapping && std::ranges::none_of(ring_numbers, is_registered)) return false;
    if (is_writer(status.process_id)) verdict_.watched_ids.push_back(status.process_id);
    return true;
  }

  const FileUsers& users_;
  CloseVerdict& verdict_;
  DescriptorCache* cache_;
  SocketPeers* peers_;
  pid_t closer_process_id_ = 0;
  std::vector<std::uint64_t> socket_inodes_;  // The UNIX domain sockets of the closer and the writers.
  std::vector<std::size_t> ring_numbers_;     // Of the thread whose descriptors were searched last.
  std::set<pid_t> new_ids_;
  std::set<pid_t> lineage_ids_;  // The closer, the writers and their ancestors.
  bool has_unknown_ancestors_ = users_.has_unknown_ancestors;
};

}  // namespace

CloseVerdict inspect_close(const FileUsers& users, const Closer& closer, DescriptorCache& cache, SocketPeers& peers) {
  CloseVerdict verdict;
  if (!closer.status.has_memory) verdict.closer_state = read_exit_state(closer.thread_id);
  if (verdict.closer_state == ExitState::kUnknown && users.writer_ids.contains(closer.status.process_id)) {
    verdict.watched_ids.push_back(closer.status.process_id);
    return verdict;
  }
  verdict.is_last = !HolderSearch(users, verdict, &cache, &peers).has_holder(closer);
  return verdict;
}

bool is_evident_last_close(const FileUsers& users, const Closer& closer) {
  CloseVerdict verdict;
  return closer.status.has_memory && !closer.status.is_in_exec &&
         !HolderSearch(users, verdict, nullptr, nullptr).has_holder(closer);
}

}  // namespace paldera::mount
