#include "s3/key_walker.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "client/dataset_copy.h"
#include "http/message.h"
#include "s3/errors.h"
#include "s3/implicit_directories.h"
#include "s3/link_resolver.h"
#include "s3/object_metadata.h"
#include "s3/opaque_objects.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

// A page ends early once its keys have this size.
constexpr std::size_t kMaxPageKeyBytes = kMiB;
// Of the responses of the directories that enclose the one being listed. Beyond it, their rest is read again.
constexpr std::size_t kMaxRetainedBytes = kMiB;
// Links to directories can multiply the paths of a tree without adding a key.
constexpr std::size_t kMaxPageLinkedDirectoryCount = 20'000;
// Two further pairs of a cursor whose key lies below a link to a directory: the size of the innermost link's key, and
// the checksum of its target's path.
constexpr std::uint64_t kLinkKeySizeId = UINT64_MAX - 1;
constexpr std::uint64_t kLinkTargetId = UINT64_MAX;
// With this bit of its id inverted, a dataset has a second pair: the time of the event that its sequence number names.
constexpr std::uint64_t kEventTimeIdBit = std::uint64_t{1} << 32;

class KeyWalker {
 public:
  KeyWalker(Client& client, std::shared_ptr<const Principal> principal, ListingQuery query)
      : client_(client),
        principal_(std::move(principal)),
        resolver_(client, /*is_for_listing=*/true),
        query_(std::move(query)),
        position_(std::move(query_.start)) {}

  Task<Result<ListingPage>> read_page() {
    CO_RETURN_IF_ERROR(co_await check_resumed_link());
    const std::size_t name_offset = query_.prefix.rfind('/') + 1;
    const std::string directory_key = query_.prefix.substr(0, name_offset);
    CO_ASSIGN_OR_RETURN(std::optional<Directory> directory, co_await find_directory(directory_key));
    page_.has_directory = directory.has_value();
    if (directory && query_.max_item_count > 0 &&
        (position_.key < directory_key || position_.key.starts_with(directory_key))) {
      CO_RETURN_IF_ERROR(co_await walk_if_present(*std::move(directory), query_.prefix.substr(name_offset), {}));
    }
    co_return std::move(page_);
  }

 private:
  using Sequences = std::map<std::uint64_t, std::uint64_t>;

  struct Directory {
    std::string key;   // Empty, or ends in "/".
    std::string path;  // Without links.
    LinkTrail trail;
    std::uint64_t dataset_id = 0;        // As in ListingCursor.
    std::optional<ListedObject> marker;  // Listed if the directory is empty.
    bool is_link = false;
  };

  // A link to a directory sorts as "name" at the shard and as "name/" here, so it waits for keys such as "name.txt".
  using PendingDirectories = std::map<std::string, Directory>;

  static bool is_known_absent(const Status& status) {
    return status.has_error(ErrorCode::kNotFound) || status.has_error(ErrorCode::kNotDirectory);
  }
  static bool is_absent(const Status& status) {
    return is_known_absent(status) || status.has_error(ErrorCode::kNotReplicated) ||
           status.has_error(ErrorCode::kPrimaryUnreachable);
  }

  Directory make_directory(std::string key, std::string path, LinkTrail trail, const Directory* parent) const {
    const std::string_view dataset_path = get_directory_dataset(client_.get_settings(), path);
    std::uint64_t dataset_id =
        trail.has_links() ? compute_checksum(as_byte_span(dataset_path)) : get_path_depth(dataset_path);
    if (parent != nullptr && get_directory_dataset(client_.get_settings(), parent->path) == dataset_path) {
      dataset_id = parent->dataset_id;
    }
    return {std::move(key), std::move(path), std::move(trail), dataset_id};
  }

  // Clients move or copy an empty directory only if it has a key. Deleting a key below a link would fail.
  Directory add_marker(Directory directory, const pb::Entry& entry) const {
    if (has_directory_marker(client_.get_settings(), directory.path, entry) &&
        (query_.lists_linked_markers || !directory.trail.has_links()) &&
        principal_->has_permission(pb::PERMISSION_READ, directory.path)) {
      directory.marker = ListedObject{.last_modified = get_last_modified(entry)};
    }
    return directory;
  }

  Directory make_linked_directory(std::string key, const pb::Entry& target, LinkTrail trail,
                                  const Directory* parent) const {
    Directory directory = make_directory(std::move(key), target.path(), std::move(trail), parent);
    directory.is_link = true;
    return add_marker(std::move(directory), target);
  }

  // Links are resolved in the present state, so the previous page's link must still lead to the same directory.
  Task<Status> check_resumed_link() {
    const Sequences& resumed = position_.sequences_by_dataset;
    if (!resumed.contains(kLinkKeySizeId) || !resumed.contains(kLinkTargetId)) co_return Status{};
    const std::string path =
        fmt::format("{}/{}", query_.bucket_path, position_.key.substr(0, resumed.at(kLinkKeySizeId)));
    LinkTrail trail;
    const Result<pb::Entry> target = co_await resolver_.resolve_path(path, trail);
    if (!is_known_absent(to_status(target)) && !target.has_error(kUnresolvedLink)) CO_RETURN_IF_ERROR(target);
    if (target.is_ok() && compute_checksum(as_byte_span(target->path())) == resumed.at(kLinkTargetId))
      co_return Status{};
    co_return make_error(ErrorCode::kConflict, "the link to {} has changed since the first page", path);
  }

  // Succeeds if the listing can show `target`, to which a link leads.
  Task<Status> check_target(const pb::Entry& target) {
    CO_RETURN_IF_ERROR(principal_->check_permission(pb::PERMISSION_READ, target.path()));
    if (target.type() != pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
    co_return to_status(co_await client_.look_up_entry(target.path()));
  }

  Task<Result<std::optional<Directory>>> find_directory(std::string key) {
    std::string path = fmt::format("{}/{}", query_.bucket_path, key);
    path.pop_back();
    if (!validate_path(path).is_ok()) co_return std::nullopt;
    Directory directory = make_directory(key, path, {}, nullptr);
    // The directory may have been renamed since the first page.
    if (position_.sequences_by_dataset.contains(directory.dataset_id)) co_return directory;
    Result<pb::Entry> entry = co_await client_.look_up_local_entry(path);
    if (!is_absent(to_status(entry))) CO_RETURN_IF_ERROR(entry);
    if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY) co_return add_marker(directory, *entry);
    LinkTrail trail;
    entry = co_await resolver_.resolve_path(path, trail);
    if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY && trail.has_links()) {
      CO_RETURN_IF_ERROR(co_await check_target(*entry));
      co_return make_linked_directory(std::move(key), *entry, std::move(trail), nullptr);
    }
    const bool is_missing = trail.has_links() ? entry.has_error(ErrorCode::kNotFound) : is_absent(to_status(entry));
    if (!is_missing) CO_RETURN_IF_ERROR(entry);
    if (position_.sequences_by_dataset.empty()) co_return std::nullopt;
    co_return make_error(ErrorCode::kConflict, "the link to {} has changed since the first page", path);
  }

  // `sequences` has those of the enclosing datasets.
  Task<Status> walk_directory(Directory directory, std::string name_prefix, Sequences sequences) {
    if (directory.trail.has_links() && ++linked_directory_count_ > kMaxPageLinkedDirectoryCount) {
      co_return make_error(kUnresolvedLink, "symbolic links lead to more than {} directories for one page",
                           kMaxPageLinkedDirectoryCount);
    }
    if (directory.is_link) {
      sequences[kLinkKeySizeId] = directory.key.size();
      sequences[kLinkTargetId] = compute_checksum(as_byte_span(directory.path));
    }
    ListRequest request{.path = directory.path, .name_prefix = std::move(name_prefix)};
    const std::uint64_t dataset_id = directory.dataset_id;
    const std::uint64_t time_id = dataset_id ^ kEventTimeIdBit;
    if (position_.key.starts_with(directory.key)) {
      request.start_after = position_.key.substr(directory.key.size());
      const Sequences& resumed = position_.sequences_by_dataset;
      for (const std::uint64_t id : {dataset_id, time_id}) {
        if (resumed.contains(id)) sequences.emplace(id, resumed.at(id));
      }
    }
    if (sequences.contains(dataset_id)) request.at_sequence = sequences[dataset_id];
    if (sequences.contains(time_id)) request.at_unix_ns = static_cast<std::int64_t>(sequences[time_id]);
    PendingDirectories pending;
    for (bool is_first = true, has_more = true; has_more && !page_.next; is_first = false) {
      request.limit = static_cast<std::uint32_t>(query_.max_item_count - get_item_count() + 1);
      CO_ASSIGN_OR_RETURN(auto response, co_await client_.list_directory(request));
      request.select_snapshot(response);
      sequences[dataset_id] = response.at_sequence();
      sequences[time_id] = static_cast<std::uint64_t>(response.at_unix_ns());
      has_more = response.has_more();
      const bool is_empty =
          response.entries().empty() && !has_more && request.start_after.empty() && request.name_prefix.empty();
      // A replica site has no entry of a staging dataset, and a copy must not take it for an empty one.
      if (is_empty) CO_RETURN_IF_ERROR(co_await check_not_staged_at_primary(client_, directory.path));
      if (is_empty && directory.marker) add_item(directory.key, &*directory.marker, sequences);
      if (drop_excess_entries(response)) has_more = true;
      const std::size_t response_bytes = response.ByteSizeLong();
      retained_bytes_ += response_bytes;
      const ScopeExit release([&] { retained_bytes_ -= response_bytes; });
      if (is_first) CO_RETURN_IF_ERROR(co_await find_resumed_directories(directory, request, pending));
      for (const pb::Entry& entry : response.entries()) {
        request.start_after = get_sort_key(entry);
        std::string key = directory.key + request.start_after;
        if (!pending.empty()) CO_RETURN_IF_ERROR(co_await visit_pending_directories(pending, key, sequences));
        if (page_.next) break;
        if (entry.type() == pb::ENTRY_TYPE_FILE) {
          add_file(std::move(key), entry, directory.trail, sequences);
        } else if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
          CO_RETURN_IF_ERROR(co_await visit_directory(
              add_marker(make_directory(key, entry.path(), directory.trail, &directory), entry), sequences));
        } else {
          CO_ASSIGN_OR_RETURN(const auto object, co_await follow_link(directory, entry, pending));
          if (object) add_item(std::move(key), &*object, sequences);
        }
      }
      skip_common_prefix(directory, request);
    }
    co_return co_await visit_pending_directories(pending, std::nullopt, sequences);
  }

  // If `request` would continue among the names that the last item groups, it continues after them.
  void skip_common_prefix(const Directory& directory, ListRequest& request) const {
    const std::optional<std::string> prefix = query_.find_common_prefix(directory.key + request.start_after);
    if (prefix != position_.key || position_.key.size() <= directory.key.size()) return;
    request.start_after = position_.key.substr(directory.key.size());
    request.start_after.resize(kMaxNameBytes + 2, '\xff');
  }

  // Adds the subdirectories that the shard lists up to request.start_after, and that have keys after it.
  Task<Status> find_resumed_directories(const Directory& parent, ListRequest request, PendingDirectories& pending) {
    const std::string start_key = std::exchange(request.start_after, {});
    const std::string name = start_key.substr(0, start_key.find('/'));
    if (name.empty() || !name.starts_with(request.name_prefix)) co_return Status{};
    request.limit = 1;
    const std::size_t max_size = std::min(name.size(), kMaxNameBytes);
    for (std::size_t size = std::max<std::size_t>(request.name_prefix.size(), 1); size <= max_size; ++size) {
      if (name[size - 1] == '\0') break;
      if (size < name.size() && static_cast<unsigned char>(name[size]) > '/') continue;
      request.name_prefix = name.substr(0, size);
      CO_ASSIGN_OR_RETURN(const auto response, co_await client_.list_directory(request));
      for (const pb::Entry& entry : response.entries()) {
        if (entry.type() != pb::ENTRY_TYPE_SYMLINK || get_sort_key(entry) != request.name_prefix) continue;
        CO_RETURN_IF_ERROR(co_await follow_link(parent, entry, pending));
      }
    }
    const std::string key = parent.key + name + "/";
    if (const std::string path = join_path(parent.path, name); name != start_key && validate_path(path).is_ok()) {
      pending.emplace(key, make_directory(key, path, parent.trail, &parent));
    }
    co_return Status{};
  }

  // Returns the object for `link`, if it has one, and adds its directory to `pending`. An opaque link can have both.
  Task<Result<std::optional<ListedObject>>> follow_link(const Directory& parent, const pb::Entry& link,
                                                        PendingDirectories& pending) {
    LinkTrail trail = parent.trail;
    const Result<pb::Entry> target = co_await resolver_.resolve_link(link, trail);
    Status status = to_status(target);
    const std::string key = fmt::format("{}{}", parent.key, get_base_name(link.path()));
    const std::string directory_key = key + "/";
    if (status.is_ok()) status = co_await check_target(*target);
    // A common prefix needs none of the entries that this site lacks.
    if (target.is_ok() && status.has_error(ErrorCode::kNotReplicated) && query_.find_common_prefix(directory_key)) {
      status = {};
    }
    if (!status.is_ok()) {
      if (!is_known_absent(status) && !is_opaque_error(status)) co_return status.get_error();
      co_return describe_opaque_object(key, target);
    }
    if (target->type() == pb::ENTRY_TYPE_FILE) co_return describe_file(key, *target, trail);
    if (!trail.is_cyclic(target->path())) {
      pending.emplace(directory_key, make_linked_directory(directory_key, *target, trail, &parent));
    }
    if (check_linked_target(*principal_, trail, *target).is_ok()) co_return std::nullopt;
    co_return describe_opaque_object(key, target);
  }

  // Keeps what the page shows. If too much is retained, the entries end with the first one that may be a directory, and
  // it returns true.
  bool drop_excess_entries(pb::ListDirectory::Response& response) const {
    auto& entries = *response.mutable_entries();
    for (pb::Entry& entry : entries) entry.clear_attributes();
    const auto directory =
        std::ranges::find_if(entries, [](const pb::Entry& entry) { return entry.type() != pb::ENTRY_TYPE_FILE; });
    if (retained_bytes_ <= kMaxRetainedBytes || directory == entries.end()) return false;
    const int kept_count = static_cast<int>(directory - entries.begin()) + 1;
    entries.DeleteSubrange(kept_count, entries.size() - kept_count);
    return true;
  }

  // Visits those before `end_key`, or all.
  Task<Status> visit_pending_directories(PendingDirectories& pending, std::optional<std::string> end_key,
                                         const Sequences& sequences) {
    while (!page_.next && !pending.empty() && (!end_key || pending.begin()->first < *end_key)) {
      Directory directory = std::move(pending.extract(pending.begin()).mapped());
      CO_RETURN_IF_ERROR(co_await visit_directory(std::move(directory), sequences));
    }
    co_return Status{};
  }

  Task<Status> visit_directory(Directory directory, const Sequences& sequences) {
    if (query_.find_common_prefix(directory.key)) {
      add_item(std::move(directory.key), nullptr, sequences);
      co_return Status{};
    }
    // A dataset may have been removed since its parent's sequence number, and a write grant shows only its directory.
    const Status status = co_await walk_if_present(std::move(directory), "", sequences);
    co_return status.has_error(ErrorCode::kPermissionDenied) ? Status{} : status;
  }

  // A directory that this site lacks has no keys. One that it refuses, as in a diverged dataset, fails the listing.
  Task<Status> walk_if_present(Directory directory, std::string name_prefix, Sequences sequences) {
    std::string path = directory.path;
    const Status status = co_await walk_directory(std::move(directory), std::move(name_prefix), std::move(sequences));
    if (!is_absent(status)) co_return status;
    if (is_known_absent(status)) co_return Status{};
    const Result<pb::Entry> entry = co_await client_.look_up_local_entry(std::move(path));
    const bool is_missing =
        entry.is_ok() ? entry->type() != pb::ENTRY_TYPE_DIRECTORY : is_known_absent(to_status(entry));
    co_return is_missing ? Status{} : status;
  }

  std::size_t get_item_count() const { return page_.files.size() + page_.common_prefixes.size(); }

  ListedObject describe_opaque_object(std::string_view key, const Result<pb::Entry>& target) const {
    return {.tag = compute_opaque_tag(*principal_, fmt::format("{}/{}", query_.bucket_path, key), target),
            .last_modified = kOpaqueTime,
            .is_alias = true,
            .is_opaque = true};
  }

  ListedObject describe_file(std::string_view key, const pb::Entry& file, const LinkTrail& trail) const {
    if (!check_linked_target(*principal_, trail, file).is_ok()) return describe_opaque_object(key, file);
    return {.tag = get_entity_tag(file), .last_modified = trail.get_last_modified(file), .is_alias = trail.has_links()};
  }

  void add_file(std::string key, const pb::Entry& file, const LinkTrail& trail, const Sequences& sequences) {
    const ListedObject object = describe_file(key, file, trail);
    add_item(std::move(key), &object, sequences);
  }

  void add_item(std::string key, const ListedObject* object, const Sequences& sequences) {
    const std::optional<std::string> common_prefix = query_.find_common_prefix(key);
    if (common_prefix.value_or(key) <= position_.key) return;
    if (get_item_count() == query_.max_item_count || page_key_bytes_ >= kMaxPageKeyBytes) {
      if (!page_.next) page_.next_key = std::move(key);
      page_.next = position_;
      return;
    }
    page_key_bytes_ += key.size();
    if (common_prefix) {
      page_.common_prefixes.push_back(*common_prefix);
    } else {
      page_.files.emplace_back(*object).key = key;
    }
    position_ = {common_prefix.value_or(std::move(key)), sequences};
  }

  Client& client_;
  std::shared_ptr<const Principal> principal_;
  LinkResolver resolver_;
  ListingQuery query_;
  ListingCursor position_;  // The last item.
  ListingPage page_;
  std::size_t page_key_bytes_ = 0;
  std::size_t retained_bytes_ = 0;
  std::size_t linked_directory_count_ = 0;
};

}  // namespace

std::optional<std::string> ListingQuery::find_common_prefix(const std::string& key) const {
  const std::size_t offset = key.find(delimiter, prefix.size());
  if (delimiter.empty() || offset == std::string::npos) return std::nullopt;
  return key.substr(0, offset + delimiter.size());
}

std::string format_cursor(const ListingCursor& cursor) {
  std::string text = cursor.key + "//";
  for (const auto& [dataset_id, sequence] : cursor.sequences_by_dataset)
    text += fmt::format("{}:{},", dataset_id, sequence);
  text.pop_back();
  return cursor.sequences_by_dataset.empty() ? cursor.key : text;
}

ListingCursor parse_cursor(std::string_view text) {
  const std::size_t separator = text.rfind("//");
  if (separator == std::string_view::npos) return {std::string(text)};
  ListingCursor cursor{std::string(text.substr(0, separator))};
  for (const std::string& item : split_list(text.substr(separator + 2), ',')) {
    const std::size_t colon = item.find(':');
    const std::optional<std::uint64_t> dataset_id = http::parse_unsigned(item.substr(0, colon));
    const std::optional<std::uint64_t> sequence = http::parse_unsigned(item.substr(colon + 1));
    if (colon == std::string::npos || !dataset_id || !sequence) return {std::string(text)};
    cursor.sequences_by_dataset[*dataset_id] = *sequence;
  }
  return cursor.sequences_by_dataset.empty() ? ListingCursor{std::string(text)} : cursor;
}

Task<Result<ListingPage>> list_keys(Client& client, std::shared_ptr<const Principal> principal, ListingQuery query) {
  KeyWalker walker(client, std::move(principal), std::move(query));
  co_return co_await walker.read_page();
}

bool has_directory_marker(const pb::SiteSettings& settings, std::string_view path, const pb::Entry& entry) {
  return get_directory_dataset(settings, path) != path && !is_implicit_directory(entry);
}

}  // namespace paldera::s3
