#include "cli/name_collision.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>

namespace paldera {
namespace {

bool has_entry(const FileDescriptor& directory, const std::string& name) {
  struct stat status{};
  return fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0;
}

bool may_fold_name(const FileDescriptor& directory, const std::string& name) {
  constexpr char kCaseBit = 'a' - 'A';
  std::string swapped_name = name;
  for (char& byte : swapped_name) {
    if ((byte | kCaseBit) >= 'a' && (byte | kCaseBit) <= 'z') byte ^= kCaseBit;
  }
  if (swapped_name != name) return has_entry(directory, swapped_name);
  return std::ranges::any_of(name, [](unsigned char byte) { return byte >= 0x80; });
}

}  // namespace

bool has_other_spelling(const FileDescriptor& directory, const std::string& name) {
  if (!has_entry(directory, name) || !may_fold_name(directory, name)) return false;
  const int descriptor = openat(directory.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor), closedir);
  while (const dirent* entry = stream ? readdir(stream.get()) : nullptr) {
    if (name == entry->d_name) return false;
  }
  return true;
}

}  // namespace paldera
