#include "fuse/socket_peers.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <utility>

#include "fuse/exhaustion_check.h"

namespace paldera::mount {
namespace {

// Ended processes stay among the owners until the next scan of all processes, which this many additions cause.
constexpr std::size_t kMaxAddedOwnerCount = 16384;

struct PeerRequest {
  nlmsghdr header;
  unix_diag_req body;
};

// 0 if the socket has no peer that was accepted, or is in another network namespace. See sock_diag(7).
std::uint32_t read_peer_inode(const FileDescriptor& diagnostics, std::uint64_t socket_inode) {
  const PeerRequest request{
      .header = {.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      .body = {.sdiag_family = AF_UNIX,
               .udiag_ino = static_cast<std::uint32_t>(socket_inode),
               .udiag_show = UDIAG_SHOW_PEER,
               .udiag_cookie = {UINT32_MAX, UINT32_MAX}}};
  if (send(diagnostics.get(), &request, sizeof request, 0) < 0) return 0;
  std::array<char, 256> reply{};
  const ssize_t size = recv(diagnostics.get(), reply.data(), reply.size(), MSG_DONTWAIT);
  nlmsghdr header{};
  std::memcpy(&header, reply.data(), sizeof header);
  if (size < 0 || header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return 0;
  std::uint32_t peer_inode = 0;
  rtattr attribute{};
  for (std::size_t offset = sizeof header + sizeof(unix_diag_msg);
       std::cmp_less_equal(offset + sizeof attribute + sizeof peer_inode, size);
       offset += std::max<std::size_t>(RTA_ALIGN(attribute.rta_len), sizeof attribute)) {
    std::memcpy(&attribute, &reply[offset], sizeof attribute);
    if (attribute.rta_type == UNIX_DIAG_PEER)
      std::memcpy(&peer_inode, &reply[offset + sizeof attribute], sizeof peer_inode);
  }
  return peer_inode;
}

std::set<std::uint64_t> read_peer_inodes(const std::vector<std::uint64_t>& socket_inodes) {
  std::set<std::uint64_t> peer_inodes;
  if (socket_inodes.empty()) return peer_inodes;
  const FileDescriptor diagnostics(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!diagnostics.is_open()) ExhaustionCheck::record_error();
  for (const std::uint64_t inode : std::set(socket_inodes.begin(), socket_inodes.end())) {
    if (const std::uint32_t peer_inode = read_peer_inode(diagnostics, inode)) peer_inodes.insert(peer_inode);
  }
  return peer_inodes;
}

std::vector<SocketDescriptor> list_sockets_with_queued_descriptors(pid_t process_id,
                                                                   const std::set<std::uint64_t>& inodes) {
  std::vector<SocketDescriptor> sockets = list_sockets(process_id);
  std::erase_if(sockets, [&](const SocketDescriptor& socket) {
    return !inodes.contains(socket.inode_number) || !has_queued_descriptors(process_id, socket.number);
  });
  return sockets;
}

}  // namespace

std::shared_ptr<PeerSnapshot> SocketPeers::take_snapshot(pid_t thread_id) {
  auto snapshot = std::make_shared<PeerSnapshot>();
  snapshot->peer_inodes = read_peer_inodes(list_unix_socket_inodes(thread_id));
  if (snapshot->peer_inodes.empty()) return nullptr;
  snapshot->owner_ids = find_owners(snapshot->peer_inodes);
  for (const pid_t id : snapshot->owner_ids) {
    for (const SocketDescriptor& socket : list_sockets_with_queued_descriptors(id, snapshot->peer_inodes)) {
      snapshot->queues.add_socket(id, socket);
    }
  }
  return snapshot;
}

std::optional<std::set<pid_t>> SocketPeers::find_receivers(const std::vector<std::uint64_t>& socket_inodes,
                                                           PeerSnapshot* snapshot) {
  std::set<std::uint64_t> peer_inodes = read_peer_inodes(socket_inodes);
  if (snapshot != nullptr) peer_inodes.insert(snapshot->peer_inodes.begin(), snapshot->peer_inodes.end());
  if (peer_inodes.empty()) return std::set<pid_t>{};
  std::set<pid_t> receiver_ids = find_owners(peer_inodes);
  for (const pid_t id : receiver_ids) {
    for (const SocketDescriptor& socket : list_sockets_with_queued_descriptors(id, peer_inodes)) {
      if (snapshot == nullptr || !snapshot->queues.has_only_earlier_messages(socket.inode_number)) return std::nullopt;
    }
  }
  if (snapshot != nullptr) receiver_ids.insert(snapshot->owner_ids.begin(), snapshot->owner_ids.end());
  return receiver_ids;
}

std::set<pid_t> SocketPeers::find_owners(const std::set<std::uint64_t>& socket_inodes) {
  const std::lock_guard lock(mutex_);
  const ExhaustionCheck exhaustion;
  const bool scans_all = added_owner_count_ > kMaxAddedOwnerCount ||
                         !std::ranges::all_of(socket_inodes, [this](auto inode) { return owner_ids_.contains(inode); });
  if (scans_all) {
    owner_ids_.clear();
    scan_epoch_ = {};
  }
  const ProcessEpoch previous_epoch = std::exchange(scan_epoch_, ProcessEpoch::get_current());
  for (const pid_t id : list_new_processes(previous_epoch, scan_epoch_)) {
    for (const SocketDescriptor& socket : list_sockets(id)) {
      // A socket that is not known may have an older owner too.
      if (!scans_all && !owner_ids_.contains(socket.inode_number)) continue;
      owner_ids_[socket.inode_number].insert(id);
      ++added_owner_count_;
    }
  }
  if (scans_all) added_owner_count_ = 0;
  std::set<pid_t> ids;
  for (const std::uint64_t inode : socket_inodes) {
    std::erase_if(owner_ids_[inode], [](pid_t id) { return kill(id, 0) != 0 && errno == ESRCH; });
    ids.insert(owner_ids_[inode].begin(), owner_ids_[inode].end());
  }
  // The scan may have missed owners, so the next call repeats it.
  if (exhaustion.has_failure()) owner_ids_.clear();
  return ids;
}

}  // namespace paldera::mount
