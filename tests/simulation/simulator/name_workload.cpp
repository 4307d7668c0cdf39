#include "simulation/simulator/name_workload.h"

#include "base/path.h"
#include "support/colliding_bytes.h"

namespace paldera {
namespace {

constexpr std::string_view kDatasetPath = "/names/p/d";

Task<Result<std::string>> describe_entry(Client& client, pb::Entry entry) {
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) co_return "directory";
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) co_return "link to " + entry.symlink_target();
  const std::string dataset_path(kDatasetPath);
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.open_file_by_id(dataset_path, entry.sequence()));
  CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await reader->read_range(0, entry.size()));
  co_return "file " + std::string(concatenate_buffers(buffers).as_string_view());
}

// By path. Empty if the site does not have `path`.
Task<Result<std::map<std::string, pb::Entry>>> list_tree(Client& client, std::string path) {
  std::map<std::string, pb::Entry> entries;
  const auto add_entry = [&](pb::Entry entry) -> Task<Status> {
    entries.emplace(entry.path(), entry);
    co_return Status{};
  };
  const Result<pb::Entry> root = co_await client.look_up_local_entry(path);
  if (root.has_error(ErrorCode::kNotFound)) co_return entries;
  CO_RETURN_IF_ERROR(root);
  entries.emplace(root->path(), *root);
  if (root->type() == pb::ENTRY_TYPE_DIRECTORY) CO_RETURN_IF_ERROR(co_await client.walk_tree(path, add_entry));
  co_return entries;
}

Task<Result<std::map<std::string, std::string>>> read_tree(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_tree(client, std::move(path)));
  std::map<std::string, std::string> tree;
  for (const auto& [entry_path, entry] : entries) {
    CO_ASSIGN_OR_RETURN(tree[entry_path], co_await describe_entry(client, entry));
  }
  co_return tree;
}

}  // namespace

std::string NameWorkload::choose_path() {
  std::string path(kDatasetPath);
  for (std::uint64_t depth = 1 + random_.generate_below(2); depth > 0; --depth) {
    path = join_path(path, std::to_string(random_.generate_below(3)));
  }
  return path;
}

Buffer NameWorkload::choose_bytes() {
  return append_own_checksum(fmt::format("version {}", random_.generate_below(3)));
}

Task<void> NameWorkload::run_operation() {
  const std::string chosen_path = choose_path();
  const Result<std::string> path = co_await change_name(chosen_path);
  // Most changes are refused, because the names are few. Only an unknown outcome would invalidate the checks.
  if (!path.is_ok() && is_transient(path.get_error().code)) model_.require_success(path, "change", chosen_path);
  if (!path.is_ok()) co_return;
  if (random_.generate_below(2) == 0) co_await check_answer_at_north(*path);
  // The changed path, an ancestor of it, or something below it.
  const std::string entry_path = co_await choose_entry(*path);
  co_await check_remote_safety(std::string(get_path_prefix(entry_path, 1 + random_.generate_below(8))));
}

Task<std::string> NameWorkload::choose_entry(std::string path) {
  const Result<Tree> tree = co_await read_tree(primary_, path);
  if (!tree.is_ok() || tree->empty()) co_return path;
  co_return std::next(tree->begin(), static_cast<std::ptrdiff_t>(random_.generate_below(tree->size())))->first;
}

Task<Result<std::string>> NameWorkload::change_name(std::string path) {
  const std::uint64_t percentile = random_.generate_below(100);
  if (percentile < 25) {
    CO_RETURN_IF_ERROR(co_await primary_.put_file(path, choose_bytes()));
  } else if (percentile < 35) {
    CO_RETURN_IF_ERROR(co_await primary_.make_symlink(path, std::to_string(random_.generate_below(3))));
  } else if (percentile < 45) {
    CO_RETURN_IF_ERROR(co_await primary_.delete_file(path));
  } else if (percentile < 50) {
    CO_RETURN_IF_ERROR(co_await primary_.remove_directory(path));
  } else if (percentile < 62) {
    pb::Mutation mutation;
    mutation.mutable_restore_file()->set_path(path);
    CO_RETURN_IF_ERROR(co_await primary_.apply_mutation(std::move(mutation)));
  } else if (percentile < 80) {
    const std::string old_path = co_await choose_entry(std::string(kDatasetPath));
    CO_RETURN_IF_ERROR(co_await primary_.rename_entry(old_path, path));
  } else if (percentile < 92) {
    co_return co_await replace_entry(std::move(path));
  } else if (percentile < 96) {
    CO_RETURN_IF_ERROR(co_await primary_.finish_dataset(std::string(kDatasetPath), false));
  } else {
    CO_RETURN_IF_ERROR(co_await remove_dataset());
    CO_RETURN_IF_ERROR(co_await primary_.put_file(path, choose_bytes()));
  }
  co_return path;
}

Task<Result<std::string>> NameWorkload::replace_entry(std::string path) {
  CO_RETURN_IF_ERROR(co_await primary_.delete_file(path));
  if (get_parent_path(path) == kDatasetPath && random_.generate_below(2) == 0) path = join_path(path, "0");
  CO_RETURN_IF_ERROR(co_await primary_.put_file(path, choose_bytes()));
  co_return path;
}

Task<Status> NameWorkload::remove_dataset() {
  // It reads no contents: a read may fail while more than m servers are down, and its error is no unknown outcome.
  CO_ASSIGN_OR_RETURN(const auto tree, co_await list_tree(primary_, std::string(kDatasetPath)));
  for (auto entry = tree.rbegin(); entry != tree.rend(); ++entry) {
    CO_RETURN_IF_ERROR(co_await (entry->second.type() == pb::ENTRY_TYPE_DIRECTORY
                                     ? primary_.remove_directory(entry->first)
                                     : primary_.delete_file(entry->first)));
  }
  co_return Status{};
}

// North is read first, while it is most likely to lag.
Task<void> NameWorkload::check_answer_at_north(std::string path) {
  const auto [parent, entry] = std::pair(co_await north_.look_up_local_entry(std::string(get_parent_path(path))),
                                         co_await north_.look_up_entry(path));
  const Result<pb::Entry> expected = co_await primary_.look_up_entry(path);
  if (!expected.is_ok() || expected->type() == pb::ENTRY_TYPE_DIRECTORY) co_return;
  model_.check_property(!parent.is_ok() || parent->type() == pb::ENTRY_TYPE_DIRECTORY,
                        "{} lies below a file or link at north", path);
  model_.check_property(!entry.has_error(ErrorCode::kNotFound), "north calls {} absent", path);
  if (!entry.is_ok()) co_return;
  const Result<std::string> actual_content = co_await describe_entry(north_, *entry);
  const Result<std::string> expected_content = co_await describe_entry(primary_, *expected);
  model_.check_property(!actual_content.is_ok() || !expected_content.is_ok() || *actual_content == *expected_content,
                        "north has stale content at {}", path);
}

Task<void> NameWorkload::check_remote_safety(std::string path) {
  const Result<pb::Entry> entry = co_await primary_.look_up_entry(path);
  if (!entry.is_ok()) co_return;
  const bool is_directory = entry->type() == pb::ENTRY_TYPE_DIRECTORY;
  const Deadline deadline = primary_.get_runtime().clock.get_deadline(100ms);
  const std::uint64_t method = random_.generate_below(4);
  Client& waiter = method == 0 && is_directory ? north_ : primary_;
  const bool is_remote_safe = method < 2 ? (co_await waiter.wait_until_remote_safe(path, deadline)).is_ok()
                                         : co_await primary_.compute_remote_safety(*entry);
  if (!is_remote_safe) co_return;
  const Result<Tree> actual = co_await read_tree(north_, path);
  const Result<Tree> expected = co_await read_tree(primary_, path);
  model_.check_property(!actual.is_ok() || !expected.is_ok() || *actual == *expected,
                        "{} was reported remote-safe, but north has another tree there", path);
}

}  // namespace paldera
