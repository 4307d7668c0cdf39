#include <sys/xattr.h>

#include <algorithm>
#include <utility>

#include "base/path.h"
#include "base/timespec.h"
#include "fuse/file_system.h"
#include "proto/admin.pb.h"
#include "topology/datasets.h"
#include "topology/proposal_refusals.h"
#include "topology/write_refusals.h"

namespace paldera::mount {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kComputedPrefix = "user.paldera.";
// `get` and `follow` store these with their output, which may be copied or written to the mount.
constexpr std::string_view kSourceAttribute = "user.paldera.source";
constexpr std::string_view kCheckpointAttribute = "user.paldera.checkpoint";
// Output directories of version 0.6.0 have this one.
constexpr std::string_view kAppliedPrefixAttribute = "user.paldera.applied_prefix";
constexpr Duration kUsageLifetime = 2s;

// These are read-only. They are not listed, so that copying tools do not carry them to other files.
bool is_computed_attribute(std::string_view name) {
  return name.starts_with(kComputedPrefix) && name != kSourceAttribute && name != kCheckpointAttribute &&
         name != kAppliedPrefixAttribute;
}

// The gateways' records about the bytes of one file. They too are read-only and not listed.
bool is_gateway_record(std::string_view name) {
  return name.starts_with("user.s3.x-amz-checksum-") || name == "user.s3.upload-id";
}

void reply_attributes(const Request& request, const NodeState& node) {
  const fuse_entry_param entry = make_entry_reply(node);
  fuse_reply_attr(request.get_handle(), &entry.attr, entry.attr_timeout);
}

// With `capacity` 0 the caller asks for the size.
void reply_extended_value(const Request& request, std::string_view value, std::size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.get_handle(), value.size());
  } else if (value.size() > capacity) {
    request.reply_error_number(ERANGE);
  } else {
    fuse_reply_buf(request.get_handle(), value.data(), value.size());
  }
}

pb::Attributes make_attribute_change(const struct stat& values, int field_mask) {
  const auto get_time = [&](const timespec& time, int now_flag) {
    return (field_mask & now_flag) != 0 ? get_current_unix_ns() : from_timespec(time);
  };
  pb::Attributes change;
  if ((field_mask & FUSE_SET_ATTR_MODE) != 0) change.set_mode(values.st_mode & ALLPERMS);
  if ((field_mask & FUSE_SET_ATTR_UID) != 0) change.set_user_id(values.st_uid);
  if ((field_mask & FUSE_SET_ATTR_GID) != 0) change.set_group_id(values.st_gid);
  if ((field_mask & FUSE_SET_ATTR_ATIME) != 0)
    change.set_access_unix_ns(get_time(values.st_atim, FUSE_SET_ATTR_ATIME_NOW));
  if ((field_mask & FUSE_SET_ATTR_MTIME) != 0) {
    change.set_modification_unix_ns(get_time(values.st_mtim, FUSE_SET_ATTR_MTIME_NOW));
  }
  return change;
}

std::optional<std::string> find_stored_value(const pb::Attributes& attributes, std::string_view name) {
  const auto found = std::ranges::find(attributes.extended(), name, &pb::ExtendedAttribute::name);
  return found == attributes.extended().end() ? std::nullopt : std::optional(found->value());
}

Task<Result<std::optional<std::string>>> fetch_state_name(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const pb::DatasetState state, co_await fetch_dataset_state(client, std::move(path)));
  co_return std::string(state == pb::DATASET_STATE_FINISHED  ? "finished"
                        : state == pb::DATASET_STATE_ABORTED ? "aborted"
                        : state == pb::DATASET_STATE_STAGING ? "staging"
                                                             : "open");
}

// For a file that this mount writes.
std::optional<std::string> compute_open_value(const NodeState& node, std::string_view name) {
  if (name == "open") return "true";
  if (name == "remote_safe") return "false";
  if (name == "staged") return fmt::format("{}", node.attributes.is_staged());
  return std::nullopt;
}

Task<Result<std::optional<std::string>>> compute_value(Worker& worker, const pb::Entry& entry, std::string_view name) {
  Client& client = worker.get_client();
  const bool is_file = entry.type() == pb::ENTRY_TYPE_FILE;
  const bool is_open = entry.staged().is_open();
  if (name == "sequence" && !entry.has_staged()) co_return std::to_string(entry.sequence());
  if (name == "remote_safe")
    co_return fmt::format("{}", !entry.has_staged() && co_await client.compute_remote_safety(entry));
  if (name == "open" && is_file) co_return fmt::format("{}", is_open);
  if (name == "checksum" && is_file && !is_open) co_return format_checksum(entry.checksum());
  if (name == "incomplete" && is_file) co_return fmt::format("{}", entry.is_incomplete());
  if (name == "dataset_state" && !is_file) co_return co_await fetch_state_name(client, entry.path());
  if (name != "staged") co_return std::nullopt;
  if (!is_dataset_root(worker, entry)) co_return fmt::format("{}", entry.has_staged());
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> state, co_await fetch_state_name(client, entry.path()));
  co_return fmt::format("{}", state == "staging");
}

// In user bytes.
struct statvfs compute_usage(const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  std::uint64_t total_bytes = 0;
  std::uint64_t used_bytes = 0;
  for (const pb::ServerStatus& server : status.servers()) {
    total_bytes += server.load().capacity_total_bytes();
    used_bytes += server.load().capacity_used_bytes() + server.load().undrained_bytes();
  }
  const auto count_blocks = [&](std::uint64_t raw_bytes) {
    return raw_bytes / kBlockSize * settings.data_chunk_count() /
           (settings.data_chunk_count() + settings.parity_chunk_count());
  };
  struct statvfs usage{};
  usage.f_bsize = usage.f_frsize = kBlockSize;
  usage.f_blocks = count_blocks(total_bytes);
  usage.f_bfree = count_blocks(total_bytes - std::min(total_bytes, used_bytes));
  const bool refuses_all_writes =
      status.admission() == pb::ADMISSION_STATE_REFUSING && status.admission_cause() != kUnreadableBacklogCause;
  usage.f_bavail = refuses_all_writes ? 0 : usage.f_bfree;
  usage.f_namemax = kMaxNameBytes;
  return usage;
}

struct statvfs apply_quota(struct statvfs usage, const pb::ProposalStatus& proposal) {
  usage.f_blocks = proposal.quota_bytes() / kBlockSize;
  usage.f_bfree = (proposal.quota_bytes() - std::min(proposal.quota_bytes(), proposal.size_bytes())) / kBlockSize;
  usage.f_bavail = std::min(usage.f_bavail, usage.f_bfree);
  return usage;
}

}  // namespace

Task<Result<pb::DatasetState>> fetch_dataset_state(Client& client, std::string directory_path) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(std::string(get_directory_dataset(client.get_view().get_settings(), directory_path)));
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.read_events(std::move(request)));
  co_return get_reported_state(response.dataset());
}

void FileSystem::get_attributes(Request request, NodeId id) {
  const NodeState cached = nodes_.get_node(id);
  const Duration age = get_monotonic_time() - cached.fetch_time;
  const bool is_readable_by_id = cached.attributes.is_staged_file() && cached.attributes.entry_key != 0;
  const bool is_directory = S_ISDIR(cached.attributes.mode);
  const bool is_final = is_directory ? cached.is_removed_directory() : cached.is_detached && !is_readable_by_id;
  if (cached.file ? !cached.file->has_expired_attributes() : is_final) return reply_attributes(request, cached);
  if (const Duration lifetime = get_attribute_lifetime(cached.attributes);
      age < lifetime && !cached.file && !(is_directory && cached.is_detached)) {
    const struct stat status = to_file_status(cached.attributes);
    fuse_reply_attr(request.get_handle(), &status, to_seconds(lifetime - age));
    return;
  }
  post_node_operation(id, [this, request, is_directory](Worker& worker, NodeState node) -> Task<void> {
    if (node.id == kRootNodeId) {
      co_await refresh_root(worker);
    } else if (node.file) {
      co_await refresh_open_file(worker, node);
    } else {
      // A file that has lost its name keeps its attributes for those who have it open. Those of a directory would
      // permit calls on the one that has its path now.
      const Status status = to_status(co_await fetch_entry(worker, node));
      if (is_directory && is_stale_path(status)) {
        co_return request.refuse_operation(ESTALE, node.path, "another client has renamed or removed the directory");
      }
      if (status.is_ok()) static_cast<void>(co_await refresh_parent_attributes(worker, node.id));
      co_await report_appended_size(worker, node.id);
    }
    reply_attributes(request, nodes_.get_node(node.id));
  });
}

Task<Status> FileSystem::change_attributes(Worker& worker, const NodeState& node, pb::Attributes change) {
  // A new owner or mode applies exactly, so the entry stops following its directory.
  if (change.has_mode() || change.has_user_id() || change.has_group_id()) {
    pb::Attributes inherited = to_inherited_attributes(node.attributes);
    inherited.MergeFrom(change);
    change = std::move(inherited);
  }
  if (node.file) {
    CO_RETURN_IF_ERROR(node.file->change_attributes(change));
    co_return node.is_unpublished() ? co_await node.file->save_sealed_attributes(change) : Status{};
  }
  if (change.ByteSizeLong() == 0) co_return Status{};
  if (node.id == kRootNodeId) co_return Error{ErrorCode::kPermissionDenied, "the root has no stored attributes"};
  const PathLocks::Lock lock = co_await lock_path(worker, node.id);
  const NodeState locked_node = nodes_.get_node(node.id);
  const auto store_change = [&](std::string path) {
    pb::Mutation mutation;
    mutation.mutable_set_attributes()->set_path(path);
    *mutation.mutable_set_attributes()->mutable_attributes() = change;
    return apply_expecting(worker.get_client(), std::move(mutation), path, {expect_entry(path, node.attributes)});
  };
  std::optional<pb::Entry> unlinked_entry;
  const Result<pb::Entry> entry = co_await change_entry(worker, locked_node, store_change, &unlinked_entry);
  if (unlinked_entry) co_return nodes_.change_unlinked_file(node.id, unlinked_entry->attributes(), change);
  CO_RETURN_IF_ERROR(entry);
  nodes_.refresh_node(node.id, convert_entry(worker, *entry), get_monotonic_time());
  co_return Status{};
}

void FileSystem::set_attributes(Request request, NodeId id, const struct stat& values, int field_mask,
                                FileHandle* handle) {
  if (const std::shared_ptr<WritableFile> file = nodes_.find_file(id);
      file && (field_mask & FUSE_SET_ATTR_SIZE) == 0 &&
      file->change_basic_attributes(make_attribute_change(values, field_mask))) {
    return reply_attributes(request, nodes_.get_node(id));
  }
  const bool changes_size = (field_mask & FUSE_SET_ATTR_SIZE) != 0;
  NodeOperation operation = [=, this](Worker& worker, NodeState node) -> Task<void> {
    const bool shrinks = changes_size && std::cmp_less(values.st_size, node.attributes.size);
    const pid_t thread_id = request.get_caller().pid;
    if (changes_size && node.file && !complete_truncating_open(node, handle, thread_id)) {
      co_return set_attributes(request, id, values, field_mask,
                               handle);  // After the close that is waiting for the lock.
    }
    if (changes_size && !co_await resize_file(worker, request, node, values.st_size)) co_return;
    if (shrinks) nodes_.begin_truncation(id);
    Status status = co_await change_attributes(worker, node, make_attribute_change(values, field_mask));
    if (status.is_ok() && changes_size) status = co_await node.file->close_unused_file();
    const auto reply = [&] {
      status.is_ok() ? reply_attributes(request, nodes_.get_node(id)) : request.reply_status(status, node.path);
    };
    shrinks ? reply_to_truncation(worker, id, thread_id, reply) : reply();
  };
  const ReadGrantFallback fallback = values.st_size == 0 ? ReadGrantFallback::kTruncate : ReadGrantFallback::kNone;
  changes_size ? post_writing_operation(request, id, fallback, std::move(operation))
               : post_node_operation(id, std::move(operation));
}

Task<Result<pb::Attributes>> FileSystem::fetch_extended_attributes(Worker& worker, const NodeState& node) {
  if (node.file) {
    co_await refresh_open_file(worker, node);
    co_return node.file->get_extended_attributes();
  }
  if (node.local_attributes) co_return *node.local_attributes;
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await fetch_entry(worker, node));
  co_return entry.attributes();
}

Task<Result<std::optional<std::string>>> FileSystem::fetch_extended_value(Worker& worker, const NodeState& node,
                                                                          std::string_view name) {
  if (!is_computed_attribute(name)) {
    CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await fetch_extended_attributes(worker, node));
    co_return find_stored_value(attributes, name);
  }
  name.remove_prefix(kComputedPrefix.size());
  if (node.file) co_return compute_open_value(node, name);
  // A descriptor may read an older version than the site's.
  if (name == "checksum" && node.attributes.is_staged_file() && !node.attributes.is_live) {
    co_return format_checksum(node.attributes.checksum);
  }
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await fetch_entry(worker, node));
  co_return co_await compute_value(worker, entry, name);
}

void FileSystem::get_extended_attribute(Request request, NodeId id, std::string name, std::size_t size) {
  // The kernel asks for security.capability before writes, and ls for labels and ACLs.
  if (!name.starts_with(kUserPrefix)) return request.reply_error_number(EOPNOTSUPP);
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    const Result<std::optional<std::string>> value = co_await fetch_extended_value(worker, node, name);
    if (!value.is_ok()) co_return request.reply_status(value.get_error(), node.path);
    *value ? reply_extended_value(request, **value, size) : request.reply_error_number(ENODATA);
  });
}

void FileSystem::list_extended_attributes(Request request, NodeId id, std::size_t size) {
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    const Result<pb::Attributes> attributes = co_await fetch_extended_attributes(worker, node);
    if (!attributes.is_ok()) co_return request.reply_status(attributes.get_error(), node.path);
    std::string names;
    for (const pb::ExtendedAttribute& attribute : attributes->extended()) {
      const std::string& name = attribute.name();
      if (is_computed_attribute(name) || is_gateway_record(name)) continue;
      if (name.starts_with(kUserPrefix) && name.find('\0') == std::string::npos) names.append(name).push_back('\0');
    }
    reply_extended_value(request, names, size);
  });
}

void FileSystem::set_extended_attribute(Request request, NodeId id, std::string name, std::optional<std::string> value,
                                        int flags) {
  // After this answer for an ACL, cp and tar set the mode instead.
  if (!name.starts_with(kUserPrefix)) return request.reply_error_number(EOPNOTSUPP);
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    if (is_computed_attribute(name) || (value && is_gateway_record(name)))
      co_return request.refuse_operation(EPERM, node.path, name + " is read-only");
    if (flags != 0) {
      const Result<std::optional<std::string>> previous = co_await fetch_extended_value(worker, node, name);
      if (!previous.is_ok()) co_return request.reply_status(previous.get_error(), node.path);
      if ((flags & (*previous ? XATTR_CREATE : XATTR_REPLACE)) != 0) {
        co_return request.reply_error_number(*previous ? EEXIST : ENODATA);
      }
    }
    pb::Attributes change;
    pb::ExtendedAttribute& attribute = *change.add_extended();
    attribute.set_name(name);
    if (value) attribute.set_value(*value);
    const Status status = co_await change_attributes(worker, node, std::move(change));
    if (!status.has_error(ErrorCode::kLimitExceeded)) co_return request.reply_status(status, node.path);
    request.refuse_operation(E2BIG, node.path, status.get_error().message);
  });
}

void FileSystem::get_usage(Request request, NodeId id) {
  const auto reply_usage = [this, request, path = nodes_.get_node(id).path] {
    const auto found = proposal_usages_.find(get_proposal_path(path));
    fuse_reply_statfs(request.get_handle(), found == proposal_usages_.end() ? &site_usage_ : &found->second);
  };
  if (const std::lock_guard lock(mutex_); get_monotonic_time() < usage_expiry_time_) return reply_usage();
  post_node_operation(kRootNodeId, [this, request, reply_usage](Worker& worker, NodeState node) -> Task<void> {
    Client& client = worker.get_client();
    const auto response = co_await client.call_site<pb::GetStatus>({});
    if (!response.is_ok()) co_return request.reply_status(response.get_error(), node.path);
    const std::lock_guard lock(mutex_);
    site_usage_ = compute_usage(response->status(), client.get_view().get_settings());
    proposal_usages_.clear();
    for (const pb::ProposalStatus& proposal : response->status().proposals()) {
      proposal_usages_[proposal.path()] = apply_quota(site_usage_, proposal);
    }
    usage_expiry_time_ = get_monotonic_time() + kUsageLifetime;
    reply_usage();
  });
}

}  // namespace paldera::mount
