#include "server/process.h"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "io/descriptor_limit.h"

namespace paldera {
namespace {

constexpr int kExecFailureStatus = 127;

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

struct ExecRequest {
  char* const* arguments;
  char* const* environment;
  int input_descriptor;
  int log_descriptor;  // -1: inherited.
  bool is_detached;
  pid_t parent_pid;
};

// Runs in the child of vfork(), which shares the parent's memory: system calls only.
[[noreturn]] void execute_program(const ExecRequest& request) {
  if (request.is_detached) {
    ::setsid();
  } else if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != request.parent_pid) {
    ::_exit(kExecFailureStatus);
  }
  ::dup2(request.input_descriptor, STDIN_FILENO);
  if (request.log_descriptor >= 0) {
    ::dup2(request.log_descriptor, STDOUT_FILENO);
    ::dup2(request.log_descriptor, STDERR_FILENO);
  }
  ::closefrom(STDERR_FILENO + 1);
  ::execve(request.arguments[0], request.arguments, request.environment);
  ::_exit(kExecFailureStatus);
}

// Not fork(): it would copy the page tables of a large server and write-protect buffers that have I/O in progress.
[[gnu::noinline]] pid_t spawn_program(const ExecRequest& request) {
  const pid_t pid = ::vfork();
  if (pid == 0) execute_program(request);
  return pid;
}

flock make_write_lock() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(const ProcessOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor input, open_host_file("/dev/null", O_RDONLY));
  FileDescriptor log;
  if (options.log_path) {
    ASSIGN_OR_RETURN(log, open_host_file(*options.log_path, O_WRONLY | O_CREAT | O_APPEND));
  }
  const std::vector<char*> arguments = make_pointer_array(options.arguments);
  std::vector<char*> environment;
  if (options.environment) environment = make_pointer_array(*options.environment);
  const pid_t pid = spawn_program({arguments.data(), options.environment ? environment.data() : ::environ, input.get(),
                                   log.get(), options.is_detached, ::getpid()});
  if (pid < 0) return make_errno_error("start", options.arguments.front());
  return std::unique_ptr<ChildProcess>(new ChildProcess(pid, options.is_detached));
}

ChildProcess::~ChildProcess() {
  if (is_detached_ || has_exited()) return;
  send_signal(SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool ChildProcess::has_exited() {
  int status = 0;
  if (!wait_status_ && ::waitpid(pid_, &status, WNOHANG) != 0) wait_status_ = status;
  return wait_status_.has_value();
}

void ChildProcess::send_signal(int signal_number) const {
  if (!wait_status_) ::kill(pid_, signal_number);
}

std::string ChildProcess::describe_exit() const {
  CHECK(wait_status_.has_value());
  if (WIFSIGNALED(*wait_status_)) return fmt::format("signal {}", WTERMSIG(*wait_status_));
  return fmt::format("exit status {}", WEXITSTATUS(*wait_status_));
}

Result<FileDescriptor> lock_pid_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_host_file(path, O_RDWR | O_CREAT));
  flock lock = make_write_lock();
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) {
    return make_error(ErrorCode::kConflict, "{} is locked by the running process {}", path.string(),
                      find_pid_file_holder(path).value_or(0));
  }
  // The contents are informational, so a full file system does not prevent a start.
  if (::ftruncate(file.get(), 0) == 0) ::dprintf(file.get(), "%d\n", ::getpid());
  return file;
}

std::optional<pid_t> find_pid_file_holder(const std::filesystem::path& path) {
  const Result<FileDescriptor> file = open_host_file(path, O_RDONLY);
  flock lock = make_write_lock();
  if (!file.is_ok() || ::fcntl(file->get(), F_GETLK, &lock) != 0) return std::nullopt;
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

Result<std::filesystem::path> get_executable_path() {
  std::error_code error;
  std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_error(ErrorCode::kIoError, "cannot read /proc/self/exe: {}", error.message());
  return path;
}

std::filesystem::path get_invoked_program_path() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return std::filesystem::absolute(reinterpret_cast<const char*>(::getauxval(AT_EXECFN)));
}

Error replace_process(const std::vector<std::string>& arguments) {
  const std::vector<char*> pointers = make_pointer_array(arguments);
  ::closefrom(STDERR_FILENO + 1);
  ::execv(pointers.front(), pointers.data());
  return make_errno_error("execute", arguments.front());
}

void prepare_daemon_process() {
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace paldera
