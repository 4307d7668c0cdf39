#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "base/allocator.h"
#include "cli/commands.h"
#include "cli/exit_status.h"
#include "cli/local_file.h"

int main(int argc, char** argv) {
  using namespace paldera;
  configure_allocator();
  // A closed pipe is handled where write() returns EPIPE.
  std::signal(SIGPIPE, SIG_IGN);
  // A closed standard descriptor must not be reused for a socket or a download. With O_PATH, I/O on it still fails.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_PATH);
  }

  CommandLine command_line("paldera", "Paldera store: erasure-coded storage for beamline data", PALDERA_VERSION);
  Command root = command_line.get_root_command();
  add_put_command(root);
  add_get_command(root);
  add_listing_commands(root);
  add_follow_command(root);
  add_wait_command(root);
  add_verify_command(root);
  add_manifest_commands(root);
  add_mutation_commands(root);
  add_restore_command(root);
  add_mount_command(root);
  add_status_command(root);
  add_status_token_command(root);
  add_key_commands(root);
  Command admin = root.add_command("admin", "Operate the site; needs an admin key");
  add_admin_commands(admin);
  add_placement_commands(admin);
  add_recovery_commands(admin);
  add_server_change_commands(admin);
  add_device_change_commands(admin);
  add_restart_commands(admin);
  add_rotation_commands(admin);
  add_fsck_command(admin);
  add_reconcile_commands(admin);
  add_replication_commands(admin);
  add_site_loss_commands(admin);
  add_proposal_commands(admin);
  add_server_command(root);
  add_cluster_commands(root);
  add_bench_commands(root);
  const int exit_status = command_line.run_command(expand_mount_helper_arguments({argv + 1, argv + argc}));
  std::fflush(stdout);
  const Status status = close_output(FileDescriptor(STDOUT_FILENO), "cannot write the output");
  if (status.is_ok()) return exit_status;
  print_error(status.get_error());
  return kExitFailure;
}
