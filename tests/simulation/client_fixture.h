#pragma once

#include <gmock/gmock.h>

#include "simulation/simulated_cluster.h"
#include "support/matchers.h"
#include "topology/datasets.h"

namespace paldera {

// A simulated cluster and one client of its primary site, driven synchronously.
class ClientFixture : public testing::Test {
 protected:
  // With the default options: three cells of 256 KiB.
  static constexpr std::uint64_t kRowBytes = 768 * kKiB;

  explicit ClientFixture(const SimulatedClusterOptions& options = {})
      : cluster_(options), client_(cluster_.connect_client(cluster_.get_primary())) {}

  template <typename T>
  T run_task(Task<T> task) {
    return world_.run_task(std::move(task));
  }
  TimePoint get_time() { return world_.get_clock().get_time(); }
  Buffer generate_data(std::size_t size) { return Buffer::copy_from(world_.get_random().generate_bytes(size)); }
  SimulatedServer& get_server(std::uint32_t server_id) {
    return cluster_.get_primary().get_server(ServerId{server_id});
  }

  Result<std::unique_ptr<Client>> connect_client(ClientOptions options, const std::string& host_name = "client") {
    world_.get_host(host_name).add_io_loops_on_demand(2, 256 * kKiB);
    return run_task(Client::connect(world_.get_host(host_name).get_runtime(), std::move(options)));
  }
  void set_memory_budget(std::uint64_t budget_bytes) {
    ClientOptions options = cluster_.get_primary().make_client_options();
    options.memory_budget_bytes = budget_bytes;
    client_ = require_value(connect_client(options));
  }

  std::unique_ptr<FileWriter> create_file(const std::string& path) {
    return require_value(run_task(client_->create_file(path, {})));
  }
  // Stores a file of random bytes and returns them.
  Buffer put_random_file(const std::string& path, std::size_t size) {
    Buffer data = generate_data(size);
    EXPECT_TRUE(is_ok(run_task(client_->put_file(path, data)))) << path;
    return data;
  }
  std::unique_ptr<FileReader> open_file(const std::string& path) {
    return require_value(run_task(client_->open_file(path, RedirectPolicy::kRefuse)));
  }
  pb::Layout get_layout(const std::string& path) {
    const pb::SiteSettings& settings = client_->get_view().get_settings();
    pb::LookUp::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(settings, get_entry_dataset(settings, path))));
    request.set_path(path);
    request.set_includes_layout(true);
    return require_value(run_task(client_->get_router().call_leader<pb::LookUp>(request, get_time() + 10s))).layout();
  }
  // The server of one chunk of the file's first segment.
  SimulatedServer& get_chunk_server(const pb::Layout& layout, int chunk_index) {
    return get_server(layout.segments(0).segment().chunks(chunk_index).server_id());
  }

  testing::AssertionResult has_contents(FileReader& reader, std::string_view expected, std::uint64_t offset = 0,
                                        std::uint64_t size = kMaxFileBytes) {
    const Result<BufferList> buffers = run_task(reader.read_range(offset, size));
    if (!buffers.is_ok()) return is_ok(buffers);
    if (concatenate_buffers(*buffers).as_string_view() == expected.substr(offset, size))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << reader.get_entry().path() << " differs within " << size << " bytes at offset "
                                       << offset;
  }
  testing::AssertionResult has_contents(const std::string& path, const Buffer& expected) {
    return has_contents(*open_file(path), expected.as_string_view());
  }

  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.get_world();
  std::unique_ptr<Client> client_;
};

}  // namespace paldera
