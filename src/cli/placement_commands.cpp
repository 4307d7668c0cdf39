// The admin commands that show which servers and devices hold what.
#include <set>

#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/session.h"
#include "proto/admin.pb.h"
#include "proto/etcd_supervisor.pb.h"
#include "proto/shardlog.pb.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kLayoutTimeout = 60s;

std::string get_server_name(Session& session, std::uint32_t server_id) {
  const pb::ServerInfo* server = session.get_client().get_view().find_server(ServerId{server_id});
  return server != nullptr ? server->name() : fmt::format("server_id={}", server_id);
}

std::string format_device_id(std::uint64_t device_id) { return fmt::format("{}", DeviceId{device_id}); }

// `chunk` is a LogChunk or a ChunkLocation.
JsonObject describe_chunk(Session& session, const auto& chunk) {
  return JsonObject()
      .add_string("server", get_server_name(session, chunk.server_id()))
      .add_string("device", format_device_id(chunk.device_id()));
}

Task<void> print_shard(Session& session, std::uint32_t shard_id, pb::ShardLogRecord record) {
  const std::string leader_name = get_server_name(session, record.leader_id());
  std::string text = fmt::format("shard {}: epoch {}, leader {}\n  replicas:", shard_id, record.epoch(), leader_name);
  std::vector<JsonObject> replicas;
  for (const std::uint32_t server_id : record.replica_ids()) {
    replicas.push_back(JsonObject().add_string("server", get_server_name(session, server_id)));
    text += " " + get_server_name(session, server_id);
  }
  std::vector<JsonObject> log_segments;
  for (const pb::LogSegment& segment : record.chain()) {
    text += fmt::format("\n  log from position {}:", segment.begin_position());
    std::vector<JsonObject> chunks;
    for (const pb::LogChunk& chunk : segment.chunks()) {
      chunks.push_back(describe_chunk(session, chunk));
      text += fmt::format(" {}/{}", get_server_name(session, chunk.server_id()), format_device_id(chunk.device_id()));
    }
    log_segments.push_back(
        JsonObject().add_number("begin_position", segment.begin_position()).add_array("chunks", chunks));
  }
  co_await session.print_result(JsonObject()
                                    .add_number("shard", shard_id)
                                    .add_number("epoch", record.epoch())
                                    .add_string("leader", leader_name)
                                    .add_array("replicas", replicas)
                                    .add_array("log_segments", log_segments),
                                text);
}

Task<Status> list_shards(Session& session) {
  Client& client = session.get_client();
  for (std::uint32_t shard_id = 0; shard_id < client.get_view().get_settings().shard_count(); ++shard_id) {
    pb::GetShardRecord::Request request;
    request.set_shard_id(shard_id);
    CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::GetShardRecord>(request));
    co_await print_shard(session, shard_id, response.record());
  }
  co_return Status{};
}

Task<Status> list_etcd_members(Session& session) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.get_client().call_site<pb::ListEtcdMembers>({}));
  for (const pb::ListEtcdMembers::Member& member : response.members()) {
    const std::string server_name = get_server_name(session, member.server_id());
    std::string_view role = member.is_leader() ? "leader" : "voter";
    if (member.is_learner()) role = "learner";
    co_await session.print_result(
        JsonObject().add_string("server", server_name).add_string("role", role).add_string("id", member.member_id()),
        fmt::format("{}  {:<7}  {}", server_name, role, member.member_id()));
  }
  co_return Status{};
}

Task<void> print_segment(Session& session, pb::Segment segment) {
  const SegmentId segment_id{segment.segment_id()};
  const std::uint32_t shard_id = to_integer(get_segment_shard(segment_id));
  std::string text = fmt::format("segment {} of shard {}: {}, {} in each chunk", segment_id, shard_id,
                                 segment.is_sealed() ? "sealed" : "open", format_size(segment.length()));
  std::vector<JsonObject> chunks;
  for (const pb::ChunkLocation& chunk : segment.chunks()) {
    const std::string tier = format_enum_name(pb::Tier_Name(chunk.tier()), "TIER_");
    text += fmt::format("\n  {:>2}  {}/{}  {}{}", chunks.size(), get_server_name(session, chunk.server_id()),
                        format_device_id(chunk.device_id()), tier, chunk.is_damaged() ? ", damaged" : "");
    chunks.push_back(describe_chunk(session, chunk)
                         .add_string("tier", tier)
                         .add_number("generation", chunk.generation())
                         .add_boolean("damaged", chunk.is_damaged()));
  }
  co_await session.print_result(JsonObject()
                                    .add_string("segment", fmt::format("{}", segment_id))
                                    .add_number("shard", shard_id)
                                    .add_number("length", segment.length())
                                    .add_boolean("sealed", segment.is_sealed())
                                    .add_array("chunks", chunks),
                                text);
}

Task<Status> locate_file(Session& session, std::string path) {
  Client& client = session.get_client();
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.open_file(path, RedirectPolicy::kRefuse));
  pb::GetLayout::Request request;
  request.set_dataset_path(std::string(get_entry_dataset(client.get_view().get_settings(), path)));
  request.set_shard_id(to_integer(get_dataset_shard(client.get_view().get_settings(), request.dataset_path())));
  request.set_file_id(reader->get_entry().sequence());
  if (const pb::Entry& entry = reader->get_entry(); entry.has_staged()) {
    request.mutable_staged()->set_staged_id(entry.staged().staged_id());
  }
  std::set<std::uint64_t> printed_ids;
  while (request.offset() < reader->get_entry().size()) {
    const Deadline deadline = session.get_clock().get_deadline(kLayoutTimeout);
    CO_ASSIGN_OR_RETURN(const auto page, co_await client.get_router().call_leader<pb::GetLayout>(request, deadline));
    if (page.entry().is_lost()) co_return make_error(ErrorCode::kDataLoss, "{} is recorded as lost", path);
    for (const pb::SegmentLocation& location : page.layout().segments()) {
      if (printed_ids.insert(location.segment().segment_id()).second)
        co_await print_segment(session, location.segment());
    }
    if (page.layout().end_offset() <= request.offset()) break;
    request.set_offset(page.layout().end_offset());
  }
  co_return Status{};
}

}  // namespace

void add_placement_commands(Command admin) {
  admin.add_command("shards", "List the leader, replicas and log chunks of every shard").set_client_action(list_shards);
  Command members = admin.add_command("etcd-members", "List the members of the site's etcd");
  members.accept_configured_map();
  members.set_client_action(list_etcd_members);

  Command locate = admin.add_command("locate", "List the segments of a file, with the device of each chunk");
  auto& path = locate.create_options<std::string>();
  locate.add_argument("PATH", "Store path of the file", store_parsed(path, normalize_path));
  locate.set_client_action([&path](Session& session) { return locate_file(session, path); });
}

}  // namespace paldera
