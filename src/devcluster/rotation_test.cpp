#include "devcluster/rotation.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/algorithm/string/replace.hpp>

#include "devcluster/cluster_files.h"
#include "devcluster/local_cluster.h"
#include "server/host_files.h"
#include "support/matchers.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

class RotationTest : public testing::Test {
 protected:
  void SetUp() override {
    const DeploymentOptions options{.hosts_path = directory_.get_path() / "hosts",
                                    .output_directory = output_directory_,
                                    .cluster = {.erasure_code = "1+3", .use_tls = true}};
    const std::string hosts = "primary a h\nprimary b i\nprimary c j\nprimary d k\n";
    ASSERT_TRUE(is_ok(replace_host_file(options.hosts_path, hosts, FileAccess::kWorldReadable)));
    ASSERT_TRUE(is_ok(generate_deployment(options)));
  }

  Deployment load_files() const { return require_value(load_deployment(output_directory_)); }

  std::string read_secret(const std::string& name) const {
    return require_value(read_host_file(output_directory_ / "secrets" / name));
  }

  CertifiedKey write_foreign_certificate(const std::string& stem) const {
    CertifiedKey certified_key =
        require_value(issue_certificate(foreign_authority_, "Other", {"h"}, CertificateUse::kServer));
    EXPECT_TRUE(is_ok(write_certified_key(output_directory_ / "secrets" / stem, certified_key)));
    return certified_key;
  }

  void replace_in_site_config(const std::string& old_text, const std::string& new_text) const {
    const std::filesystem::path path = get_site_config_path(output_directory_, "primary");
    const std::string text = boost::replace_all_copy(require_value(read_host_file(path)), old_text, new_text);
    ASSERT_TRUE(is_ok(replace_host_file(path, text, FileAccess::kWorldReadable)));
  }

  const CertifiedKey foreign_authority_ = require_value(generate_certificate_authority("Other CA"));
  const std::chrono::sys_seconds now_ = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  TemporaryDirectory directory_;
  const std::filesystem::path output_directory_ = directory_.get_path() / "output";
};

class ForeignCertificateTest : public RotationTest, public testing::WithParamInterface<std::string> {};

TEST_P(ForeignCertificateTest, RenewalAndActivationAreRefusedAndKeepTheKey) {
  ASSERT_TRUE(is_ok(apply_next_authority_step(load_files())));
  const CertifiedKey foreign = write_foreign_certificate(GetParam());
  for (const Status& status :
       {to_status(renew_certificates(load_files(), now_)), apply_next_authority_step(load_files())}) {
    ASSERT_TRUE(has_error(status, ErrorCode::kConflict));
    EXPECT_THAT(status.get_error().message, testing::HasSubstr(GetParam() + ".crt was not issued by this program"));
  }
  EXPECT_EQ(read_secret(GetParam() + ".key"), foreign.private_key);
}

INSTANTIATE_TEST_SUITE_P(Stems, ForeignCertificateTest, testing::Values("s3", "server"));

TEST_F(RotationTest, RotationIsRefusedAfterAChangeToTheOperatorsAuthority) {
  for (const char* stem : {"server", "s3"}) write_foreign_certificate(stem);
  ASSERT_TRUE(is_ok(replace_host_file(output_directory_ / "secrets/ca.crt", foreign_authority_.certificate,
                                      FileAccess::kWorldReadable)));
  EXPECT_TRUE(has_error(apply_next_authority_step(load_files()), ErrorCode::kConflict));
}

TEST_F(RotationTest, GatewayCertificateOfAnotherNameIsLeftAloneInEveryStep) {
  const CertifiedKey foreign = write_foreign_certificate("public");
  replace_in_site_config("secrets/s3.", "secrets/public.");
  const std::string server_certificate = read_secret("server.crt");
  ASSERT_TRUE(is_ok(renew_certificates(load_files(), now_)));
  EXPECT_NE(read_secret("server.crt"), server_certificate);
  for (int step = 0; step < 3; ++step) ASSERT_TRUE(is_ok(apply_next_authority_step(load_files())));
  EXPECT_EQ(read_secret("public.key"), foreign.private_key);
}

TEST_F(RotationTest, RenewalExtendsAnAuthorityOnlyNearItsEndAndKeepsTheOtherAuthorities) {
  ASSERT_TRUE(is_ok(apply_next_authority_step(load_files())));
  const std::string old_authorities = read_secret("ca.crt");
  const std::string old_certificate = read_secret("server.crt");
  EXPECT_FALSE(require_value(renew_certificates(load_files(), now_)).has_extended_authority);
  EXPECT_EQ(read_secret("ca.crt"), old_authorities);

  const Renewal renewal = require_value(renew_certificates(load_files(), now_ + std::chrono::days(3640)));
  EXPECT_TRUE(renewal.has_extended_authority);
  EXPECT_GE(renewal.expiry, now_ + std::chrono::days(3650));
  EXPECT_NE(read_secret("ca.crt"), old_authorities);
  EXPECT_THAT(read_secret("ca.crt"), testing::EndsWith("-----END CERTIFICATE-----\n" + read_secret("ca-next.crt")));
  EXPECT_TRUE(is_certificate_issued_by(old_certificate, read_secret("ca.crt")));
  EXPECT_TRUE(is_certificate_issued_by(read_secret("server.crt"), old_authorities));
  EXPECT_EQ(get_next_authority_step(load_files()), RotationStep::kActivate);
}

TEST_F(RotationTest, AdminKeyOfARenamedSiteIsReplaced) {
  const std::filesystem::path admin_path = output_directory_ / "primary/admin.toml";
  const std::string old_text = require_value(read_host_file(admin_path));
  replace_in_site_config("\"primary\"", "\"successor\"");
  ASSERT_EQ(load_files().sites.front().settings.site_name(), "successor");
  for (int step = 0; step < 2; ++step) ASSERT_TRUE(is_ok(apply_next_secret_step(load_files())));
  EXPECT_NE(require_value(read_host_file(admin_path)), old_text);
}

TEST_F(RotationTest, RenewedGatewayCertificateNamesThePublicEndpoint) {
  replace_in_site_config("s3_address = \"h:7401\"", "s3_address = \"h:7401\"\ns3_endpoint = \"https://data.example\"");
  ASSERT_TRUE(is_ok(renew_certificates(load_files(), now_)));
  const std::string text = read_secret("s3.crt");
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(text.c_str(), -1), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
  EXPECT_EQ(X509_check_host(certificate.get(), "data.example", 0, 0, nullptr), 1);
}

}  // namespace
}  // namespace paldera
