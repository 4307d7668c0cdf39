#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/session.h"

namespace paldera {
namespace {

struct ListingOptions {
  std::string path;
  bool is_recursive = false;
};

std::string get_type_name(const pb::Entry& entry) {
  return format_enum_name(pb::EntryType_Name(entry.type()), "ENTRY_TYPE_");
}

std::int64_t get_modification_time(const pb::Entry& entry) {
  const pb::Attributes& attributes = entry.attributes();
  return attributes.has_modification_unix_ns() ? attributes.modification_unix_ns() : entry.creation_unix_ns();
}

JsonObject describe_entry(const pb::Entry& entry) {
  JsonObject json;
  json.add_string("path", entry.path()).add_string("type", get_type_name(entry)).add_number("size", entry.size());
  if (entry.type() == pb::ENTRY_TYPE_FILE) {
    json.add_string("checksum", format_checksum(entry.checksum()));
  } else {
    json.add_null("checksum");
  }
  json.add_number("sequence", entry.sequence()).add_boolean("remote_safe", entry.is_remote_safe());
  json.add_number("modification_unix_ns", get_modification_time(entry));
  if (entry.attributes().has_mode()) json.add_string("mode", fmt::format("{:04o}", entry.attributes().mode()));
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) json.add_string("target", entry.symlink_target());
  if (entry.is_incomplete()) json.add_boolean("incomplete", true);
  if (entry.is_lost()) json.add_boolean("lost", true);
  return json;
}

std::string format_annotated_path(const pb::Entry& entry) {
  std::string text = entry.path();
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY && text != "/") text += "/";
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) text += " -> " + entry.symlink_target();
  if (entry.is_incomplete()) text += " (incomplete)";
  if (entry.is_lost()) text += " (lost)";
  return text;
}

Task<Status> print_entry(Session& session, pb::Entry entry) {
  if (session.get_options().prints_json) {
    co_await session.print_line(describe_entry(entry).get_text());
  } else {
    co_await session.print_line(
        fmt::format("{:>9}  {}  {:<11}  {}", entry.type() == pb::ENTRY_TYPE_FILE ? format_size(entry.size()) : "-",
                    format_unix_time(get_modification_time(entry)), entry.is_remote_safe() ? "remote-safe" : "local",
                    escape_control_characters(format_annotated_path(entry))));
  }
  co_return Status{};
}

Task<Status> run_ls(Session& session, const ListingOptions& options) {
  StoreReader& client = session.get_reader();
  CO_ASSIGN_OR_RETURN(pb::Entry root, co_await client.look_up_entry(options.path));
  if (root.type() != pb::ENTRY_TYPE_DIRECTORY) co_return co_await print_entry(session, std::move(root));
  if (options.is_recursive) {
    co_return co_await client.walk_tree(
        options.path, [&](pb::Entry entry) { return print_entry(session, std::move(entry)); }, true);
  }
  for (ListRequest request{.path = options.path, .computes_directory_safety = true};;) {
    CO_ASSIGN_OR_RETURN(const pb::ListDirectory::Response page, co_await client.list_directory(request));
    for (const pb::Entry& entry : page.entries()) CO_RETURN_IF_ERROR(co_await print_entry(session, entry));
    if (!page.has_more() || page.entries().empty()) co_return Status{};
    request.start_after = get_sort_key(*page.entries().rbegin());
    request.at_sequence = page.at_sequence();
  }
}

Task<Status> run_stat(Session& session, const ListingOptions& options) {
  Client& client = session.get_client();
  CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await client.look_up_entry(options.path));
  entry.set_is_remote_safe(co_await client.compute_remote_safety(entry));
  JsonObject json = describe_entry(entry);
  std::string text;
  append_report_line(text, "Path", format_annotated_path(entry));
  append_report_line(text, "Type", get_type_name(entry));
  append_report_line(text, "Sequence number", std::to_string(entry.sequence()));
  append_report_line(text, "Modified", format_unix_time(get_modification_time(entry)));
  append_report_line(text, "Remote-safe", entry.is_remote_safe() ? "yes" : "no");
  if (entry.type() == pb::ENTRY_TYPE_FILE) {
    append_report_line(text, "Size", fmt::format("{} bytes ({})", entry.size(), format_size(entry.size())));
    append_report_line(text, "Checksum", format_checksum(entry.checksum()));
  }
  if (entry.type() == pb::ENTRY_TYPE_FILE && !entry.is_lost()) {
    CO_ASSIGN_OR_RETURN(const auto reader, co_await client.open_file(options.path, RedirectPolicy::kRefuse));
    CO_ASSIGN_OR_RETURN(const FileHealth health, co_await reader->get_health());
    const std::string tier_name = format_enum_name(pb::Tier_Name(health.tier), "TIER_");
    json.add_string("tier", tier_name).add_number("margin", health.margin);
    append_report_line(text, "Tier", tier_name);
    append_report_line(text, "Margin", std::to_string(health.margin));
  } else {
    json.add_null("tier").add_null("margin");
  }
  co_await session.print_result(json, text);
  co_return Status{};
}

}  // namespace

void add_listing_commands(Command parent) {
  auto& options = parent.create_options<ListingOptions>();

  Command ls = parent.add_command("ls", "List a directory");
  ls.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  ls.add_flag("-r,--recursive", "List everything below the directory, across datasets", options.is_recursive);
  ls.set_reader_action([&options](Session& session) { return run_ls(session, options); });

  Command stat = parent.add_command("stat", "Show one entry, with the tier and margin of a file");
  stat.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  stat.set_client_action([&options](Session& session) { return run_stat(session, options); });
}

}  // namespace paldera
