#include "cli/manifest.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <sstream>

#include "support/matchers.h"

namespace paldera {
namespace {

using testing::HasSubstr;

std::string format_manifest(const Manifest& manifest) {
  ManifestFormatter formatter;
  std::string text = formatter.format_header("/tomo/p1/scan") + "\n";
  for (const DatasetCopy& dataset : manifest.datasets) text += formatter.format_dataset(dataset) + "\n";
  for (const auto& [path, summary] : manifest.files) text += formatter.format_file(path, summary) + "\n";
  return text + formatter.format_trailer() + "\n";
}

Result<Manifest> parse_text(const std::string& text) {
  std::istringstream input(text);
  return parse_manifest(input);
}

std::string get_parse_error(const std::string& text) { return describe_outcome(parse_text(text)); }

TEST(ManifestTest, KeepsEveryNameAcrossOtherLineEndsAndByteOrderMark) {
  const Manifest manifest{
      {{" a b/end \n%20\xff ", {5, UINT64_MAX}}, {"empty", {}}},
      {{"/tomo/p1/a b", pb::DATASET_STATE_ABORTED, true}, {"/tomo/p1/c", pb::DATASET_STATE_OPEN, false}}};
  const std::string text = format_manifest(manifest);
  EXPECT_EQ(*parse_text(text), manifest);
  EXPECT_EQ(*parse_text("\xEF\xBB\xBF" + boost::replace_all_copy(text, "\n", " \r\n\r\n")), manifest);
}

TEST(ManifestTest, RejectsEveryTruncationAndEveryChangedByte) {
  const std::string text = format_manifest({{{"a", {1, 2}}, {"b", {3, 4}}}, {{"/tomo/p1/scan"}}});
  for (std::size_t index = 0; index + 1 < text.size(); ++index) {
    EXPECT_FALSE(parse_text(text.substr(0, index)).is_ok()) << index;
    std::string changed = text;
    changed[index] ^= 1;
    EXPECT_FALSE(parse_text(changed).is_ok()) << index;
  }
}

TEST(ManifestTest, ReadsVersion1) {
  const Result<Manifest> manifest = parse_text(
      "paldera-manifest 1 crc-64/xz /tomo/p2027/scan1\n"
      "995dc9bbdf1939fa 9 frames/check%201.txt\n"
      "end 1b305cf0f1e94230\n");
  ASSERT_TRUE(is_ok(manifest));
  EXPECT_EQ(*manifest, (Manifest{.files = {{"frames/check 1.txt", {9, 0x995dc9bbdf1939fa}}}}));
}

TEST(ManifestTest, NamesTheCauseOfAnError) {
  EXPECT_THAT(get_parse_error("paldera-manifest 3 other /\n"), HasSubstr("format version"));
  EXPECT_THAT(get_parse_error(format_manifest({.files = {{"../outside", {}}}})), HasSubstr("line 2"));
  EXPECT_THAT(get_parse_error(format_manifest({}) + format_manifest({})), HasSubstr("follows the end"));
  EXPECT_THAT(get_parse_error(boost::replace_all_copy(format_manifest({}), "\n", "\r")), HasSubstr("CR alone"));
  EXPECT_THAT(get_parse_error(""), HasSubstr("is empty"));
  std::ifstream directory(testing::TempDir());
  EXPECT_THAT(parse_manifest(directory).get_error().message, HasSubstr("directory"));
}

}  // namespace
}  // namespace paldera
