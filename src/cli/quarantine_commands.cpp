#include "cli/quarantine_commands.h"

#include "cli/formatting.h"
#include "cli/site_operator.h"
#include "proto/chunk_listing.pb.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

constexpr Duration kCallTimeout = 1min;

struct QuarantineOptions {
  std::string server_name;  // Empty: all servers.
  bool is_confirmed = false;
};

using Page = pb::ListQuarantinedChunks::Response;
using PageVisitor = std::function<Task<Status>(RpcClient&, const pb::ServerInfo&, const Page&)>;

Task<Status> visit_server(Session& session, RpcClient& rpc_client, pb::ServerInfo server, const PageVisitor& visit) {
  const ServerId server_id{server.server_id()};
  rpc_client.set_addresses(server_id, {server.address()});
  for (pb::ListQuarantinedChunks::Request request;;) {
    CO_ASSIGN_OR_RETURN(const Page page, co_await rpc_client.call_method<pb::ListQuarantinedChunks>(
                                             server_id, request, session.get_clock().get_deadline(kCallTimeout)));
    if (!page.chunks().empty()) CO_RETURN_IF_ERROR(co_await visit(rpc_client, server, page));
    if (!page.has_next_chunk_id()) co_return Status{};
    *request.mutable_first_chunk_id() = page.next_chunk_id();
  }
}

// Continues after a server that fails, and returns the last such error.
Task<Status> visit_quarantine(Session& session, const QuarantineOptions& options, PageVisitor visit) {
  if (!options.server_name.empty())
    CO_RETURN_IF_ERROR(co_await SiteOperator(session).fetch_server(options.server_name));
  CO_ASSIGN_OR_RETURN(const ClientOptions client_options, load_client_options(session.get_options().config_path));
  const auto rpc_client = RpcClient::create(session.get_client().get_runtime(), {client_options.credentials});
  const pb::ClusterMap map = session.get_client().get_view().get_map();
  Status last_failure;
  for (const pb::ServerInfo& server : map.servers()) {
    if (!options.server_name.empty() && server.name() != options.server_name) continue;
    Status status = Error{ErrorCode::kUnavailable, "it is down"};
    if (server.state() != pb::SERVER_STATE_DOWN) status = co_await visit_server(session, *rpc_client, server, visit);
    if (!status.is_ok()) last_failure = add_context(status.get_error(), "server " + server.name());
  }
  co_return last_failure;
}

Task<Status> list_quarantine(Session& session, const QuarantineOptions& options) {
  co_return co_await visit_quarantine(
      session, options, [&](RpcClient&, const pb::ServerInfo& server, const Page& page) -> Task<Status> {
        for (const pb::ListChunks::Chunk& chunk : page.chunks()) {
          const ChunkId chunk_id = from_proto(chunk.chunk_id());
          const ShardId shard_id = get_segment_shard(chunk_id.segment_id);
          co_await session.print_result(
              JsonObject()
                  .add_string("server", server.name())
                  .add_string("chunk", fmt::format("{}", chunk_id))
                  .add_number("shard", to_integer(shard_id))
                  .add_number("size_bytes", chunk.length()),
              fmt::format("{}  {}  shard {}  {}", server.name(), chunk_id, shard_id, format_size(chunk.length())));
        }
        co_return Status{};
      });
}

Task<Status> release_quarantine(Session& session, const QuarantineOptions& options) {
  CO_RETURN_IF_ERROR(co_await session.confirm_action(
      "Delete the quarantined chunks, so that restoring their metadata can no longer bring their files back?",
      options.is_confirmed));
  std::uint64_t released_count = 0;
  const Status status = co_await visit_quarantine(
      session, options, [&](RpcClient& rpc_client, const pb::ServerInfo& server, const Page& page) -> Task<Status> {
        pb::ReleaseQuarantinedChunks::Request request;
        for (const pb::ListChunks::Chunk& chunk : page.chunks()) *request.add_chunk_ids() = chunk.chunk_id();
        CO_ASSIGN_OR_RETURN(const auto response,
                            co_await rpc_client.call_method<pb::ReleaseQuarantinedChunks>(
                                ServerId{server.server_id()}, request, session.get_clock().get_deadline(kCallTimeout)));
        released_count += response.released_count();
        co_return Status{};
      });
  co_await session.print_result(JsonObject().add_number("released_count", released_count),
                                fmt::format("Released {} chunks", released_count));
  co_return status;
}

}  // namespace

void add_quarantine_commands(Command admin) {
  Command quarantine = admin.add_command("quarantine", "Manage the chunks that no record of their shard explains");
  auto& options = quarantine.create_options<QuarantineOptions>();

  Command list = quarantine.add_command("list", "List the quarantined chunks");
  list.set_client_action([&options](Session& session) { return list_quarantine(session, options); });

  Command release = quarantine.add_command("release", "Delete the quarantined chunks and free their space");
  release.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
  release.set_client_action([&options](Session& session) { return release_quarantine(session, options); });

  for (Command command : {list, release}) {
    command.add_option("--server", "NAME", "Only those of this server", store_text(options.server_name));
  }
}

}  // namespace paldera
