#include "s3/key_encoding.h"

#include <gtest/gtest.h>

#include <array>

#include "io/random.h"
#include "s3/xml.h"

namespace paldera::s3 {
namespace {

TEST(KeyEncoding, EscapesOnlyWhatAListingCannotHold) {
  EXPECT_EQ(encode_key("é/\n\x01\xb5\U00010641", KeyFormat::kUrl),
            "é/\n\x01\U000106B5\U000106F0\U00010690\U00010699\U00010681");
  EXPECT_EQ(encode_key("é/\n\x01\uFFFF", KeyFormat::kXml), "é/\n\U00010601\U000106EF\U000106BF\U000106BF");
}

TEST(KeyEncoding, RefusesEscapesOfBytesThatNeedNone) {
  for (const char* key :
       {"a\U0001062Fb", "\U0001062E\U0001062E", "\U00010600", "\U0001060A", "\U000106C3\U000106A9", "\U000106C3\xa9"}) {
    EXPECT_TRUE(decode_key(key).has_error(ErrorCode::kInvalidArgument)) << key;
  }
}

TEST(KeyEncoding, OnlyKeysWithoutEscapesAreWritable) {
  EXPECT_TRUE(check_key_is_writable("é/\x01\xb5\uEFB5\uFFFD").is_ok());
  EXPECT_TRUE(check_key_is_writable("5\U000106B5m/frame").has_error(ErrorCode::kInvalidArgument));
}

TEST(KeyEncoding, EveryNameSurvivesADocument) {
  constexpr std::array kPieces{"a",    " ",    "\r",   "\x01",       "\xb5",   "\xc3",   "\xee", "\xf0\x90",
                               "\x98", "\xed", "\xa0", "\U00010601", "\uFFFD", "\uFFFE", "&#0;"};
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
