#include "devcluster/rotation.h"

#include <boost/algorithm/string/replace.hpp>

#include "devcluster/cluster_files.h"
#include "server/certificate_expiry.h"
#include "server/host_files.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr const char* kAuthorityStem = "secrets/ca";
constexpr const char* kNextAuthorityStem = "secrets/ca-next";
// An authority with a longer remaining lifetime is left alone, because HTTPS clients have copies of it.
constexpr std::chrono::years kMinAuthorityLifetime{1};

Result<CertifiedKey> read_certified_key(const path& stem) {
  CertifiedKey certified_key;
  ASSIGN_OR_RETURN(certified_key.certificate, read_host_file(stem.string() + ".crt"));
  ASSIGN_OR_RETURN(certified_key.private_key, read_secret_file(stem.string() + ".key"));
  return certified_key;
}

// Keeps whatever else an operator has changed in the files.
Status replace_admin_secret_key(const Deployment& deployment, const ClusterSecret& old_secret,
                                const ClusterSecret& new_secret) {
  std::vector<path> paths{deployment.directory / "cluster.json"};
  for (std::size_t index = 0; index < deployment.sites.size(); ++index) {
    paths.push_back(get_admin_config_path(deployment.directory, index));
  }
  for (const path& file_path : paths) {
    if (!is_existing_path(file_path)) continue;
    ASSIGN_OR_RETURN(std::string text, read_host_file(file_path));
    boost::replace_all(text, derive_credentials(old_secret.value, kAdminAccessKey).secret_key,
                       derive_credentials(new_secret.value, kAdminAccessKey).secret_key);
    RETURN_IF_ERROR(replace_host_file(file_path, text, FileAccess::kOwnerOnly));
  }
  return {};
}

bool is_generated_path(const Deployment& deployment, const path& configured_path, std::string_view name) {
  std::error_code error;
  return std::filesystem::equivalent(configured_path, deployment.directory / "secrets" / name, error);
}

// A gateway certificate at another path belongs to the operator, and is left alone.
bool uses_generated_gateway_path(const Deployment& deployment) {
  return std::ranges::any_of(deployment.sites, [&](const SiteConfig& site) {
    return is_generated_path(deployment, site.security.s3_certificate_file, "s3.crt");
  });
}

// The name matters too, because ca.crt may have become the operator's own authority.
Status check_generated_issuer(const Deployment& deployment, std::string_view name, std::string_view common_name,
                              std::string_view advice) {
  const path certificate_path = deployment.directory / "secrets" / name;
  ASSIGN_OR_RETURN(const std::string certificate, read_host_file(certificate_path));
  for (const char* stem : {kAuthorityStem, kNextAuthorityStem}) {
    const Result<std::string> authority = read_host_file((deployment.directory / stem).string() + ".crt");
    if (authority.is_ok() && get_common_name(certificate) == common_name &&
        is_certificate_issued_by(certificate, *authority))
      return {};
  }
  return make_error(ErrorCode::kConflict, "{} was not issued by this program, so it and its key are not replaced; {}",
                    certificate_path.string(), advice);
}

// Certificates of another origin are not this program's to replace.
Status check_generated_certificates(const Deployment& deployment) {
  for (const SiteConfig& site : deployment.sites) {
    for (const auto& [configured_path, name] :
         {std::pair{site.security.ca_file, "ca.crt"}, {site.security.certificate_file, "server.crt"}}) {
      if (configured_path.empty() || is_generated_path(deployment, configured_path, name)) continue;
      return make_error(
          ErrorCode::kConflict, "site {} uses {} instead of {}, so its certificates must be replaced manually",
          site.settings.site_name(), configured_path.string(), (deployment.directory / "secrets" / name).string());
    }
  }
  RETURN_IF_ERROR(
      check_generated_issuer(deployment, "server.crt", kServerCommonName, "replace the certificates manually"));
  if (!uses_generated_gateway_path(deployment)) return {};
  return check_generated_issuer(deployment, "s3.crt", kGatewayCommonName,
                                "give both other names, and set s3_certificate_file and s3_private_key_file to those");
}

Status replace_host_certificates(const Deployment& deployment, const CertifiedKey& authority) {
  return write_host_certificates(deployment.directory / "secrets", authority, deployment.sites,
                                 uses_generated_gateway_path(deployment));
}

// The trusted file changes last, because it marks the step as done.
Status prepare_authority(const Deployment& deployment) {
  ASSIGN_OR_RETURN(const CertifiedKey authority,
                   generate_certificate_authority(fmt::format(
                       "Paldera CA {} {}", deployment.sites.front().settings.cluster_id(), generate_random_hex(4))));
  RETURN_IF_ERROR(write_certified_key(deployment.directory / kNextAuthorityStem, authority));
  return replace_host_file(deployment.sites.front().security.ca_file,
                           deployment.secrets.cluster_tls.ca_certificate + authority.certificate,
                           FileAccess::kWorldReadable);
}

}  // namespace

Result<Deployment> load_deployment(const path& directory) {
  Deployment deployment{directory};
  const bool has_north = is_existing_path(get_site_config_path(directory, kSiteNames[1]));
  ASSIGN_OR_RETURN(deployment.sites, load_cluster_sites(directory, has_north ? 2 : 1));
  if (!has_north && deployment.sites.front().role != pb::SITE_ROLE_STANDALONE) {
    return make_error(ErrorCode::kInvalidArgument, "the site has a peer, but {} is missing",
                      get_site_config_path(directory, kSiteNames[1]).string());
  }
  ASSIGN_OR_RETURN(deployment.secrets, load_site_secrets(deployment.sites.front().security));
  return deployment;
}

RotationStep get_next_secret_step(const ClusterSecrets& secrets) {
  if (!secrets.accepted) return RotationStep::kPrepare;
  return secrets.accepted->generation > secrets.current.generation ? RotationStep::kActivate : RotationStep::kFinish;
}

Status apply_next_secret_step(const Deployment& deployment) {
  ClusterSecrets secrets = deployment.secrets.cluster_secrets;
  if (!secrets.accepted) {
    secrets.accepted = {secrets.current.generation + 1, generate_cluster_secret()};
  } else if (get_next_secret_step(secrets) == RotationStep::kActivate) {
    RETURN_IF_ERROR(replace_admin_secret_key(deployment, secrets.current, *secrets.accepted));
    std::swap(secrets.current, *secrets.accepted);
  } else {
    secrets.accepted.reset();
  }
  ASSIGN_OR_RETURN(const std::string text, format_cluster_secrets(secrets));
  for (const SiteConfig& site : deployment.sites) {
    RETURN_IF_ERROR(replace_host_file(site.security.secret_file, text, FileAccess::kOwnerOnly));
  }
  return {};
}

RotationStep get_next_authority_step(const Deployment& deployment) {
  const TlsMaterial& tls = deployment.secrets.cluster_tls;
  const Result<CertifiedKey> next = read_certified_key(deployment.directory / kNextAuthorityStem);
  if (!next.is_ok() || tls.ca_certificate.find(next->certificate) == std::string::npos) return RotationStep::kPrepare;
  return is_certificate_issued_by(tls.certificate, next->certificate) ? RotationStep::kFinish : RotationStep::kActivate;
}

Status apply_next_authority_step(const Deployment& deployment) {
  RETURN_IF_ERROR(check_generated_certificates(deployment));
  const RotationStep step = get_next_authority_step(deployment);
  if (step == RotationStep::kPrepare) return prepare_authority(deployment);
  const path next_stem = deployment.directory / kNextAuthorityStem;
  ASSIGN_OR_RETURN(const CertifiedKey authority, read_certified_key(next_stem));
  if (step == RotationStep::kActivate) return replace_host_certificates(deployment, authority);
  RETURN_IF_ERROR(write_certified_key(deployment.directory / kAuthorityStem, authority));
  RETURN_IF_ERROR(remove_host_tree(next_stem.string() + ".key"));
  return remove_host_tree(next_stem.string() + ".crt");
}

Result<Renewal> renew_certificates(const Deployment& deployment, std::chrono::sys_seconds now) {
  RETURN_IF_ERROR(check_generated_certificates(deployment));
  const bool uses_next = get_next_authority_step(deployment) == RotationStep::kFinish;
  const path stem = deployment.directory / (uses_next ? kNextAuthorityStem : kAuthorityStem);
  ASSIGN_OR_RETURN(CertifiedKey authority, read_certified_key(stem));
  Renewal renewal;
  // The next authority is recognized by its text, and is newer than the current one.
  if (!uses_next && find_certificate_expiry(deployment.secrets.cluster_tls) < now + kMinAuthorityLifetime) {
    ASSIGN_OR_RETURN(authority.certificate, extend_certificate_authority(authority));
    RETURN_IF_ERROR(replace_host_file(stem.string() + ".crt", authority.certificate, FileAccess::kWorldReadable));
    renewal.has_extended_authority = true;
  }
  RETURN_IF_ERROR(replace_host_certificates(deployment, authority));
  ASSIGN_OR_RETURN(const SiteSecrets secrets, load_site_secrets(deployment.sites.front().security));
  renewal.expiry = find_certificate_expiry(secrets.cluster_tls).value_or(now);
  return renewal;
}

}  // namespace paldera
