#include "fuse/operation_table.h"

#include <sys/file.h>
#include <sys/xattr.h>

#include "fuse/file_system.h"
#include "fuse/request_receiver.h"

namespace paldera::mount {
namespace {

// Linux 6.6. Before it, a descriptor that bypasses the page cache cannot be mapped.
constexpr unsigned kCoherentProtocolVersion = 39;
// Linux 5.10. Before 5.7, reading /proc/TID/syscall can wait for an execve() that waits for the thread's lookup.
constexpr unsigned kInspectionProtocolVersion = 32;
// At this number of background requests the kernel would hold back a RELEASE, which RequestBarrier would then miss.
constexpr unsigned kMaxBackgroundCount = 65535;
// At this number it skips read-ahead, and write-backs that nobody waits for.
constexpr unsigned kCongestionCount = 64;

FileSystem& get_file_system(fuse_req_t request) { return *static_cast<FileSystem*>(fuse_req_userdata(request)); }

void negotiate_features(void* user_data, fuse_conn_info* connection) {
  static_cast<FileSystem*>(user_data)->set_coherent_direct_io(connection->proto_minor >= kCoherentProtocolVersion);
  static_cast<FileSystem*>(user_data)->set_lookup_inspection(connection->proto_minor >= kInspectionProtocolVersion);
  // Other hosts never outdate cached pages.
  // With FUSE_CAP_ASYNC_DIO the kernel would not repeat an asynchronous write that DirectWriteGuard declines.
  // Without FUSE_CAP_ATOMIC_O_TRUNC, O_TRUNC arrives as SETATTR, under the inode lock that orders it with appends.
  const unsigned features = FUSE_CAP_ASYNC_READ | FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO |
                            FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_FLOCK_LOCKS |
                            FUSE_CAP_POSIX_LOCKS;
  connection->want = connection->capable & features;
  connection->max_write = kMaxWriteBytes;
  connection->max_background = kMaxBackgroundCount;
  connection->congestion_threshold = kCongestionCount;
}

void add_name_operations(fuse_lowlevel_ops& table) {
  table.lookup = [](fuse_req_t request, fuse_ino_t parent_id, const char* name) {
    get_file_system(request).look_up_name({request, "lookup"}, parent_id, name);
  };
  table.forget = [](fuse_req_t request, fuse_ino_t id, std::uint64_t lookup_count) {
    get_file_system(request).get_nodes().forget_node(id, lookup_count);
    fuse_reply_none(request);
  };
  table.mkdir = [](fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode) {
    get_file_system(request).make_directory({request, "mkdir"}, parent_id, name, mode);
  };
  table.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent_id, const char* name) {
    get_file_system(request).make_symlink({request, "symlink"}, parent_id, name, target);
  };
  table.readlink = [](fuse_req_t request, fuse_ino_t id) {
    get_file_system(request).read_symlink({request, "readlink"}, id);
  };
  table.unlink = [](fuse_req_t request, fuse_ino_t parent_id, const char* name) {
    get_file_system(request).remove_file({request, "unlink"}, parent_id, name);
  };
  table.rmdir = [](fuse_req_t request, fuse_ino_t parent_id, const char* name) {
    get_file_system(request).remove_directory({request, "rmdir"}, parent_id, name);
  };
  table.rename = [](fuse_req_t request, fuse_ino_t parent_id, const char* name, fuse_ino_t new_parent_id,
                    const char* new_name, unsigned flags) {
    get_file_system(request).rename_entry({request, "rename"}, parent_id, name, new_parent_id, new_name, flags);
  };
  table.link = [](fuse_req_t request, fuse_ino_t id, fuse_ino_t parent_id, const char* name) {
    get_file_system(request).make_hard_link({request, "link"}, id, parent_id, name);
  };
  table.mknod = [](fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode, dev_t /*device*/) {
    if (S_ISREG(mode)) return get_file_system(request).make_empty_file({request, "mknod"}, parent_id, name, mode);
    get_file_system(request).refuse_name({request, "mknod"}, parent_id, name, "special files are not supported");
  };
}

void add_file_operations(fuse_lowlevel_ops& table) {
  table.create = [](fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode, fuse_file_info* info) {
    get_file_system(request).create_file({request, "create"}, parent_id, name, mode, *info);
  };
  table.open = [](fuse_req_t request, fuse_ino_t id, fuse_file_info* info) {
    get_file_system(request).open_file({request, "open"}, id, *info);
  };
  table.read = [](fuse_req_t request, fuse_ino_t id, std::size_t size, off_t offset, fuse_file_info* info) {
    get_file_system(request).read_data({request, "read"}, id, *info, offset, size);
  };
  table.write = [](fuse_req_t request, fuse_ino_t /*id*/, const char* /*data*/, std::size_t size, off_t offset,
                   fuse_file_info* info) {
    get_file_system(request).write_data({request, "write"}, *info, offset, RequestReceiver::take_write_data(size));
  };
  table.fallocate = [](fuse_req_t request, fuse_ino_t id, int mode, off_t offset, off_t size,
                       fuse_file_info* /*info*/) {
    get_file_system(request).allocate_range({request, "fallocate"}, id, mode, offset + size);
  };
  table.flush = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
    get_file_system(request).flush_file({request, "close"}, *info);
  };
  table.fsync = [](fuse_req_t request, fuse_ino_t id, int /*is_data_only*/, fuse_file_info* info) {
    get_file_system(request).synchronize_file({request, "fsync"}, id, *info);
  };
  table.release = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
    get_file_system(request).release_file({request, "release"}, *info);
  };
}

void add_lock_operations(fuse_lowlevel_ops& table) {
  table.getlk = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info, struct flock* range) {
    get_file_system(request).test_lock({request, "fcntl"}, *info, *range);
  };
  table.setlk = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info, struct flock* range, int may_block) {
    get_file_system(request).change_lock({request, "fcntl"}, *info, *range, false, may_block != 0);
  };
  table.flock = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info, int operation) {
    struct flock range{.l_type = F_UNLCK};
    if ((operation & LOCK_SH) != 0) range.l_type = F_RDLCK;
    if ((operation & LOCK_EX) != 0) range.l_type = F_WRLCK;
    get_file_system(request).change_lock({request, "flock"}, *info, range, true, (operation & LOCK_NB) == 0);
  };
}

void add_directory_operations(fuse_lowlevel_ops& table) {
  table.opendir = [](fuse_req_t request, fuse_ino_t id, fuse_file_info* info) {
    get_file_system(request).open_directory({request, "opendir"}, id, *info);
  };
  table.readdir = [](fuse_req_t request, fuse_ino_t id, std::size_t size, off_t offset, fuse_file_info* info) {
    get_file_system(request).read_directory({request, "readdir"}, id, *info, offset, size, false);
  };
  table.readdirplus = [](fuse_req_t request, fuse_ino_t id, std::size_t size, off_t offset, fuse_file_info* info) {
    get_file_system(request).read_directory({request, "readdir"}, id, *info, offset, size, true);
  };
  table.releasedir = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
    get_file_system(request).release_directory({request, "closedir"}, *info);
  };
}

void add_attribute_operations(fuse_lowlevel_ops& table) {
  table.getattr = [](fuse_req_t request, fuse_ino_t id, fuse_file_info* /*info*/) {
    get_file_system(request).get_attributes({request, "stat"}, id);
  };
  table.setattr = [](fuse_req_t request, fuse_ino_t id, struct stat* values, int field_mask, fuse_file_info* info) {
    const bool has_file_handle = info != nullptr && (field_mask & FUSE_SET_ATTR_SIZE) != 0;
    get_file_system(request).set_attributes({request, "setattr"}, id, *values, field_mask,
                                            has_file_handle ? &get_file_handle(*info) : nullptr);
  };
  table.getxattr = [](fuse_req_t request, fuse_ino_t id, const char* name, std::size_t size) {
    get_file_system(request).get_extended_attribute({request, "getxattr"}, id, name, size);
  };
  table.listxattr = [](fuse_req_t request, fuse_ino_t id, std::size_t size) {
    get_file_system(request).list_extended_attributes({request, "listxattr"}, id, size);
  };
  table.setxattr = [](fuse_req_t request, fuse_ino_t id, const char* name, const char* value, std::size_t size,
                      int flags) {
    get_file_system(request).set_extended_attribute({request, "setxattr"}, id, name, std::string(value, size), flags);
  };
  table.removexattr = [](fuse_req_t request, fuse_ino_t id, const char* name) {
    get_file_system(request).set_extended_attribute({request, "removexattr"}, id, name, std::nullopt, XATTR_REPLACE);
  };
  table.statfs = [](fuse_req_t request, fuse_ino_t id) { get_file_system(request).get_usage({request, "statfs"}, id); };
}

}  // namespace

fuse_lowlevel_ops make_operation_table() {
  fuse_lowlevel_ops table{.init = negotiate_features};
  add_name_operations(table);
  add_file_operations(table);
  add_lock_operations(table);
  add_directory_operations(table);
  add_attribute_operations(table);
  return table;
}

}  // namespace paldera::mount
