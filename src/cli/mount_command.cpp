#include <fcntl.h>
#include <sys/wait.h>
#include <syslog.h>

#include <array>
#include <cstdio>
#include <thread>

#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "cli/local_file.h"
#include "cli/session.h"
#include "fuse/run_mount.h"

namespace paldera {
namespace {

struct MountCommandOptions {
  MountOptions mount;
  std::string mount_point;
  bool runs_in_background = false;
};

void forward_standard_error_to_syslog() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
  dup2(FileDescriptor(ends[1]).get(), STDERR_FILENO);
  openlog("paldera", LOG_PID, LOG_DAEMON);
  std::thread([input = fdopen(ends[0], "r")] {
    std::array<char, 16 * kKiB> line;
    while (fgets_unlocked(line.data(), line.size(), input) != nullptr) syslog(LOG_WARNING, "%s", line.data());
  }).detach();
}

// Only after mounting: autofs blocks every access to the mount point from outside the automounter's process group.
void detach_from_caller() {
  setsid();
  const FileDescriptor null_device(open("/dev/null", O_RDWR));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.get(), descriptor);
  static_cast<void>(chdir("/"));
  forward_standard_error_to_syslog();
}

// The calling process ends when the mount is ready, or with the exit status of the child that failed to mount.
Status run_mount_in_background(const ClientOptions& client_options, const MountOptions& options) {
  std::array<int, 2> ends{};
  const pid_t child_id = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child_id < 0) return make_system_error(errno, "cannot start the background process");
  char signal_byte = 0;
  if (child_id == 0) {
    return run_mount(client_options, options, [&] {
      detach_from_caller();
      static_cast<void>(write(ends[1], &signal_byte, 1));
    });
  }
  close(ends[1]);
  if (read(ends[0], &signal_byte, 1) == 1) return {};
  int wait_status = 0;
  waitpid(child_id, &wait_status, 0);
  std::exit(WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : EXIT_FAILURE);
}

}  // namespace

void add_mount_command(Command parent) {
  Command command = parent.add_command("mount", "Serve the store as a file system, in the foreground");
  auto& options = command.create_options<MountCommandOptions>();
  command.add_argument("MOUNTPOINT", "An existing directory", store_text(options.mount_point));
  command.add_option("-o,--options", "LIST",
                     "memory_budget=SIZE, threads=N, uid=N, gid=N, umask=OCTAL, private, ro, noexec",
                     [&options](const std::string& list) { return parse_mount_options(list, options.mount); });
  command.add_flag("--background", "Return once it is mounted, and log to syslog", options.runs_in_background);
  command.set_action([&options](const GlobalOptions& global) -> Status {
    ASSIGN_OR_RETURN(const ClientOptions client_options, load_client_options(global.config_path));
    options.mount.mount_point = options.mount_point;
    options.mount.source_name = std::filesystem::absolute(global.config_path);
    if (options.runs_in_background) return run_mount_in_background(client_options, options.mount);
    return run_mount(client_options, options.mount, [] {});
  });
}

std::vector<std::string> expand_mount_helper_arguments(std::vector<std::string> arguments) {
  if (arguments.size() == 4 && !arguments[0].starts_with('-') && arguments[0].find('/') != std::string::npos &&
      arguments[2] == "-o") {
    arguments.insert(arguments.begin(), {"mount", "--background", "--config"});
  }
  return arguments;
}

}  // namespace paldera
