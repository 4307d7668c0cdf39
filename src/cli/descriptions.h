#pragma once

#include <string>

#include "cli/json_object.h"
#include "proto/site_loss.pb.h"

// Output that several commands share.
namespace paldera {

// "open", "finished", "aborted" or "removed".
std::string get_dataset_state_name(pb::DatasetState state);
// "file", "directory" or "symlink".
std::string get_entry_type_name(const pb::Entry& entry);

void print_aborted_notice(std::string_view dataset_path);
// Prints nothing unless `entry` has the mark `incomplete`.
void print_incomplete_notice(const pb::Entry& entry);

// Has no field "type".
JsonObject describe_deleted_file(const pb::DeletedFile& file);
std::string format_deleted_file(const pb::DeletedFile& file);

}  // namespace paldera
