#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "proto/etcd_supervisor.pb.h"
#include "server/process.h"
#include "server/site_config.h"

namespace paldera {

// The etcd bundled with this program, or else the one on the system.
Result<std::filesystem::path> find_etcd_program();
std::string get_etcd_url(const std::string& address);
// Of the devices that exist; false if none does. Blocks.
bool has_only_blank_devices(const ServerConfig& server);

// The etcd process of one server and its files under the state directory. The process dies with this object or with
// the server. File operations run on worker threads.
class EtcdMember {
 public:
  // Call it before the server's devices are formatted: only a server with blank devices can help to bootstrap etcd.
  static Result<std::unique_ptr<EtcdMember>> open(EventLoop& loop, const SiteConfig& site, const ServerConfig& server);

  pb::EtcdHostState get_state();
  bool is_running();
  bool has_started_from_directory() const { return has_started_from_directory_; }
  // `check` runs on a worker thread before every start, with the directory, which exists. Its error prevents the start.
  void set_directory_check(std::function<Status(const std::filesystem::path&)> check) {
    directory_check_ = std::move(check);
  }

  // These four require that the process is not running.
  Task<Status> bootstrap_cluster(std::vector<const ServerConfig*> members, std::string token);
  Task<Status> join_cluster(std::vector<const ServerConfig*> members);
  Task<Status> start_from_directory();
  // Drops all other members from the directory, whatever they have committed. Every write starts a snapshot.
  Task<Status> force_new_cluster();

  // Has no effect if the process is not running.
  void send_signal(int signal_number) const;
  Task<void> stop_process();
  // Stops the process first.
  Task<Status> erase_directory();
  // Stops the process, and renames the directory to `etcd.set-aside`, in place of an earlier one.
  Task<Status> set_directory_aside();
  Task<void> erase_bootstrap_nonce();
  // The size of the cluster when the member last served, also before a restart of the server. 0: unknown.
  std::size_t get_saved_voter_count() const { return saved_voter_count_; }
  // etcd reveals its members only while it has a quorum.
  Task<void> save_voter_count(std::size_t voter_count);
  void end_cold_start() { is_cold_starting_ = false; }

  // False once the directory has been emptied, replaced or rolled back since the process started. Another error,
  // such as a lack of descriptors or space, proves nothing.
  Task<bool> check_directory();
  Task<Status> check_state_directory_is_writable();
  Task<Result<std::uint64_t>> read_free_bytes();

 private:
  EtcdMember(EventLoop& loop, const SiteConfig& site, const ServerConfig& server, std::filesystem::path program);

  Task<Status> start_process(std::vector<const ServerConfig*> members, std::vector<std::string> extra_arguments);

  EventLoop& loop_;
  const SiteConfig& site_;
  const ServerConfig& server_;
  std::filesystem::path program_;
  std::filesystem::path data_directory_;
  std::filesystem::path nonce_path_;
  std::string bootstrap_nonce_;
  std::function<Status(const std::filesystem::path&)> directory_check_;
  std::size_t saved_voter_count_ = 0;
  bool is_voter_count_written_ = false;  // Since the process started, perhaps with a new directory.
  bool has_started_from_directory_ = false;
  bool is_cold_starting_ = false;
  bool is_directory_intact_ = true;
  std::string directory_stamp_;  // Rewritten in the directory by every check.
  std::uint64_t log_directory_inode_ = 0;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace paldera
