#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace paldera::s3 {

// Starts every document.
inline constexpr std::string_view kXmlDeclaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

// Writes a well-formed document whatever the text: a byte that XML 1.0 cannot represent becomes U+FFFD.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name);

  XmlWriter& open_element(std::string_view name);
  XmlWriter& close_element();
  XmlWriter& add_text(std::string_view name, std::string_view text);
  XmlWriter& add_number(std::string_view name, std::uint64_t value) { return add_text(name, std::to_string(value)); }
  // Closes the open elements.
  std::string take_document();

 private:
  std::string document_;
  std::vector<std::string> open_names_;
};

// The text of an element's children, by name.
using XmlRecord = std::map<std::string, std::string>;

struct XmlRequest {
  XmlRecord values;                // Of the root, without the records.
  std::vector<XmlRecord> records;  // Of each child of the root that is named `record_name`.
};

// kMalformedXml unless the document has that root and from 1 to `max_record_count` records.
Result<XmlRequest> parse_xml_request(std::string_view document, std::string_view root_name,
                                     std::string_view record_name, std::size_t max_record_count);

}  // namespace paldera::s3
