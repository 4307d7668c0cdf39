#include "s3/xml.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <pugixml.hpp>

#include "s3/errors.h"
#include "s3/text_formats.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kMaxTagsPerRecord = 24;

std::string escape_text(std::string_view bytes) {
  std::string text;
  for (const char character : replace_invalid_utf8(bytes)) {
    if (std::string_view("&<>\t\n\r").find(character) != std::string_view::npos) {
      text += fmt::format("&#{};", int{character});
    } else if (static_cast<unsigned char>(character) < ' ') {
      text += "\uFFFD";
    } else {
      text += character;
    }
  }
  for (const char* noncharacter : {"\uFFFE", "\uFFFF"}) boost::replace_all(text, noncharacter, "\uFFFD");
  return text;
}

// pugixml ends a text at the character 0, and reduces larger numbers modulo 2^32.
Status check_character_references(std::string_view document) {
  for (std::size_t offset = 0; (offset = document.find("&#", offset)) != std::string_view::npos; ++offset) {
    const bool is_hexadecimal = document.substr(offset).starts_with("&#x");
    const std::string_view digits = document.substr(offset + (is_hexadecimal ? 3 : 2));
    std::uint32_t code_point = 0;
    std::from_chars(digits.begin(), digits.end(), code_point, is_hexadecimal ? 16 : 10);
    if (code_point == 0 || !boost::locale::utf::is_valid_codepoint(code_point)) {
      return make_error(kMalformedXml, "invalid character reference at offset {}", offset);
    }
  }
  return {};
}

// Omits the children that are named `omitted_name`.
Result<XmlRecord> read_record(pugi::xml_node element, std::string_view omitted_name = {}) {
  XmlRecord record;
  for (const pugi::xml_node child : element.children()) {
    if (child.type() != pugi::node_element || child.name() == omitted_name) continue;
    std::string text;
    for (const pugi::xml_node piece : child.children()) {
      if (piece.type() == pugi::node_element)
        return make_error(kMalformedXml, "<{}> must hold only text", child.name());
      text += piece.value();
    }
    if (!record.emplace(child.name(), std::move(text)).second) {
      return make_error(kMalformedXml, "<{}> is repeated in <{}>", child.name(), element.name());
    }
  }
  return record;
}

}  // namespace

XmlWriter::XmlWriter(std::string_view root_name) : open_names_{std::string(root_name)} {
  // Clients expect no namespace on an error.
  document_ = fmt::format("{}<{}{}>", kXmlDeclaration, root_name,
                          root_name == "Error" ? "" : " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
}

XmlWriter& XmlWriter::open_element(std::string_view name) {
  document_ += fmt::format("<{}>", open_names_.emplace_back(name));
  return *this;
}

XmlWriter& XmlWriter::close_element() {
  document_ += fmt::format("</{}>", open_names_.back());
  open_names_.pop_back();
  return *this;
}

XmlWriter& XmlWriter::add_text(std::string_view name, std::string_view text) {
  document_ += fmt::format("<{0}>{1}</{0}>", name, escape_text(text));
  return *this;
}

std::string XmlWriter::take_document() {
  while (!open_names_.empty()) close_element();
  return std::move(document_);
}

Result<XmlRequest> parse_xml_request(std::string_view document, std::string_view root_name,
                                     std::string_view record_name, std::size_t max_record_count) {
  // The tree takes 64 bytes for each node, so the number of nodes is bounded first.
  if (std::cmp_greater(std::ranges::count(document, '<'), kMaxTagsPerRecord * (max_record_count + 1))) {
    return make_error(kMalformedXml, "<{}> has too many elements", root_name);
  }
  RETURN_IF_ERROR(check_character_references(document));
  pugi::xml_document tree;
  const pugi::xml_parse_result result = tree.load_buffer(
      document.data(), document.size(), pugi::parse_default | pugi::parse_ws_pcdata, pugi::encoding_utf8);
  if (!result) return make_error(kMalformedXml, "invalid XML at offset {}: {}", result.offset, result.description());
  const pugi::xml_node root = tree.document_element();
  if (root.name() != root_name) return make_error(kMalformedXml, "expected the root element <{}>", root_name);
  XmlRequest request;
  ASSIGN_OR_RETURN(request.values, read_record(root, record_name));
  for (const pugi::xml_node child : root.children()) {
    if (child.name() == record_name && request.records.size() <= max_record_count) {
      ASSIGN_OR_RETURN(request.records.emplace_back(), read_record(child));
    }
  }
  if (request.records.empty() || request.records.size() > max_record_count) {
    return make_error(kMalformedXml, "expected 1 to {} <{}> elements", max_record_count, record_name);
  }
  return request;
}

}  // namespace paldera::s3
