#include "security/audit_retention.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace paldera {
namespace {

// A quotation mark inside a value is escaped, so no subject can imitate these.
std::pair<std::string_view, bool> get_record_group(std::string_view line) {
  constexpr std::string_view kKeyField = R"("access_key":")";
  const std::size_t field_offset = line.find(kKeyField);
  if (field_offset == std::string_view::npos) return {};
  const std::string_view rest = line.substr(field_offset + kKeyField.size());
  return {rest.substr(0, rest.find('"')), rest.find(R"("succeeded":true)") != std::string_view::npos};
}

}  // namespace

std::string select_retained_records(std::string_view lines) {
  std::map<std::pair<std::string_view, bool>, std::string> records_by_group;
  std::string_view rest = lines;
  for (std::size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1)) {
    records_by_group[get_record_group(rest.substr(0, end))] += rest.substr(0, end + 1);
  }
  std::vector<std::string_view> groups;
  for (const auto& [group, records] : records_by_group) groups.push_back(records);
  std::ranges::sort(groups, {}, &std::string_view::size);
  std::string retained;
  for (const std::string_view records : groups) {
    if (retained.size() + records.size() > lines.size() / 2) break;
    retained += records;
  }
  return retained;
}

}  // namespace paldera
