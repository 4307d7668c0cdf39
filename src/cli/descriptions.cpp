#include "cli/descriptions.h"

#include "base/checksum.h"
#include "base/ids.h"
#include "base/log.h"
#include "base/text_format.h"
#include "base/units.h"
#include "cli/exit_status.h"

namespace paldera {

std::string get_dataset_state_name(pb::DatasetState state) {
  return format_enum_name(pb::DatasetState_Name(state), "DATASET_STATE_");
}

std::string get_entry_type_name(const pb::Entry& entry) {
  return format_enum_name(pb::EntryType_Name(entry.type()), "ENTRY_TYPE_");
}

void print_aborted_notice(std::string_view dataset_path) {
  print_notice(fmt::format("dataset {} was aborted", dataset_path));
}

void print_incomplete_notice(const pb::Entry& entry) {
  if (!entry.is_incomplete()) return;
  print_notice(fmt::format("{} is marked incomplete: its writer may not have written all of it", entry.path()));
}

JsonObject describe_deleted_file(const pb::DeletedFile& file) {
  return JsonObject()
      .add_string("path", file.entry().path())
      .add_number("size", file.entry().size())
      .add_string("checksum", format_checksum(file.entry().checksum()))
      .add_number("sequence", file.entry().sequence())
      .add_number("deletion_sequence", file.deletion_sequence())
      .add_number("deletion_unix_ns", file.deletion_unix_ns());
}

std::string format_deleted_file(const pb::DeletedFile& file) {
  return fmt::format("{:>10}  deleted {}  {}", format_size(file.entry().size()),
                     format_unix_time(file.deletion_unix_ns()), escape_control_characters(file.entry().path()));
}

}  // namespace paldera
