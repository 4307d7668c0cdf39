#include "s3/xml.h"

#include <gtest/gtest.h>

#include "s3/errors.h"

namespace paldera::s3 {
namespace {

Result<XmlRequest> parse_deletion(const std::string& key_text) {
  return parse_xml_request("<Delete> <Object> <Key>" + key_text + "</Key> </Object> </Delete>", "Delete", "Object", 1);
}

TEST(XmlRequest, RefusesTextThatWouldNameAnotherKey) {
  for (const char* text : {"a&#0;b", "a&#x0;b", "a&#000;b", "a&#4294967296;b", "&#4294967393;", "&#xD800;", "a<b>c</b>",
                           "a</Key><Key>b"}) {
    EXPECT_TRUE(parse_deletion(text).has_error(kMalformedXml)) << text;
  }
  EXPECT_TRUE(parse_deletion(std::string("a\0b", 3)).has_error(kMalformedXml));
}

TEST(XmlRequest, KeepsAllOfAKey) {
  EXPECT_EQ(parse_deletion("&#xD;&#233;&amp;#0;")->records[0], (XmlRecord{{"Key", "\ré&#0;"}}));
  EXPECT_EQ(parse_deletion("<![CDATA[a]]> ")->records[0], (XmlRecord{{"Key", "a "}}));
}

}  // namespace
}  // namespace paldera::s3
