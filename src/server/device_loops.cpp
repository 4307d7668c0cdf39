#include "server/device_loops.h"

#include "base/buffer_pool.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "io/file_device.h"
#include "io/host_and_port.h"

namespace paldera {
namespace {

std::vector<std::string> select_paths(const std::vector<std::string>& paths, std::size_t loop_index,
                                      std::size_t loop_count) {
  std::vector<std::string> selected;
  for (std::size_t index = 1 + loop_index; index < paths.size(); index += loop_count) selected.push_back(paths[index]);
  return selected;
}

// Ends only with an error.
Task<Status> serve_devices(EventLoop& loop, NodeOptions options, std::size_t loop_index) {
  const Runtime runtime = loop.get_runtime();
  ClusterView view(options.configured_map);
  KeyRing key_ring(runtime.clock, options.cluster_secrets, view.get_settings().site_name());
  const auto rpc_server = RpcServer::create(runtime, options.server_id, key_ring, options.rpc_limits);
  CO_ASSIGN_OR_RETURN(const auto provider, create_file_device_provider(loop));
  CO_ASSIGN_OR_RETURN(const auto store, co_await ChunkStore::open(runtime, options.server_id, view, key_ring,
                                                                  *rpc_server, *provider, options.chunk_store));
  const ScopeExit stop_serving([&] { rpc_server->stop_serving(); });
  CO_RETURN_IF_ERROR(rpc_server->start_listener(DeviceLoops::get_loop_address(options.listen_address, loop_index), {}));
  for (const std::string& address : options.wan_listen_addresses) {
    CO_RETURN_IF_ERROR(rpc_server->start_listener(DeviceLoops::get_loop_address(address, loop_index), options.wan_tls));
  }
  co_return co_await Promise<Status>().take_value();
}

}  // namespace

DeviceLoops::DeviceLoops(std::size_t loop_count, NodeOptions& options) {
  if (loop_count == 0) return;
  enable_buffer_pool();
  for (std::size_t index = 0; index < loop_count; ++index) {
    NodeOptions share = options;
    share.chunk_store.flash_paths = select_paths(options.chunk_store.flash_paths, index, loop_count);
    share.chunk_store.capacity_paths = select_paths(options.chunk_store.capacity_paths, index, loop_count);
    EventLoop& loop = threads_.emplace_back(fmt::format("io-{}", index)).get_loop();
    loop.post_function([&loop, share, index] {
      loop.get_detached_tasks().spawn_task([&loop, share, index]() -> Task<void> {
        log_warning("device loop {} failed: {}", index,
                    (co_await serve_devices(loop, share, index)).get_error().message);
      });
    });
  }
  options.chunk_store.flash_paths.resize(1);
  options.chunk_store.capacity_paths.resize(1);
}

std::string DeviceLoops::get_loop_address(const std::string& server_address, std::size_t loop_index) {
  const HostAndPort parts = *parse_host_and_port(server_address);
  return format_host_and_port(parts.host, parts.port + kPortStep * (loop_index + 1));
}

}  // namespace paldera
