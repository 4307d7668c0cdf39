#include "cli/mirror_changes.h"

namespace paldera {

Result<bool> set_aside_removed_files(const OutputDirectory& directory, const std::string& path,
                                     const std::string& dataset_path, std::uint64_t removal_sequence) {
  bool has_unknown_entry = false;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.list_names(path));
  for (const std::string& name : names) {
    const std::string child_path = path.empty() ? name : fmt::format("{}/{}", path, name);
    const std::optional<FileSource> source = directory.find_source(child_path);
    ASSIGN_OR_RETURN(const std::optional<mode_t> type, directory.find_file_type(child_path));
    if (type == S_IFDIR) {
      ASSIGN_OR_RETURN(const bool has_unknown_child,
                       set_aside_removed_files(directory, child_path, dataset_path, removal_sequence));
      has_unknown_entry |= has_unknown_child;
      directory.remove_empty_directory(child_path);
    } else if (!source || source->dataset_path != dataset_path) {
      has_unknown_entry = true;
    } else if (source->file_id <= removal_sequence) {
      RETURN_IF_ERROR(directory.set_aside(child_path));
    }
  }
  return has_unknown_entry;
}

Status apply_rename(const OutputDirectory& directory, const std::string& old_path, const std::string& new_path) {
  // The entry is absent if it is older than --from, or if an interrupted run has renamed it.
  ASSIGN_OR_RETURN(const std::optional<mode_t> type, directory.find_file_type(old_path));
  if (!type) return {};
  RETURN_IF_ERROR(directory.set_aside(new_path));
  return directory.rename_entry(old_path, new_path);
}

Status apply_entry_event(const OutputDirectory& directory, const pb::Event& creation, const std::string& path) {
  ASSIGN_OR_RETURN(const std::optional<mode_t> type, directory.find_file_type(path));
  switch (creation.type()) {
    case pb::EVENT_TYPE_MAKE_DIRECTORY:
      if (type != S_IFDIR) RETURN_IF_ERROR(directory.set_aside(path));
      return directory.make_directory(path, creation.attributes());
    case pb::EVENT_TYPE_SYMLINK:
      if (directory.find_link_target(path) != creation.symlink_target()) RETURN_IF_ERROR(directory.set_aside(path));
      return directory.make_symlink(path, creation.symlink_target(), creation.attributes());
    case pb::EVENT_TYPE_SET_ATTRIBUTES:
      if (type == S_IFDIR) return directory.set_writable_mode(path, creation.attributes());
      if (type != S_IFREG) return {};
      return directory.set_attributes(path, creation.attributes());
    default:
      return {};
  }
}

}  // namespace paldera
