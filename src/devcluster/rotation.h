#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "server/site_config.h"

// The steps of a rotation, on the files of a directory that `cluster up` or `cluster generate` has written. The files
// themselves record how far a rotation has come.
namespace paldera {

// Servers that run with the files of two consecutive steps accept each other.
enum class RotationStep {
  kPrepare,   // Also accept the new secret or authority.
  kActivate,  // Use the new one, and still accept the old.
  kFinish,    // Accept only the new one.
};

struct Deployment {
  std::filesystem::path directory;
  std::vector<SiteConfig> sites;
  SiteSecrets secrets;
};
Result<Deployment> load_deployment(const std::filesystem::path& directory);

RotationStep get_next_secret_step(const ClusterSecrets& secrets);
// kActivate also gives the client files of the directory the admin key's new secret key.
Status apply_next_secret_step(const Deployment& deployment);

RotationStep get_next_authority_step(const Deployment& deployment);
Status apply_next_authority_step(const Deployment& deployment);

struct Renewal {
  std::chrono::sys_seconds expiry;  // Of the new certificates, or of their authority if that is earlier.
  bool has_extended_authority = false;
};
// Issues new certificates for the configured hosts from the authority that the servers use. It also extends that
// authority if the present certificates end within a year of `now`.
Result<Renewal> renew_certificates(const Deployment& deployment, std::chrono::sys_seconds now);

}  // namespace paldera
