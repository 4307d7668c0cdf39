#include "s3/key_encoding.h"

#include <gtest/gtest.h>

#include <array>

#include "io/random.h"
#include "s3/xml.h"

namespace paldera::s3 {
namespace {

TEST(KeyEncoding, EscapesOnlyWhatAListingCannotHold) {
  EXPECT_EQ(encode_key("é/\n\x01\xb5\uEF41", KeyFormat::kUrl), "é/\n\x01\uEFB5\uEFEE\uEFBD\uEF81");
  EXPECT_EQ(encode_key("é/\n\x01\uFFFF", KeyFormat::kXml), "é/\n\uEF01\uEFEF\uEFBF\uEFBF");
}

TEST(KeyEncoding, RefusesEscapesOfBytesThatNeedNone) {
  for (const char* key : {"a\uEF2Fb", "\uEF2E\uEF2E", "\uEF00", "\uEF0A", "\uEFC3\uEFA9", "\uEFC3\xa9"}) {
    EXPECT_TRUE(decode_key(key).has_error(ErrorCode::kInvalidArgument)) << key;
  }
}

TEST(KeyEncoding, EveryNameSurvivesADocument) {
  constexpr std::array kPieces{"a",    " ",    "\r",   "\x01",   "\xb5",   "\xc3",   "\xee",
                               "\xbc", "\xed", "\xa0", "\uEF01", "\uFFFD", "\uFFFE", "&#0;"};
  SeededRandom random(1);
  for (int index = 0; index < 10'000; ++index) {
    std::string name;
    for (int count = 0; count <= index % 6; ++count) name += kPieces[random.generate_below(kPieces.size())];
    XmlWriter writer("Delete");
    writer.open_element("Object").add_text("Key", encode_key(name, KeyFormat::kXml));
    const auto request = parse_xml_request(writer.take_document(), "Delete", "Object", 1);
    ASSERT_EQ(*decode_key(request->records[0].at("Key")), name);
    ASSERT_EQ(*decode_key(encode_key(name, KeyFormat::kUrl)), name);
  }
}

}  // namespace
}  // namespace paldera::s3
