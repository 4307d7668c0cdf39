#include "s3/object_metadata.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/path.h"
#include "s3/errors.h"
#include "s3/protocol_extensions.h"
#include "topology/map_entries.h"

namespace paldera::s3 {
namespace {

constexpr std::string_view kAttributePrefix = "user.s3.";
constexpr std::size_t kMaxMetadataBytes = 8 * kKiB;

bool is_field_name(std::string_view name) { return !name.empty() && http::encode_percent(name, "!#$%&'*+^`|") == name; }

std::map<std::string, std::string> load_metadata(const pb::Attributes& attributes) {
  std::map<std::string, std::string> metadata;
  for (const auto& [name, value] : load_fields(attributes)) {
    if (is_metadata_field(name)) metadata[name] = value;
  }
  return metadata;
}

}  // namespace

bool is_metadata_field(std::string_view name) {
  return name.starts_with("x-amz-meta-") || name == "content-type" || name == "content-encoding" ||
         name == "content-disposition" || name == "content-language" || name == "cache-control" || name == "expires";
}

bool has_own_metadata(const http::Fields& fields) {
  return std::ranges::any_of(fields, [](const http::Fields::Field& field) {
    return is_metadata_field(field.first) && field != http::Fields::Field("content-type", "application/octet-stream");
  });
}

Result<pb::Attributes> parse_metadata(const http::Fields& request_fields) {
  std::map<std::string, std::vector<std::string>> values;
  for (const auto& [name, value] : request_fields) {
    if (name == "content-encoding") {
      for (const std::string& coding : split_list(value, ',')) {
        if (coding != "aws-chunked") values[name].push_back(coding);
      }
    } else if (is_metadata_field(name)) {
      values[name].push_back(value);
    }
  }
  pb::Attributes attributes;
  for (const auto& [name, list] : values) {
    if (kAttributePrefix.size() + name.size() > kMaxNameBytes) {
      return make_error(kMetadataTooLarge, "a metadata name exceeds {} bytes", kMaxNameBytes - kAttributePrefix.size());
    }
    store_fields({{name, fmt::format("{}", fmt::join(list, ","))}}, attributes);
  }
  if (attributes.ByteSizeLong() <= kMaxMetadataBytes) return attributes;
  return make_error(kMetadataTooLarge, "the metadata has {} bytes; the limit is {}", attributes.ByteSizeLong(),
                    kMaxMetadataBytes);
}

void store_fields(const http::Fields& fields, pb::Attributes& attributes) {
  for (const auto& [name, value] : fields) {
    pb::ExtendedAttribute& attribute = *attributes.add_extended();
    attribute.set_name(std::string(kAttributePrefix) + name);
    attribute.set_value(value);
  }
}

http::Fields load_fields(const pb::Attributes& attributes) {
  http::Fields fields;
  for (const pb::ExtendedAttribute& attribute : attributes.extended()) {
    if (!attribute.name().starts_with(kAttributePrefix)) continue;
    std::string name = attribute.name().substr(kAttributePrefix.size());
    if (is_field_name(name)) fields.add_field(std::move(name), attribute.value());
  }
  return fields;
}

std::optional<pb::Attributes> plan_metadata_change(const pb::Attributes& current, const pb::Attributes& expected) {
  const std::map<std::string, std::string> current_metadata = load_metadata(current);
  const std::map<std::string, std::string> expected_metadata = load_metadata(expected);
  if (current_metadata == expected_metadata) return std::nullopt;
  pb::Attributes change;
  for (const auto& [name, value] : expected_metadata) store_fields({{name, value}}, change);
  for (const auto& [name, value] : current_metadata) {
    if (!expected_metadata.contains(name)) change.add_extended()->set_name(std::string(kAttributePrefix) + name);
  }
  return change;
}

// The sequence number tells the files of a dataset apart, and the time those of the datasets that a link may lead to.
EntityTag get_entity_tag(const pb::Entry& entry) {
  const std::uint64_t version =
      static_cast<std::uint64_t>(entry.creation_unix_ns()) + entry.sequence() + entry.staged().staged_id();
  return {entry.checksum(), entry.size(), entry.type() == pb::ENTRY_TYPE_FILE ? version : 0};
}

http::Fields describe_object(const pb::Entry& entry, pb::SiteRole role) {
  http::Fields fields{{"ETag", format_entity_tag(get_entity_tag(entry))},
                      {kChecksumField, format_checksum(entry.checksum())}};
  if (entry.has_staged()) {
    fields.add_field(kStagedField, "true");
    return fields;
  }
  fields.add_field(kSequenceField, std::to_string(entry.sequence()));
  if (role == pb::SITE_ROLE_REPLICA || (role == pb::SITE_ROLE_PROMOTED && entry.is_replicated_from_peer())) {
    fields.add_field("x-amz-replication-status", "REPLICA");
  } else if (has_replica_site(role)) {
    fields.add_field("x-amz-replication-status", entry.is_remote_safe() ? "COMPLETED" : "PENDING");
  }
  return fields;
}

Precondition evaluate_preconditions(const http::Fields& fields, const std::string& prefix, EntityTag tag,
                                    UnixSeconds last_modified) {
  const auto find_time = [&](const char* name) { return parse_time(fields.get_value(prefix + name), kHttpTimeFormat); };
  if (const auto tags = fields.find_value(prefix + "if-match")) {
    if (!matches_entity_tag(*tags, tag)) return Precondition::kFailed;
  } else if (const auto time = find_time("if-unmodified-since"); time && last_modified > *time) {
    return Precondition::kFailed;
  }
  if (const auto tags = fields.find_value(prefix + "if-none-match")) {
    if (matches_entity_tag(*tags, tag)) return Precondition::kNotModified;
  } else if (const auto time = find_time("if-modified-since"); time && last_modified <= *time) {
    return Precondition::kNotModified;
  }
  return Precondition::kHolds;
}

}  // namespace paldera::s3
