#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <set>

#include "base/file_descriptor.h"
#include "base/path.h"
#include "bench/front_end.h"

namespace paldera {
namespace {

constexpr std::uint64_t kReadBlockBytes = 4 * kMiB;

Error convert_error_number(int error_number, const std::filesystem::path& path) {
  const ErrorCode code = error_number == ENOENT         ? ErrorCode::kNotFound
                         : error_number == EREMOTE      ? ErrorCode::kNotReplicated
                         : error_number == EHOSTUNREACH ? ErrorCode::kPrimaryUnreachable
                         : error_number == ENOSPC       ? ErrorCode::kFull
                                                        : ErrorCode::kIoError;
  return make_error(code, "{}: {}", path.string(), std::strerror(error_number));
}

Status write_local_file(const std::filesystem::path& path, const Buffer& data) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  int descriptor = open(path.c_str(), kFlags, 0644);
  if (std::error_code error; descriptor < 0 && errno == ENOENT) {
    std::filesystem::create_directories(path.parent_path(), error);
    descriptor = open(path.c_str(), kFlags, 0644);
  }
  if (descriptor < 0) return convert_error_number(errno, path);
  int error_number = 0;
  for (std::size_t offset = 0; offset < data.size() && error_number == 0;) {
    const ssize_t size = write(descriptor, data.data() + offset, data.size() - offset);
    if (size < 0) error_number = errno;
    offset += std::max<ssize_t>(size, 0);
  }
  if (close(descriptor) != 0 && error_number == 0) error_number = errno;
  return error_number == 0 ? Status{} : convert_error_number(error_number, path);
}

Result<std::set<std::string, std::less<>>> list_local_names(const std::filesystem::path& path) {
  std::set<std::string, std::less<>> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  if (error) return convert_error_number(error.value(), path);
  return names;
}

// Reads the bytes through a descriptor. The library's reader supplies the record.
class MountedFileReader final : public FileReader {
 public:
  MountedFileReader(EventLoop& loop, std::shared_ptr<FileDescriptor> file, std::unique_ptr<FileReader> stored)
      : loop_(loop), file_(std::move(file)), stored_(std::move(stored)) {}

  const pb::Entry& get_entry() const override { return stored_->get_entry(); }
  bool is_redirected() const override { return false; }
  std::optional<Duration> get_last_disk_wait() const override { return std::nullopt; }
  Task<Result<VerifyReport>> verify_file() override { return stored_->verify_file(); }
  Task<Result<FileHealth>> get_health() override { return stored_->get_health(); }

  Task<Result<BufferList>> read_range(std::uint64_t offset, std::uint64_t size) override {
    return loop_.run_blocking([file = file_, path = get_entry().path(), offset, size]() -> Result<BufferList> {
      const Buffer data = Buffer::allocate(size);
      const ssize_t read_size = pread(file->get(), data.data(), size, static_cast<off_t>(offset));
      if (read_size < 0) return convert_error_number(errno, path);
      return BufferList{data.get_slice(0, read_size)};
    });
  }

  Task<Status> stream_range(std::uint64_t offset, std::uint64_t size, Consumer consumer) override {
    for (std::uint64_t position = 0; position < size;) {
      CO_ASSIGN_OR_RETURN(const BufferList buffers,
                          co_await read_range(offset + position, std::min(size - position, kReadBlockBytes)));
      if (buffers.front().empty()) break;
      position += buffers.front().size();
      CO_RETURN_IF_ERROR(co_await consumer(buffers.front()));
    }
    co_return Status{};
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<FileDescriptor> file_;
  std::unique_ptr<FileReader> stored_;
};

// Names and bytes come from system calls on the mount. Sequence numbers and the feed come from the library, which is
// another host to the mount: a file that it does not find after close() counts as a failed write.
class MountFrontEnd final : public FrontEnd, public StoreReader {
 public:
  MountFrontEnd(EventLoop& loop, Client& client, std::filesystem::path root)
      : loop_(loop), client_(client), root_(std::move(root)) {}

  StoreReader& get_reader() override { return *this; }

  Task<Result<pb::Entry>> write_file(std::string path, Buffer data) override {
    CO_RETURN_IF_ERROR(
        co_await loop_.run_blocking([local = get_local_path(path), data] { return write_local_file(local, data); }));
    co_return co_await client_.look_up_local_entry(std::move(path));
  }

  Task<Result<std::unique_ptr<FileReader>>> open_file(std::string path, RedirectPolicy policy) override {
    auto file =
        co_await loop_.run_blocking([local = get_local_path(path)]() -> Result<std::shared_ptr<FileDescriptor>> {
          const int descriptor = open(local.c_str(), O_RDONLY | O_CLOEXEC);
          if (descriptor < 0) return convert_error_number(errno, local);
          return std::make_shared<FileDescriptor>(descriptor);
        });
    // A mount does not redirect.
    if (file.has_error(ErrorCode::kNotReplicated) && policy == RedirectPolicy::kFollow) {
      co_return co_await client_.open_file(std::move(path), policy);
    }
    CO_RETURN_IF_ERROR(file);
    CO_ASSIGN_OR_RETURN(auto stored, co_await client_.open_file(std::move(path), RedirectPolicy::kRefuse));
    co_return std::make_unique<MountedFileReader>(loop_, *std::move(file), std::move(stored));
  }

  Task<Result<pb::Entry>> look_up_entry(std::string path) override {
    CO_ASSIGN_OR_RETURN(const std::uint64_t size,
                        co_await loop_.run_blocking([local = get_local_path(path)]() -> Result<std::uint64_t> {
                          struct stat status{};
                          if (stat(local.c_str(), &status) != 0) return convert_error_number(errno, local);
                          return status.st_size;
                        }));
    CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await client_.look_up_entry(std::move(path)));
    entry.set_size(size);
    co_return entry;
  }

  // The whole directory is one page.
  Task<Result<pb::ListDirectory::Response>> list_directory(ListRequest request) override {
    CO_ASSIGN_OR_RETURN(const auto names, co_await loop_.run_blocking([local = get_local_path(request.path)] {
      return list_local_names(local);
    }));
    pb::ListDirectory::Response response;
    CO_RETURN_IF_ERROR(co_await client_.walk_tree(request.path, [&](pb::Entry entry) -> Task<Status> {
      const bool is_listed =
          get_parent_path(entry.path()) == request.path && names.contains(get_base_name(entry.path()));
      if (is_listed) *response.add_entries() = std::move(entry);
      co_return Status{};
    }));
    co_return response;
  }

  Task<Result<std::unique_ptr<FileReader>>> open_file_by_id(std::string dataset_path, std::uint64_t file_id) override {
    return client_.open_file_by_id(std::move(dataset_path), file_id);
  }
  Task<Result<pb::ReadEvents::Response>> read_events(pb::ReadEvents::Request request) override {
    return client_.read_events(std::move(request));
  }
  Task<Result<pb::DatasetState>> resume_dataset(std::string dataset_path, pb::EventIdentity expected_event,
                                                std::uint64_t from_sequence, EventVisitor visitor) override {
    return client_.resume_dataset(std::move(dataset_path), std::move(expected_event), from_sequence,
                                  std::move(visitor));
  }
  Task<Status> wait_until_remote_safe(std::string path, Deadline deadline) override {
    return client_.wait_until_remote_safe(std::move(path), deadline);
  }
  const pb::SiteSettings& get_settings() const override { return client_.get_settings(); }

 private:
  std::filesystem::path get_local_path(const std::string& path) const { return root_ / path.substr(1); }

  EventLoop& loop_;
  Client& client_;
  std::filesystem::path root_;
};

}  // namespace

FrontEndFactory make_mount_front_end_factory(std::vector<std::string> primary_roots,
                                             std::vector<std::string> north_roots) {
  const auto counts = std::make_shared<std::array<std::atomic<std::size_t>, 2>>();
  return [=](EventLoop& loop, Client& client,
             const ClientOptions& /*options*/) -> Task<Result<std::unique_ptr<FrontEnd>>> {
    const bool is_north = client.get_view().get_map().role() == pb::SITE_ROLE_REPLICA;
    const std::vector<std::string>& roots = is_north ? north_roots : primary_roots;
    if (roots.empty()) co_return nullptr;
    const std::string& root = roots[(*counts)[is_north]++ % roots.size()];
    if (struct statfs status{}; statfs(root.c_str(), &status) != 0 || status.f_type != FUSE_SUPER_MAGIC) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is not a mount of the store", root);
    }
    co_return std::make_unique<MountFrontEnd>(loop, client, root);
  };
}

}  // namespace paldera
