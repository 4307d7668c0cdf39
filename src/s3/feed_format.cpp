#include "s3/feed_format.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "client/store_reader.h"
#include "s3/digest.h"
#include "s3/errors.h"
#include "s3/text_formats.h"
#include "topology/event_identity.h"

namespace paldera::s3 {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kTypePrefix = "EVENT_TYPE_";
constexpr std::size_t kMaxLineBytes = 256 * kKiB;

// ASCII only, so that no name contains what a client could take for the end of a line.
std::string format_message(std::string_view name, const Json& data) {
  return fmt::format("event: {}\ndata: {}\n\n", name, data.dump(-1, ' ', true));
}

void append_name(std::string& text, std::string_view field, std::string_view bytes) {
  if (bytes.empty()) return;
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
  if (std::ranges::all_of(bytes, is_plain)) {
    fmt::format_to(std::back_inserter(text), R"(,"{}":"{}")", field, bytes);
    return;
  }
  const std::string valid_text = replace_invalid_utf8(bytes);
  text += fmt::format(R"(,"{}":{})", field, Json(valid_text).dump(-1, ' ', true));
  if (valid_text != bytes) text += fmt::format(R"(,"{}_hex":"{}")", field, encode_hex(bytes));
}

std::string read_name(const Json& json, const std::string& field) {
  if (!json.contains(field + "_hex")) return json.value(field, "");
  return decode_hex(json.value(field + "_hex", "")).value_or("");
}

std::uint64_t read_checksum(const Json& json, const char* field) {
  const std::string text = json.value(field, "");
  std::uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  return value;
}

pb::Event read_event(const Json& json, pb::EventType type) {
  pb::Event event;
  event.set_sequence(json.at("sequence"));
  event.set_type(type);
  event.set_path(read_name(json, "path"));
  event.set_old_path(read_name(json, "old_path"));
  event.set_symlink_target(read_name(json, "target"));
  event.set_file_id(json.value("file_id", std::uint64_t{0}));
  event.set_size(json.value(type == pb::EVENT_TYPE_RENAME ? "renamed_size" : "size", std::uint64_t{0}));
  event.set_is_old_path_readable(json.value("old_path_readable", false));
  event.set_checksum(read_checksum(json, "checksum"));
  event.set_digest(read_checksum(json, "digest"));
  event.set_time_unix_ns(json.at("time_unix_ns"));
  if (json.contains("mode")) event.mutable_attributes()->set_mode(json.at("mode"));
  if (json.contains("modification_unix_ns")) {
    event.mutable_attributes()->set_modification_unix_ns(json.at("modification_unix_ns"));
  }
  return event;
}

Result<FeedMessage> parse_message(const std::string& name, std::string_view data) {
  try {
    const Json json = Json::parse(data);
    if (name == "end") return FeedMessage{.end_state = json.at("state").get<std::string>()};
    if (name == "error") {
      return FeedMessage{.error = Error{ErrorCode{json.at("number").get<std::uint32_t>()}, json.at("message")}};
    }
    if (name == "awaited") {
      return FeedMessage{.awaited_event =
                             AwaitedEvent{read_name(json, "path"), json.at("sequence"), json.at("time_unix_ns")}};
    }
    pb::EventType type{};
    if (!pb::EventType_Parse(std::string(kTypePrefix) + boost::to_upper_copy(name), &type)) return FeedMessage{};
    return FeedMessage{.event = read_event(json, type)};
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid feed message '{}': {}", name, error.what());
  }
}

}  // namespace

std::string format_event_message(const pb::Event& event, std::string_view dataset_path, bool is_remote_safe) {
  const std::string type_name = pb::EventType_IsValid(event.type())
                                    ? boost::to_lower_copy(pb::EventType_Name(event.type()).substr(kTypePrefix.size()))
                                    : "unknown";
  // Every gateway formats every event that it serves, so this path builds no JSON tree.
  std::string text;
  const auto output = std::back_inserter(text);
  fmt::format_to(output, "id: {}", format_event_id(get_event_identity(event)));
  fmt::format_to(output, "\nevent: {1}\ndata: {{\"sequence\":{0},\"type\":\"{1}\"", event.sequence(), type_name);
  append_name(text, "path",
              event.path().empty() && event.type() != pb::EVENT_TYPE_RENAME ? dataset_path : event.path());
  // A rename out of the key's grants.
  if (event.path().empty() && event.type() == pb::EVENT_TYPE_RENAME) text += R"(,"path":"")";
  append_name(text, "old_path", event.old_path());
  append_name(text, "target", event.symlink_target());
  if (is_file_event(event)) {
    fmt::format_to(output, R"(,"size":{},"checksum":"{}")", event.size(), format_checksum(event.checksum()));
  }
  fmt::format_to(output, R"(,"remote_safe":{},"file_id":{},"time_unix_ns":{})", is_remote_safe, event.file_id(),
                 event.time_unix_ns());
  const pb::Attributes& attributes = event.attributes();
  if (attributes.has_mode()) fmt::format_to(output, R"(,"mode":{})", attributes.mode());
  if (attributes.has_modification_unix_ns()) {
    fmt::format_to(output, R"(,"modification_unix_ns":{})", attributes.modification_unix_ns());
  }
  // A mirror identifies the renames that it has applied by their digest.
  if (event.type() == pb::EVENT_TYPE_RENAME) append_name(text, "digest", format_checksum(event.digest()));
  // Without a digest, these tell a mirror that the rename moves no entry into or out of the key's grants.
  if (event.type() == pb::EVENT_TYPE_RENAME && event.digest() == 0) {
    fmt::format_to(output, R"(,"renamed_size":{},"old_path_readable":{})", event.size(), event.is_old_path_readable());
  }
  return text + "}\n\n";
}

std::string format_heartbeat_message(const pb::Dataset& dataset, std::uint64_t next_sequence,
                                     std::optional<std::uint64_t> primary_last_sequence) {
  const std::uint64_t last_sequence = dataset.last_sequence();
  Json json{{"last_sequence", last_sequence},
            {"remote_safe_sequence", dataset.remote_safe_sequence()},
            {"lag", last_sequence - std::min(last_sequence, next_sequence - 1)},
            {"site_lag", nullptr}};
  if (primary_last_sequence) json["site_lag"] = std::max(*primary_last_sequence, last_sequence) - last_sequence;
  return format_message("heartbeat", json);
}

std::string format_awaited_message(const pb::PendingEvents::Target& event) {
  std::string text = fmt::format("event: awaited\ndata: {{\"sequence\":{},\"time_unix_ns\":{}", event.sequence(),
                                 event.time_unix_ns());
  append_name(text, "path", event.dataset_path());
  return text + "}\n\n";
}

std::string format_end_message(std::string_view state) { return format_message("end", {{"state", state}}); }

std::string format_error_message(const Error& error) {
  const ErrorKind kind = get_error_kind(error.code);
  return format_message("error", {{"status", kind.status},
                                  {"code", kind.name},
                                  {"number", to_integer(error.code)},
                                  {"message", replace_invalid_utf8(error.message)}});
}

Result<std::vector<FeedMessage>> FeedParser::parse_bytes(std::string_view bytes) {
  std::vector<FeedMessage> messages;
  while (true) {
    const std::size_t line_end = bytes.find('\n');
    line_ += bytes.substr(0, line_end);
    if (line_.size() > kMaxLineBytes) {
      return make_error(ErrorCode::kInvalidArgument, "a line of the feed exceeds {} bytes", kMaxLineBytes);
    }
    if (line_end == std::string_view::npos) return messages;
    bytes.remove_prefix(line_end + 1);
    const std::string line = std::exchange(line_, {});
    if (line.starts_with("event: ")) message_name_ = line.substr(7);
    if (line.starts_with("data: ")) {
      ASSIGN_OR_RETURN(messages.emplace_back(), parse_message(message_name_, std::string_view(line).substr(6)));
    }
  }
}

}  // namespace paldera::s3
