#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/semaphore.h"
#include "io/clock.h"
#include "replication/source_file.h"
#include "replication/worker_loads.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

// Hands the files of one busy dataset, or parts of them, to the CopyWorkers of other servers, so that the dataset is
// not limited to the core and the network port of its shard's leader. Consecutive files go to the same server, which
// can merge their reads.
class CopyDelegator {
 public:
  // Gets null if the range was not copied. `write_time` is that of its batch.
  using Completion = std::function<void(pb::CopyFiles::Outcome*, Duration write_time)>;

  CopyDelegator(Clock& clock, ServerId server_id, ClusterView& view, RpcClient& rpc_client, std::string dataset_path,
                WorkerLoads& loads);

  // Whether every server of this site can copy and publish parts of files, and rows without a draft.
  bool has_format_2() const { return view_.get_format_version() >= 2; }
  // Returns false if this server should copy the range itself. Otherwise it takes `memory`, and `on_completion` is
  // called later.
  bool add_range(const SourceFile& file, std::uint64_t offset, std::uint64_t size, Semaphore::Permit& memory,
                 Completion on_completion);

 private:
  struct Batch {
    explicit Batch(ServerId worker_id) : server_id(worker_id) {}

    ServerId server_id;
    google::protobuf::Arena arena;
    pb::CopyFiles::Request& request = *google::protobuf::Arena::CreateMessage<pb::CopyFiles::Request>(&arena);
    std::set<std::uint64_t> segment_ids;  // Of request.segments.
    std::vector<Completion> completions;
    std::vector<WorkerLoads::Load> loads;
    std::vector<Semaphore::Permit> memory;
    std::uint64_t size_bytes = 0;
  };

  std::optional<ServerId> choose_server();
  void add_layout(Batch& batch, const SourceFile& file, pb::Layout& layout) const;
  Task<void> send_batch(std::shared_ptr<Batch> batch);

  Clock& clock_;
  ServerId server_id_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  std::string dataset_path_;
  WorkerLoads& loads_;
  std::uint64_t first_server_index_;
  std::map<ServerId, TimePoint> retry_times_;
  std::shared_ptr<Batch> unsent_batch_;
  TaskGroup tasks_;
};

}  // namespace paldera
