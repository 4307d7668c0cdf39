#include "server/etcd_member.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <csignal>

#include "base/log.h"
#include "io/host_and_port.h"

namespace paldera {
namespace {

using std::filesystem::path;

// Elections start after 6 to 12 heartbeats, so a new leader normally exists within one failure timeout.
constexpr int kHeartbeatsPerFailureTimeout = 10;
constexpr int kHeartbeatsPerElectionTimeout = 6;
constexpr std::uintmax_t kMaxLogBytes = kMiB;
constexpr const char* kStampName = "supervisor-stamp";
constexpr const char* kVoterCountName = "voter-count";

std::string generate_token(Random& random) { return fmt::format("{:016x}", random.generate_uint64()); }

bool is_blank_device(const std::string& device_path) {
  const Result<FileDescriptor> device = open_host_file(device_path, O_RDONLY);
  std::array<char, 4096> block{};
  return device.is_ok() && ::read(device->get(), block.data(), block.size()) >= 0 && block == decltype(block){};
}

// The rename makes it atomic: a crash never leaves a write-ahead log without its snapshot.
Status move_directory(const path& directory, const path& target) {
  if (!is_existing_path(directory) && errno == ENOENT) return {};
  RETURN_IF_ERROR(remove_host_tree(target));
  if (::rename(directory.c_str(), target.c_str()) != 0 && errno != ENOENT) return make_errno_error("rename", directory);
  return {};
}

// etcd listens only on numeric addresses.
Result<std::string> resolve_listen_url(const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort target, parse_host_and_port(address));
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  int error = ::getaddrinfo(target.host.c_str(), nullptr, &hints, &results);
  std::array<char, NI_MAXHOST> numeric_host{};
  if (error == 0) {
    error = ::getnameinfo(results->ai_addr, results->ai_addrlen, numeric_host.data(), numeric_host.size(), nullptr, 0,
                          NI_NUMERICHOST);
    ::freeaddrinfo(results);
  }
  if (error != 0) return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", address, ::gai_strerror(error));
  return get_etcd_url(format_host_and_port(numeric_host.data(), target.port));
}

// Not synced: the stamp is compared only within one run of the server.
Status write_stamp(const path& data_directory, const std::string& stamp) {
  const path stamp_path = data_directory / kStampName;
  ASSIGN_OR_RETURN(const FileDescriptor file, open_host_file(stamp_path, O_WRONLY | O_CREAT));
  if (::write(file.get(), stamp.data(), stamp.size()) < 0) return make_errno_error("write", stamp_path);
  return {};
}

path get_log_path(const path& data_directory) { return data_directory.string() + ".log"; }

void truncate_large_log(const path& log_path) {
  std::error_code ignored;
  if (std::filesystem::file_size(log_path, ignored) > kMaxLogBytes) std::filesystem::resize_file(log_path, 0, ignored);
}

// Returns the arguments that need blocking calls.
Result<std::vector<std::string>> prepare_start(const ServerConfig& server, const path& data_directory,
                                               const std::string& stamp) {
  if (::chmod(data_directory.c_str(), 0700) != 0) return make_errno_error("set the mode of", data_directory);
  truncate_large_log(get_log_path(data_directory));
  RETURN_IF_ERROR(remove_host_tree(data_directory / kStampName));
  RETURN_IF_ERROR(write_stamp(data_directory, stamp));
  ASSIGN_OR_RETURN(const std::string client_url, resolve_listen_url(server.etcd_client_address));
  ASSIGN_OR_RETURN(const std::string peer_url, resolve_listen_url(server.etcd_peer_address));
  return std::vector<std::string>{"--listen-client-urls=" + client_url, "--listen-peer-urls=" + peer_url};
}

std::vector<std::string> make_common_arguments(const SiteConfig& site, const ServerConfig& server) {
  const auto heartbeat_ms = std::chrono::duration_cast<std::chrono::milliseconds>(
                                Duration(site.settings.failure_timeout_ns()) / kHeartbeatsPerFailureTimeout)
                                .count();
  std::vector<std::string> arguments{
      "--name=" + server.name, "--advertise-client-urls=" + get_etcd_url(server.etcd_client_address),
      "--initial-advertise-peer-urls=" + get_etcd_url(server.etcd_peer_address),
      fmt::format("--heartbeat-interval={}", heartbeat_ms),
      fmt::format("--election-timeout={}", heartbeat_ms * kHeartbeatsPerElectionTimeout), "--pre-vote=true",
      // It would refuse a learner while any member is down. The supervisors check the quorum themselves.
      "--strict-reconfig-check=false",
      // A peer is authenticated by its certificate; its source address may be that of another interface.
      "--experimental-peer-skip-client-san-verification=true", "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000", "--snapshot-count=2000", "--max-snapshots=2", "--max-wals=2",
      "--max-request-bytes=8388608", "--logger=zap", "--log-level=error"};
  for (const std::string_view prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth=true", prefix));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, site.security.ca_file.string()));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, site.security.certificate_file.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, site.security.private_key_file.string()));
  }
  return arguments;
}

}  // namespace

// A device that is missing proves nothing: its volume may be mounted later.
bool has_only_blank_devices(const ServerConfig& server) {
  std::vector<std::string> paths = server.flash_devices;
  paths.insert(paths.end(), server.capacity_devices.begin(), server.capacity_devices.end());
  std::erase_if(paths, [](const std::string& device_path) { return !is_existing_path(device_path); });
  return !paths.empty() && std::ranges::all_of(paths, is_blank_device);
}

Result<path> find_etcd_program() {
  ASSIGN_OR_RETURN(const path executable, get_executable_path());
  const char* const search_path = std::getenv("PATH");
  std::vector<std::string> directories;
  boost::split(directories, fmt::format("/usr/bin:{}", search_path != nullptr ? search_path : ""),
               [](char character) { return character == ':'; });
  directories.insert(directories.begin(), executable.parent_path());
  for (const path directory : directories) {
    const path program = directory / "etcd";
    std::error_code error;
    if (!program.is_absolute() || !std::filesystem::is_regular_file(program, error)) continue;
    if (::access(program.c_str(), X_OK) == 0) return program;
  }
  return make_error(ErrorCode::kUnavailable, "etcd is neither beside {} nor on PATH: install the package etcd-server",
                    executable.string());
}

std::string get_etcd_url(const std::string& address) { return "https://" + address; }

EtcdMember::EtcdMember(EventLoop& loop, const SiteConfig& site, const ServerConfig& server, path program)
    : loop_(loop),
      site_(site),
      server_(server),
      program_(std::move(program)),
      data_directory_(server.state_directory / "etcd"),
      nonce_path_(server.state_directory / "etcd-bootstrap-nonce") {}

Result<std::unique_ptr<EtcdMember>> EtcdMember::open(EventLoop& loop, const SiteConfig& site,
                                                     const ServerConfig& server) {
  ASSIGN_OR_RETURN(path program, find_etcd_program());
  std::unique_ptr<EtcdMember> member(new EtcdMember(loop, site, server, std::move(program)));
  if (Result<std::string> nonce = read_host_file(member->nonce_path_); nonce.is_ok()) {
    member->bootstrap_nonce_ = *std::move(nonce);
  } else if (!member->get_state().has_directory() && has_only_blank_devices(server)) {
    member->bootstrap_nonce_ = generate_token(loop.get_runtime().random);
    RETURN_IF_ERROR(replace_host_file(member->nonce_path_, member->bootstrap_nonce_, FileAccess::kOwnerOnly));
  }
  if (const Result<std::string> text = read_host_file(member->data_directory_ / kVoterCountName); text.is_ok()) {
    std::from_chars(text->data(), text->data() + text->size(), member->saved_voter_count_);
  }
  return member;
}

pb::EtcdHostState EtcdMember::get_state() {
  pb::EtcdHostState state;
  state.set_is_running(is_running());
  state.set_has_directory(is_existing_path(data_directory_ / "member/wal"));
  state.set_is_cold_starting(state.is_running() && is_cold_starting_);
  state.set_bootstrap_nonce(bootstrap_nonce_);
  return state;
}

bool EtcdMember::is_running() {
  if (process_ && process_->has_exited()) {
    log_warning("etcd process {} ended with {}; its last output: {}", process_->get_pid(), process_->describe_exit(),
                read_last_log_line(get_log_path(data_directory_)));
    process_.reset();
  }
  return process_ != nullptr;
}

Task<Status> EtcdMember::bootstrap_cluster(std::vector<const ServerConfig*> members, std::string token) {
  return start_process(std::move(members), {"--initial-cluster-state=new", "--initial-cluster-token=" + token});
}

Task<Status> EtcdMember::join_cluster(std::vector<const ServerConfig*> members) {
  return start_process(std::move(members), {"--initial-cluster-state=existing"});
}

// With the state "existing" and no peers, etcd exits instead of bootstrapping if the directory has vanished.
Task<Status> EtcdMember::start_from_directory() {
  std::vector<const ServerConfig*> members{&server_};
  const Status status = co_await join_cluster(std::move(members));
  is_cold_starting_ = has_started_from_directory_ = true;
  co_return status;
}

Task<Status> EtcdMember::force_new_cluster() {
  return start_process({&server_}, {"--initial-cluster-state=existing", "--force-new-cluster", "--snapshot-count=1"});
}

Task<Status> EtcdMember::start_process(std::vector<const ServerConfig*> members,
                                       std::vector<std::string> extra_arguments) {
  CHECK(!is_running());
  is_voter_count_written_ = false;
  directory_stamp_ = generate_token(loop_.get_runtime().random);
  CO_ASSIGN_OR_RETURN(
      std::vector<std::string> arguments,
      co_await loop_.run_blocking([server = server_, directory = data_directory_, stamp = directory_stamp_,
                                   check = directory_check_]() -> Result<std::vector<std::string>> {
        RETURN_IF_ERROR(create_host_directories(directory));
        if (check) RETURN_IF_ERROR(check(directory));
        return prepare_start(server, directory, stamp);
      }));
  std::vector<std::string> peers;
  for (const ServerConfig* member : members) {
    peers.push_back(member->name + "=" + get_etcd_url(member->etcd_peer_address));
  }
  arguments.insert(arguments.begin(), {program_.string(), "--data-dir=" + data_directory_.string(),
                                       fmt::format("--initial-cluster={}", fmt::join(peers, ","))});
  std::ranges::copy(make_common_arguments(site_, server_), std::back_inserter(arguments));
  std::ranges::move(extra_arguments, std::back_inserter(arguments));

  // etcd would read ETCD_* and proxy variables from an inherited environment.
  CO_ASSIGN_OR_RETURN(process_, ChildProcess::start({.arguments = std::move(arguments),
                                                     .environment = std::vector<std::string>{"GOMAXPROCS=2"},
                                                     .log_path = get_log_path(data_directory_)}));
  is_cold_starting_ = false;
  is_directory_intact_ = true;
  log_directory_inode_ = 0;
  co_return Status{};
}

void EtcdMember::send_signal(int signal_number) const {
  if (process_) process_->send_signal(signal_number);
}

Task<void> EtcdMember::stop_process() {
  send_signal(SIGKILL);
  const std::unique_ptr<ChildProcess> process = std::move(process_);
  while (process && !process->has_exited()) co_await loop_.get_runtime().clock.sleep_for(5ms);
}

Task<Status> EtcdMember::erase_directory() {
  co_await stop_process();
  co_return co_await loop_.run_blocking([directory = data_directory_]() -> Status {
    const path discarded = directory.string() + ".discarded";
    RETURN_IF_ERROR(move_directory(directory, discarded));
    return remove_host_tree(discarded);
  });
}

Task<Status> EtcdMember::set_directory_aside() {
  co_await stop_process();
  co_return co_await loop_.run_blocking(
      [directory = data_directory_] { return move_directory(directory, directory.string() + ".set-aside"); });
}

Task<void> EtcdMember::erase_bootstrap_nonce() {
  if (std::exchange(bootstrap_nonce_, "").empty()) co_return;
  const Status status =
      co_await loop_.run_blocking([nonce_path = nonce_path_] { return remove_host_tree(nonce_path); });
  if (!status.is_ok()) log_warning("{}", status.get_error().message);
}

// After a failure, the next call repeats the write.
Task<void> EtcdMember::save_voter_count(std::size_t voter_count) {
  if (std::exchange(saved_voter_count_, voter_count) == voter_count && is_voter_count_written_) co_return;
  const Status status = co_await loop_.run_blocking([file_path = data_directory_ / kVoterCountName, voter_count] {
    return replace_host_file(file_path, std::to_string(voter_count), FileAccess::kOwnerOnly);
  });
  is_voter_count_written_ = status.is_ok();
}

Task<Status> EtcdMember::check_state_directory_is_writable() {
  co_return co_await loop_.run_blocking([directory = server_.state_directory]() -> Status {
    RETURN_IF_ERROR(create_host_directories(directory));
    RETURN_IF_ERROR(replace_host_file(directory / "etcd-write-probe", "probe", FileAccess::kOwnerOnly));
    return remove_host_tree(directory / "etcd-write-probe");
  });
}

Task<Result<std::uint64_t>> EtcdMember::read_free_bytes() {
  co_return co_await loop_.run_blocking([directory = data_directory_]() -> Result<std::uint64_t> {
    std::error_code error;
    const std::uint64_t free_bytes = std::filesystem::space(directory, error).available;
    if (error)
      return make_error(ErrorCode::kIoError, "cannot read the free space of {}: {}", directory.string(),
                        error.message());
    return free_bytes;
  });
}

Task<bool> EtcdMember::check_directory() {
  if (!is_directory_intact_) co_return false;
  const std::string expected_stamp = std::exchange(directory_stamp_, generate_token(loop_.get_runtime().random));
  const Status status = co_await loop_.run_blocking(
      [directory = data_directory_, expected_stamp, next_stamp = directory_stamp_]() -> Status {
        truncate_large_log(get_log_path(directory));
        ASSIGN_OR_RETURN(const std::string stamp, read_host_file(directory / kStampName));
        if (stamp != expected_stamp) return Error{ErrorCode::kNotFound, "the stamp differs"};
        return write_stamp(directory, next_stamp);
      });
  is_directory_intact_ = !status.has_error(ErrorCode::kNotFound);
  if (is_directory_intact_ && !status.is_ok()) {
    directory_stamp_ = expected_stamp;
    log_warning("the etcd directory will be checked again: {}", status.get_error().message);
  }
  // A copy that was made since the last check has the current stamp, but other inodes.
  struct stat attributes{};
  if (::stat((data_directory_ / "member/wal").c_str(), &attributes) == 0 || errno == ENOENT) {
    if (log_directory_inode_ != 0 && attributes.st_ino != log_directory_inode_) is_directory_intact_ = false;
    log_directory_inode_ = attributes.st_ino;
  }
  if (!is_directory_intact_) log_error("{} was emptied or rolled back while etcd ran", data_directory_.string());
  co_return is_directory_intact_;
}

}  // namespace paldera
