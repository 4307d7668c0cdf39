#pragma once

#include <gmock/gmock.h>

#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {

// Two sites, the staging dataset /b/p/d, and a second host at the primary site.
class StagingFixture : public ReplicationFixture {
 protected:
  // With the default options: three cells of 256 KiB.
  static constexpr std::uint64_t kRowBytes = 768 * kKiB;

  explicit StagingFixture(SimulatedClusterOptions options = {}) : ReplicationFixture(std::move(options)) {
    EXPECT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/d"))));
  }

  std::string generate_bytes(std::size_t size) { return world_.get_random().generate_bytes(size); }
  std::unique_ptr<StagedFileWriter> open_writer(const std::string& path, StagedOpenOptions options = {}) {
    options.creates_file = options.creates_parents = true;
    return require_value(run_task(primary_->open_staged_file(path, std::move(options))));
  }
  // Applies the write to `model` too.
  void write_random_bytes(StagedFileWriter& writer, std::string& model, std::size_t offset, std::size_t size) {
    const std::string bytes = generate_bytes(size);
    model.resize(std::max(model.size(), offset + size));
    model.replace(offset, size, bytes);
    ASSERT_TRUE(is_ok(run_task(writer.write_data(offset, Buffer::copy_from(bytes)))));
  }
  std::string put_random_file(const std::string& path, std::size_t size) {
    std::string bytes = generate_bytes(size);
    EXPECT_TRUE(is_ok(run_task(primary_->put_file(path, Buffer::copy_from(bytes)))));
    return bytes;
  }

  pb::Entry look_up_entry(const std::string& path) { return require_value(run_task(other_->look_up_entry(path))); }
  std::unique_ptr<FileReader> open_reader(Client& client, const std::string& path) {
    return require_value(run_task(client.open_file(path, RedirectPolicy::kRefuse)));
  }
  template <typename Reader>
  testing::AssertionResult has_contents(Reader& reader, std::string_view expected) {
    const Result<BufferList> buffers = run_task(reader.read_range(0, kMaxFileBytes));
    if (!buffers.is_ok()) return is_ok(buffers);
    const Buffer actual = concatenate_buffers(*buffers);
    if (actual.as_string_view() == expected) return testing::AssertionSuccess();
    return testing::AssertionFailure() << reader.get_entry().path() << " has other bytes: " << actual.size()
                                       << " of them, and " << expected.size() << " are expected";
  }
  testing::AssertionResult has_contents(Client& client, const std::string& path, std::string_view expected) {
    return has_contents(*open_reader(client, path), expected);
  }
  std::vector<std::string> list_paths(Client& client, const std::string& directory) {
    std::vector<std::string> paths;
    EXPECT_TRUE(is_ok(run_task(client.walk_tree(directory, [&](pb::Entry entry) -> Task<Status> {
      paths.push_back(entry.path().substr(directory.size() + 1));
      co_return Status{};
    }))));
    return paths;
  }

  // In bytes of user data: the code is 3+3.
  std::uint64_t get_stored_bytes() {
    std::uint64_t size_bytes = 0;
    SimulatedSite& site = cluster_.get_primary();
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      for (const LocalChunk& chunk : site.get_server(index).get_node()->get_chunk_store().list_chunks({}, SIZE_MAX)) {
        if (!is_log_segment(chunk.chunk_id.segment_id)) size_bytes += chunk.length;
      }
    }
    return size_bytes / 2;
  }

  std::unique_ptr<Client> other_ = cluster_.connect_client(cluster_.get_primary(), "other-client");
};

}  // namespace paldera
