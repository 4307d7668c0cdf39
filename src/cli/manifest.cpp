#include "cli/manifest.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/path.h"
#include "cli/descriptions.h"
#include "http/message.h"

namespace paldera {
namespace {

constexpr std::string_view kFormatName = "paldera-manifest ";
constexpr std::string_view kHeaderPrefix = "paldera-manifest 2 crc-64/xz ";
constexpr std::string_view kVersion1HeaderPrefix = "paldera-manifest 1 crc-64/xz ";
constexpr std::string_view kDatasetPrefix = "dataset ";
constexpr std::string_view kTrailerPrefix = "end ";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string encode_path(std::string_view path) { return http::encode_percent(path, "/"); }

Status parse_file_line(const std::string& line, Manifest& manifest) {
  ContentSummary summary;
  std::string encoded_path;
  std::istringstream fields(line);
  if (!(fields >> std::hex >> summary.checksum >> std::dec >> summary.size >> encoded_path) || !fields.eof()) {
    return Error{ErrorCode::kIoError, "expected CHECKSUM SIZE PATH"};
  }
  ASSIGN_OR_RETURN(std::string path, http::decode_percent(encoded_path));
  RETURN_IF_ERROR(validate_path("/" + path));
  if (!manifest.files.try_emplace(std::move(path), summary).second)
    return Error{ErrorCode::kIoError, "the path is repeated"};
  return {};
}

Status parse_dataset_line(const std::string& line, Manifest& manifest) {
  DatasetCopy& dataset = manifest.datasets.emplace_back();
  std::string state_name;
  std::string completeness;
  std::string encoded_path;
  std::istringstream fields(line.substr(kDatasetPrefix.size()));
  if (!(fields >> state_name >> completeness >> encoded_path) || !fields.eof() ||
      !pb::DatasetState_Parse("DATASET_STATE_" + boost::to_upper_copy(state_name), &dataset.state) ||
      (completeness != "complete" && completeness != "prefix")) {
    return Error{ErrorCode::kIoError, "expected dataset open|staging|finished|aborted complete|prefix PATH"};
  }
  dataset.is_complete = completeness == "complete";
  ASSIGN_OR_RETURN(dataset.path, http::decode_percent(encoded_path));
  return {};
}

Status check_header(std::string_view line) {
  if (line.starts_with(kHeaderPrefix) || line.starts_with(kVersion1HeaderPrefix)) return {};
  return Error{ErrorCode::kIoError, line.starts_with(kFormatName) ? "the manifest's format version is not 1 or 2"
                                                                  : "this is not a manifest"};
}

}  // namespace

std::string ManifestFormatter::format_header(std::string_view directory) {
  return record_line(fmt::format("{}{}", kHeaderPrefix, encode_path(directory)));
}

std::string ManifestFormatter::format_dataset(const DatasetCopy& dataset) {
  return record_line(fmt::format("{}{} {} {}", kDatasetPrefix, get_dataset_state_name(dataset.state),
                                 dataset.is_complete ? "complete" : "prefix", encode_path(dataset.path)));
}

std::string ManifestFormatter::format_file(std::string_view relative_path, ContentSummary summary) {
  return record_line(
      fmt::format("{} {} {}", format_checksum(summary.checksum), summary.size, encode_path(relative_path)));
}

std::string ManifestFormatter::format_trailer() const {
  return fmt::format("{}{}", kTrailerPrefix, format_checksum(checksum_));
}

std::string ManifestFormatter::record_line(std::string line) {
  checksum_ = compute_checksum(as_byte_span(line + "\n"), checksum_);
  return line;
}

Result<Manifest> parse_manifest(std::istream& input) {
  Manifest manifest;
  ManifestFormatter formatter;
  bool has_header = false;
  bool has_trailer = false;
  std::string line;
  for (std::uint64_t line_number = 1; std::getline(input, line); ++line_number) {
    if (line_number == 1 && line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    boost::trim(line);
    if (line.find('\r') != std::string::npos) {
      return make_error(ErrorCode::kIoError, "line {}: lines must end with LF or CRLF, not with CR alone", line_number);
    }
    if (line.empty()) continue;
    Status status;
    if (has_trailer) {
      status = Error{ErrorCode::kIoError, "text follows the end of the manifest"};
    } else if (!std::exchange(has_header, true)) {
      status = check_header(line);
    } else if (line.starts_with(kTrailerPrefix)) {
      has_trailer = true;
      if (line != formatter.format_trailer())
        status = Error{ErrorCode::kIoError, "the manifest's own checksum is wrong"};
    } else if (line.starts_with(kDatasetPrefix)) {
      status = parse_dataset_line(line, manifest);
    } else {
      status = parse_file_line(line, manifest);
    }
    if (!status.is_ok()) return make_error(ErrorCode::kIoError, "line {}: {}", line_number, status.get_error().message);
    formatter.record_line(line);
  }
  if (input.bad()) return Error{ErrorCode::kIoError, "cannot read the manifest: it is a directory, or a read failed"};
  if (!has_header) return Error{ErrorCode::kIoError, "the manifest is empty"};
  if (!has_trailer) return Error{ErrorCode::kIoError, "the manifest is truncated: it has no end line"};
  return manifest;
}

}  // namespace paldera
