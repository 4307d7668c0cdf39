#include <gmock/gmock.h>

#include "devcluster/cluster_files.h"
#include "devcluster/local_cluster.h"
#include "server/host_files.h"
#include "support/matchers.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

using testing::HasSubstr;

class DeploymentTest : public testing::Test {
 protected:
  Result<ClusterSummary> generate_from_text(const std::string& hosts) {
    EXPECT_TRUE(is_ok(replace_host_file(options_.hosts_path, hosts, FileAccess::kWorldReadable)));
    return generate_deployment(options_);
  }

  TemporaryDirectory directory_;
  DeploymentOptions options_{.hosts_path = directory_.get_path() / "hosts",
                             .output_directory = directory_.get_path() / "output",
                             .cluster = {.erasure_code = "1+3", .use_tls = true}};
};

TEST_F(DeploymentTest, WritesLoadableSitesAndNeverOverwritesThem) {
  std::string hosts = "# site name host\r\nprimary raw 10.0.0.9 flash=/dev/nvme0n1 disk=/dev/sda disk=/dev/sdb\r\n\n";
  for (int index = 0; index < 4; ++index) hosts += fmt::format("primary p{0} host{0}\nnorth n{0} shared\n", index);
  options_.cluster.flash_size_bytes = kTiB;
  EXPECT_THAT(generate_from_text(hosts).get_error().message, HasSubstr("--flash-size and --disk-size must give"));
  options_.cluster.disk_size_bytes = 16 * kTiB;
  EXPECT_EQ(require_value(generate_from_text(hosts)).server_count, 9);

  const std::vector<SiteConfig> sites = require_value(load_cluster_sites(options_.output_directory, 2));
  EXPECT_THAT(sites[0].servers[0].capacity_devices, testing::ElementsAre("/dev/sda", "/dev/sdb"));
  EXPECT_EQ(sites[0].servers[1].flash_devices[0], "/var/lib/paldera/p0/flash-0.img");
  EXPECT_EQ(sites[0].servers[1].s3_endpoint, "https://host0:7401");
  EXPECT_EQ(sites[1].servers[1].address, "shared:7406");
  EXPECT_EQ(sites[0].settings.shard_count(), 256);
  EXPECT_EQ(sites[0].settings.chunk_size_bytes(), 256 * kMiB);
  EXPECT_EQ(Duration(sites[0].settings.repair_grace_ns()), 15min);
  EXPECT_EQ(sites[1].role, pb::SITE_ROLE_REPLICA);
  EXPECT_EQ(sites[1].peer.servers(0).addresses(0), "10.0.0.9:7405");
  EXPECT_THAT(require_value(load_site_secrets(sites[1].security)).s3_tls.certificate, HasSubstr("BEGIN CERTIFICATE"));
  EXPECT_TRUE(has_error(generate_from_text(hosts), ErrorCode::kAlreadyExists));
}

TEST_F(DeploymentTest, ClientConfigurationHoldsNoKey) {
  ASSERT_TRUE(is_ok(generate_from_text("primary a h\nprimary b i\nprimary c j\nprimary d k\n")));
  const std::string client_text = require_value(read_host_file(options_.output_directory / "primary/client.toml"));
  EXPECT_THAT(client_text, HasSubstr("h:7400"));
  EXPECT_THAT(client_text, testing::Not(HasSubstr("_key")));
  EXPECT_THAT(require_value(read_host_file(options_.output_directory / "primary/admin.toml")), HasSubstr("secret_key"));
}

TEST_F(DeploymentTest, HostListNamesRacks) {
  EXPECT_THAT(generate_from_text("primary a h rack=\n").get_error().message, HasSubstr("expected one rack=NAME"));
  EXPECT_THAT(generate_from_text("primary a h rack=x rack=y\n").get_error().message, HasSubstr("one rack=NAME"));
  ASSERT_TRUE(is_ok(generate_from_text("primary a h rack=x\nprimary b i rack=x\nprimary c j rack=y\nprimary d k\n")));
  const SiteConfig site = require_value(load_cluster_sites(options_.output_directory, 1)).front();
  const pb::SiteSettings settings = make_configured_map(site, "").settings();
  ASSERT_EQ(settings.racks_size(), 2);
  EXPECT_THAT(settings.racks(0).server_ids(), testing::ElementsAre(1, 2));
  EXPECT_EQ(settings.racks(1).name(), "y");
}

TEST_F(DeploymentTest, InvalidHostListWritesNothing) {
  EXPECT_THAT(generate_from_text("primary a h\nsouth b h\n").get_error().message, HasSubstr("hosts:2"));
  EXPECT_THAT(generate_from_text("primary a h flash=/dev/x\n").get_error().message, HasSubstr("both flash and disk"));
  EXPECT_THAT(generate_from_text("primary a h\n").get_error().message, HasSubstr("needs at least 4 servers"));
  EXPECT_THAT(generate_from_text("\xEF\xBB\xBFprimary a h\n").get_error().message,
              HasSubstr("needs at least 4 servers"));
  EXPECT_THAT(generate_from_text("# Hosts\rprimary a h\r").get_error().message, HasSubstr("CR alone"));
  EXPECT_THAT(generate_from_text("").get_error().message, HasSubstr("lists no server"));
  EXPECT_FALSE(is_existing_path(options_.output_directory));
}

}  // namespace
}  // namespace paldera
