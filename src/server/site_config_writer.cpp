#include "metadata/state/limits.h"
#include "server/site_config.h"
#include "server/toml_writer.h"

namespace paldera {
namespace {

void write_site_table(const SiteConfig& config, TomlWriter& writer) {
  const pb::SiteSettings& settings = config.settings;
  writer.start_table("[site]");
  writer.write_string("name", settings.site_name());
  writer.write_string("cluster_id", settings.cluster_id());
  if (config.role != pb::SITE_ROLE_STANDALONE) {
    writer.write_string("role", config.role == pb::SITE_ROLE_PRIMARY ? "primary" : "replica");
  }
  writer.write_string("code", fmt::format("{}+{}", settings.data_chunk_count(), settings.parity_chunk_count()));
  writer.write_literal("shard_count", settings.shard_count());
  writer.write_size("chunk_size", settings.chunk_size_bytes());
  writer.write_size("backlog_limit", settings.backlog_limit_bytes());
  writer.write_duration("failure_timeout", Duration(settings.failure_timeout_ns()));
  writer.write_duration("repair_grace", Duration(settings.repair_grace_ns()));
  writer.write_duration("retention", Duration(settings.retention_ns()));
  writer.write_duration("history_retention", metadata::decode_history_retention(settings.history_retention_ns()));
  writer.write_duration("scrub_period", config.scrub_period);
  writer.write_duration("etcd_replacement_delay", config.etcd_replacement_delay);
  writer.write_string("redirect_rate", fmt::format("{}B/s", config.redirect_bytes_per_second));
  writer.write_string("s3_read_rate", fmt::format("{}B/s", config.s3_read_bytes_per_second));
  writer.write_size("metadata_memory", config.metadata_memory_bytes);
  if (config.io_loop_count) writer.write_literal("io_loops", *config.io_loop_count);
  writer.write_size("rpc_memory", config.rpc_limits.memory_bytes);
  writer.write_literal("max_connections", config.rpc_limits.connection_count);
  writer.write_size("s3_memory", config.s3_limits.memory_bytes);
  writer.write_literal("s3_max_connections", config.s3_limits.connection_count);
  if (!config.s3_limits.cors_origins.empty()) writer.write_strings("s3_cors_origins", config.s3_limits.cors_origins);
}

void write_security_table(const SecurityConfig& security, TomlWriter& writer) {
  writer.start_table("[security]");
  writer.write_string("secret_file", security.secret_file.string());
  writer.write_string("ca_file", security.ca_file.string());
  writer.write_string("certificate_file", security.certificate_file.string());
  writer.write_string("private_key_file", security.private_key_file.string());
  writer.write_string("s3_certificate_file", security.s3_certificate_file.string());
  writer.write_string("s3_private_key_file", security.s3_private_key_file.string());
}

void write_disk_model_table(const DiskModel& model, TomlWriter& writer) {
  if (model.seek_time == 0s && model.transfer_bytes_per_second == 0 && model.drain_bytes_per_second == 0) return;
  writer.start_table("[disk_model]");
  writer.write_duration("seek_time", model.seek_time);
  writer.write_string("transfer_rate", fmt::format("{}B/s", model.transfer_bytes_per_second));
  writer.write_string("drain_rate", fmt::format("{}B/s", model.drain_bytes_per_second));
  writer.write_literal("drain_takes_all_time", model.is_write_cap_busy_time);
}

void write_beamline_table(const pb::BeamlineSettings& beamline, TomlWriter& writer) {
  writer.start_table("[[beamlines]]");
  writer.write_string("name", beamline.name());
  if (beamline.dataset_depth() != 0) writer.write_literal("dataset_depth", beamline.dataset_depth());
  if (beamline.weight() != 0) writer.write_literal("weight", beamline.weight());
  if (beamline.quota_bytes() != 0) writer.write_size("quota", beamline.quota_bytes());
  if (const auto& prefixes = beamline.staging_prefixes(); !prefixes.empty()) {
    writer.write_strings("staging_prefixes", {prefixes.begin(), prefixes.end()});
  }
  if (beamline.guaranteed_bytes_per_second() != 0) {
    writer.write_string("guaranteed_rate", fmt::format("{}B/s", beamline.guaranteed_bytes_per_second()));
  }
}

void write_server_table(const ServerConfig& server, TomlWriter& writer) {
  writer.start_table("[[servers]]");
  writer.write_literal("id", server.id);
  writer.write_string("name", server.name);
  writer.write_string("address", server.address);
  writer.write_string("host", server.host);
  writer.write_string("rack", server.rack);
  writer.write_strings("wan_addresses", server.wan_addresses);
  writer.write_string("etcd_client_address", server.etcd_client_address);
  writer.write_string("etcd_peer_address", server.etcd_peer_address);
  writer.write_string("s3_address", server.s3_address);
  writer.write_string("s3_endpoint", server.s3_endpoint);
  writer.write_string("status_address", server.status_address);
  writer.write_string("state_directory", server.state_directory.string());
  writer.write_string("pid_file", server.pid_file.string());
  writer.write_strings("flash_devices", server.flash_devices);
  writer.write_strings("capacity_devices", server.capacity_devices);
}

void write_peer_tables(const pb::PeerSite& peer, TomlWriter& writer) {
  if (peer.site_name().empty()) return;
  writer.start_table("[peer]");
  writer.write_string("name", peer.site_name());
  for (const pb::PeerServer& server : peer.servers()) {
    writer.start_table("[[peer.servers]]");
    writer.write_literal("id", server.server_id());
    writer.write_strings("addresses", {server.addresses().begin(), server.addresses().end()});
  }
}

}  // namespace

std::string format_site_config(const SiteConfig& config) {
  TomlWriter writer;
  writer.write_literal("format", kSiteConfigFormat);
  write_site_table(config, writer);
  write_security_table(config.security, writer);
  write_disk_model_table(config.disk_model, writer);
  for (const pb::BeamlineSettings& beamline : config.settings.beamlines()) write_beamline_table(beamline, writer);
  for (const ServerConfig& server : config.servers) write_server_table(server, writer);
  write_peer_tables(config.peer, writer);
  return writer.get_text();
}

}  // namespace paldera
