#pragma once

#include <istream>
#include <map>
#include <string>
#include <vector>

#include "cli/dataset_copy.h"
#include "cli/local_file.h"

// The text format of a checksum manifest. docs/integrity.md describes it.
namespace paldera {

struct Manifest {
  std::map<std::string, ContentSummary> files;  // By path, relative to the directory that the manifest describes.
  std::vector<DatasetCopy> datasets;            // Version 1 has none.

  bool operator==(const Manifest&) const = default;
};

// Formats the lines of a manifest in order, without their line ends.
class ManifestFormatter {
 public:
  std::string format_header(std::string_view directory);
  std::string format_dataset(const DatasetCopy& dataset);
  std::string format_file(std::string_view relative_path, ContentSummary summary);
  std::string format_trailer() const;
  // Adds `line` to the checksum in the trailer, and returns it.
  std::string record_line(std::string line);

 private:
  Checksum checksum_ = 0;
};

// Fails if the manifest is truncated or changed, or if a path would leave the directory.
Result<Manifest> parse_manifest(std::istream& input);

}  // namespace paldera
