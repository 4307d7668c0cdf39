#include "bench/history_file.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/number_parsing.h"
#include "base/path.h"

namespace paldera {

using Json = nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StatusSample, admission, has_exceeded_quota, servers_up, flash_used_fraction,
                                   undrained_bytes, drained_bytes, backlog_bytes, degraded_segment_count)

namespace {

constexpr const char* kVersionField = "paldera_history_version";
constexpr int kFormatVersion = 1;
// Indexed by OperationKind.
constexpr std::array<std::string_view, 11> kKindNames = {
    "write",        "unsent_write", "finish",           "read",  "stat", "list", "file_event",
    "finish_event", "follow",       "wait_remote_safe", "status"};

Json encode_file(const std::string& path, const FileState& file) {
  Json json = {{"path", path}};
  if (file == FileState{}) return json;
  json.update({{"sequence", file.sequence}, {"size", file.size}, {"checksum", format_checksum(file.checksum)}});
  if (file.is_remote_safe) json["remote_safe"] = true;
  return json;
}

Json encode_operation(const Operation& operation) {
  Json json = encode_file(operation.path, operation.file);
  json["kind"] = kKindNames.at(static_cast<std::size_t>(operation.kind));
  json["site"] = get_site_name(operation.site);
  json["begin_ns"] = to_unix_nanoseconds(operation.begin_time);
  json["end_ns"] = to_unix_nanoseconds(operation.end_time);
  if (operation.error) json["error"] = {{"code", operation.error->code}, {"message", operation.error->message}};
  if (operation.is_final) json["final"] = true;
  if (operation.is_redirected) json["redirected"] = true;
  if (operation.follower_index != 0) json["follower"] = operation.follower_index;
  if (operation.due_time != WallTime{}) json["due_ns"] = to_unix_nanoseconds(operation.due_time);
  if (operation.close_time != WallTime{}) json["close_ns"] = to_unix_nanoseconds(operation.close_time);
  for (const WallTime time : operation.progress_times) json["progress_ns"].push_back(to_unix_nanoseconds(time));
  for (const ListedFile& entry : operation.entries) json["entries"].push_back(encode_file(entry.path, entry.file));
  if (operation.status) json["status"] = *operation.status;
  return json;
}

// The decoders throw std::exception for a missing field or a wrong value.
WallTime decode_time(const Json& json) { return WallTime(Duration(json.get<std::int64_t>())); }

FileState decode_file(const Json& json) {
  const std::string checksum_text = json.value("checksum", "0");
  const std::optional<Checksum> checksum = parse_exact_number<Checksum>(checksum_text, 16);
  if (!checksum) throw std::invalid_argument("invalid checksum " + checksum_text);
  return {.sequence = json.value("sequence", std::uint64_t{0}),
          .size = json.value("size", std::uint64_t{0}),
          .checksum = *checksum,
          .is_remote_safe = json.value("remote_safe", false)};
}

Operation decode_operation(const Json& json) {
  const std::string kind_name = json.at("kind");
  const std::string site_name = json.at("site");
  const auto* kind = std::ranges::find(kKindNames, kind_name);
  const Site site = site_name == get_site_name(Site::kNorth) ? Site::kNorth : Site::kPrimary;
  if (kind == kKindNames.end()) throw std::invalid_argument("unknown kind " + kind_name);
  if (site_name != get_site_name(site)) throw std::invalid_argument("unknown site " + site_name);
  Operation operation{.kind = static_cast<OperationKind>(kind - kKindNames.begin()),
                      .site = site,
                      .path = json.at("path"),
                      .begin_time = decode_time(json.at("begin_ns")),
                      .end_time = decode_time(json.at("end_ns")),
                      .file = decode_file(json),
                      .is_final = json.value("final", false),
                      .is_redirected = json.value("redirected", false),
                      .follower_index = json.value("follower", 0U),
                      .due_time = decode_time(json.value("due_ns", Json(0))),
                      .close_time = decode_time(json.value("close_ns", Json(0)))};
  if (operation.kind != OperationKind::kStatus && !validate_path(operation.path).is_ok()) {
    throw std::invalid_argument("invalid path " + operation.path);
  }
  if (json.contains("error")) operation.error = Error{json["error"].at("code"), json["error"].at("message")};
  for (const Json& time : json.value("progress_ns", Json::array()))
    operation.progress_times.push_back(decode_time(time));
  for (const Json& entry : json.value("entries", Json::array())) {
    operation.entries.push_back({entry.at("path"), decode_file(entry)});
  }
  if (json.contains("status")) operation.status = json["status"].get<StatusSample>();
  return operation;
}

Error make_file_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::kIoError, "history {}: {}", path.native(), std::generic_category().message(errno));
}

}  // namespace

Status save_history(const History& history, const std::filesystem::path& path) {
  std::ofstream file(path);
  if (!file) return make_file_error(path);
  file << Json{{kVersionField, kFormatVersion}} << '\n';
  for (const Operation& operation : history) {
    file << encode_operation(operation).dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  }
  file.close();
  if (!file) return make_file_error(path);
  return {};
}

Result<History> load_history(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return make_file_error(path);
  History history;
  std::size_t line_number = 0;
  for (std::string line; std::getline(file, line);) {
    ++line_number;
    try {
      const Json json = Json::parse(line);
      if (line_number > 1 && !json.contains(kVersionField)) {
        history.push_back(decode_operation(json));
      } else if (json.at(kVersionField) != kFormatVersion) {
        return make_error(ErrorCode::kUnsupportedVersion, "history {} has version {}; this program reads version {}",
                          path.native(), json[kVersionField].dump(), kFormatVersion);
      }
    } catch (const std::exception& error) {
      return make_error(ErrorCode::kIoError, "history {}, line {}: {}", path.native(), line_number, error.what());
    }
  }
  if (file.bad()) return make_file_error(path);
  if (line_number == 0) return make_error(ErrorCode::kIoError, "history {} is empty", path.native());
  return history;
}

}  // namespace paldera
