#include "server/site_config.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "server/host_files.h"
#include "support/matchers.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

using testing::HasSubstr;

std::string make_config_text() {
  std::string text = R"(
[site]
name = "south"
cluster_id = "c1"
role = "primary"
code = "1+3"
chunk_size = "1MiB"
failure_timeout = "750ms"
[security]
secret_file = "secret"
ca_file = "ca.crt"
certificate_file = "server.crt"
private_key_file = "server.key"
[disk_model]
seek_time = "8ms"
drain_rate = "41MB/s"
[[beamlines]]
name = "tomo \"é\""
dataset_depth = 2
weight = 2.5
quota = "3TB"
guaranteed_rate = "20MB/s"
[peer]
name = "north"
[[peer.servers]]
id = 1
addresses = ["north-1:7405", "[fd00::1]:7405"]
)";
  for (int id = 4; id >= 1; --id) {
    text += fmt::format(R"(
[[servers]]
id = {0}
name = "s{0}"
address = "host{0}:7400"
wan_addresses = ["host{0}:7405"]
etcd_client_address = "host{0}:7403"
etcd_peer_address = "host{0}:7404"
s3_address = "127.0.0.1:7401"
state_directory = "state"
flash_devices = ["/dev/nvme0n1"]
capacity_devices = ["/dev/sda", "/dev/sdb"]
)",
                        id);
  }
  return text;
}

class SiteConfigTest : public testing::Test {
 protected:
  std::filesystem::path write_file(const std::string& name, const std::string& text,
                                   FileAccess access = FileAccess::kOwnerOnly) {
    EXPECT_TRUE(is_ok(replace_host_file(directory_.get_path() / name, text, access)));
    return directory_.get_path() / name;
  }
  Result<SiteConfig> load_text(const std::string& text) { return load_site_config(write_file("site.toml", text)); }

  TemporaryDirectory directory_;
};

TEST_F(SiteConfigTest, ReadsValuesAndDefaults) {
  const SiteConfig config = require_value(load_text(make_config_text()));
  EXPECT_EQ(config.settings.parity_chunk_count(), 3);
  EXPECT_EQ(config.settings.failure_timeout_ns(), 750'000'000);
  EXPECT_EQ(config.settings.shard_count(), 256);
  EXPECT_EQ(config.disk_model.drain_bytes_per_second, 41'000'000);
  EXPECT_EQ(config.servers.front().name, "s1");
  EXPECT_EQ(config.servers.front().state_directory, directory_.get_path() / "state");
  EXPECT_EQ(config.servers.front().s3_endpoint, "http://127.0.0.1:7401");

  const pb::ClusterMap map = make_configured_map(config, "CA");
  EXPECT_EQ(map.role(), pb::SITE_ROLE_PRIMARY);
  EXPECT_EQ(map.servers(3).address(), "host4:7400");
  EXPECT_EQ(map.peer().ca_certificate(), "CA");
  EXPECT_EQ(map.settings().beamlines(0).quota_bytes(), 3'000'000'000'000);
  EXPECT_EQ(map.settings().beamlines(0).guaranteed_bytes_per_second(), 20'000'000);
}

TEST_F(SiteConfigTest, WrittenTextReadsBackEqual) {
  const SiteConfig original = require_value(load_text(make_config_text()));
  const SiteConfig copy = require_value(load_text(format_site_config(original)));
  EXPECT_EQ(make_configured_map(copy, "").DebugString(), make_configured_map(original, "").DebugString());
  EXPECT_EQ(copy.disk_model.seek_time, 8ms);
  EXPECT_EQ(format_site_config(copy), format_site_config(original));
}

TEST_F(SiteConfigTest, ErrorsNameTheirCause) {
  const std::vector<std::array<const char*, 3>> cases{
      {"1+3", "2+2", "m = 2"},
      {"1+3", "10+4", "needs at least 14 servers"},
      {"1+3", "ten", "invalid erasure code 'ten'"},
      {"1MiB", "3MiB", "power of two"},
      {"750ms", "1ms", "failure_timeout"},
      {"[security]", "history_retention = \"0s\"\n[security]", "expected at least 1m"},
      {"[security]", "rpc_memory = \"256MiB\"\n[security]", "rpc_memory: expected at least 512MiB"},
      {"[security]", "s3_memory = \"1MiB\"\n[security]", "s3_memory: expected at least 512MiB"},
      {"[security]", "max_connections = 10\n[security]", "max_connections"},
      {"[security]", "s3_max_connections = 0\n[security]", "s3_max_connections"},
      {"chunk_size", "chunk_siez", "chunk_siez"},
      {"cluster_id = \"c1\"", "", "cluster_id"},
      {"\"primary\"", "\"leader\"", "expected primary, replica or standalone"},
      {"role = \"primary\"", "", "needs role"},
      {"\"north\"", "\"south\"", "both named south"},
      {"host2:7400", "host1:7500", "servers s1 and s2 both use"},
      {"/dev/sdb", "/dev/../dev/sda", "uses device /dev/sda on host4 twice"},
      {"host2:7403", "host2", "invalid address 'host2'"},
      {"host2:7403", "host2:70000", "invalid address"},
      {"id = 2", "id = 2\nrack = \"a b\"", "invalid rack name 'a b'"},
      {"id = 2", "id = 2\nrack = \"r\"\nhost = \"HOST1\"",
       "s1 and s2 are both on host host1, but have rack '' and 'r'"},
      {"id = 2", "id = 3", "both use id 3"},
      {"\"s2\"", "\"s3\"", "both use the name s3"},
      {"\"s2\"", "\"a/b\"", "invalid server name"},
      {"127.0.0.1:7401", "0.0.0.0:7401", "needs s3_certificate_file"},
      {"[\"/dev/nvme0n1\"]", "[]", "at least one device"},
      {"20MB/s", "2GB/s", "but drain can keep at most"},
      {"41MB/s", "1MB/s", "guaranteed_rate values add up to 20"},
      {"tomo", "a/b", "invalid beamline name"},
      {"[site]", "format = 2\n[site]", "has format 2"},
      {"[site]", "[site", "site.toml:2"}};
  for (const auto& [original, replacement, expected_message] : cases) {
    const Result<SiteConfig> config = load_text(boost::replace_first_copy(make_config_text(), original, replacement));
    ASSERT_TRUE(has_error(config, ErrorCode::kInvalidArgument)) << replacement;
    EXPECT_THAT(config.get_error().message, HasSubstr(expected_message));
  }
}

TEST_F(SiteConfigTest, RefusesShortOrExposedSecret) {
  const SecurityConfig security = require_value(load_text(make_config_text())).security;
  for (const char* name : {"ca.crt", "server.crt", "server.key"}) write_file(name, name);
  const std::string secret(32, 's');

  write_file("secret", secret + "\r\n");
  EXPECT_EQ(require_value(load_site_secrets(security)).cluster_secrets.current.value, secret);
  write_file("secret", "short");
  EXPECT_THAT(load_site_secrets(security).get_error().message, HasSubstr("expected at least 32"));
  write_file("secret", secret, FileAccess::kWorldReadable);
  EXPECT_THAT(load_site_secrets(security).get_error().message, HasSubstr("has mode 0644"));
}

}  // namespace
}  // namespace paldera
