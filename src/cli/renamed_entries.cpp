#include "cli/renamed_entries.h"

#include "base/path.h"

namespace paldera {

namespace {

// The event describes a file that has bytes. Any other file or link must still be at the new path.
Task<Status> visit_entry_without_snapshot(StoreReader& reader, pb::Event rename, StoreReader::EntryVisitor visitor) {
  if (rename.size() != 0) {
    pb::Entry file;
    file.set_path(rename.path());
    file.set_sequence(rename.file_id());
    file.set_size(rename.size());
    file.set_checksum(rename.checksum());
    co_return co_await visitor(file);
  }
  const Result<pb::Entry> entry = co_await reader.look_up_entry(rename.path());
  if (!entry.is_ok() && is_transient(entry.get_error().code)) co_return entry.get_error();
  if (entry.is_ok() && entry->sequence() == rename.file_id() && entry->type() != pb::ENTRY_TYPE_DIRECTORY) {
    co_return co_await visitor(*entry);
  }
  co_return make_error(ErrorCode::kExpired,
                       "event {} renamed an entry to {}, and the site no longer keeps its contents of that time; fetch "
                       "the present ones with `paldera get -r`",
                       rename.sequence(), rename.path());
}

}  // namespace

Task<Status> visit_renamed_entries(StoreReader& reader, pb::Event rename, StoreReader::EntryVisitor visitor) {
  const std::string& path = rename.path();
  // A file or a link sorts before every other name with its prefix.
  const auto page = co_await reader.list_directory({.path = std::string(get_parent_path(path)),
                                                    .name_prefix = std::string(get_base_name(path)),
                                                    .limit = 1,
                                                    .at_sequence = rename.sequence()});
  if (page.has_error(ErrorCode::kExpired)) co_return co_await visit_entry_without_snapshot(reader, rename, visitor);
  CO_RETURN_IF_ERROR(page);
  if (page->entries().empty()) co_return Status{};
  pb::Entry entry = page->entries(0);
  if (entry.path() != path) {
    entry.Clear();
    entry.set_path(path);
    entry.set_type(pb::ENTRY_TYPE_DIRECTORY);
  }
  CO_RETURN_IF_ERROR(co_await visitor(entry));
  if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
  co_return co_await reader.walk_directory({.path = path, .at_sequence = rename.sequence()}, visitor, {});
}

pb::Event make_creation_event(const pb::Entry& entry) {
  pb::Event event;
  event.set_type(entry.type() == pb::ENTRY_TYPE_FILE        ? pb::EVENT_TYPE_FILE
                 : entry.type() == pb::ENTRY_TYPE_DIRECTORY ? pb::EVENT_TYPE_MAKE_DIRECTORY
                                                            : pb::EVENT_TYPE_SYMLINK);
  event.set_path(entry.path());
  event.set_file_id(entry.sequence());
  event.set_size(entry.size());
  event.set_checksum(entry.checksum());
  event.set_time_unix_ns(entry.creation_unix_ns());
  event.set_symlink_target(entry.symlink_target());
  *event.mutable_attributes() = entry.attributes();
  return event;
}

}  // namespace paldera
