#pragma once

#include "cli/command_line.h"

// Each function is defined in the file of the same name and called from main().
namespace paldera {

void add_put_command(Command parent);
void add_get_command(Command parent);
void add_listing_commands(Command parent);
void add_follow_command(Command parent);
void add_wait_command(Command parent);
void add_verify_command(Command parent);
void add_manifest_commands(Command parent);
void add_mutation_commands(Command parent);
void add_restore_command(Command parent);
void add_mount_command(Command parent);
void add_status_command(Command parent);
void add_status_token_command(Command parent);
void add_key_commands(Command parent);
void add_admin_commands(Command admin);
void add_placement_commands(Command admin);
void add_recovery_commands(Command admin);
void add_server_change_commands(Command admin);
void add_device_change_commands(Command admin);
void add_restart_commands(Command admin);
void add_rotation_commands(Command admin);
void add_fsck_command(Command admin);
void add_reconcile_commands(Command admin);
void add_replication_commands(Command admin);
void add_site_loss_commands(Command admin);
void add_proposal_commands(Command admin);
void add_role_commands(Command admin);
void add_server_command(Command parent);
void add_cluster_commands(Command parent);
void add_bench_commands(Command parent);
void add_namespace_bench_commands(Command bench);

// For `mount -t fuse.paldera`, mount.fuse runs `paldera CONFIG MOUNTPOINT -o LIST`. Other arguments are unchanged.
std::vector<std::string> expand_mount_helper_arguments(std::vector<std::string> arguments);

}  // namespace paldera
