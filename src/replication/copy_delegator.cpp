#include "replication/copy_delegator.h"

#include "base/checksum.h"
#include "topology/server_calls.h"

namespace paldera {
namespace {

// A batch ends with its slowest file.
constexpr std::uint64_t kMaxBatchBytes = 4 * kMiB;
constexpr int kMaxBatchFileCount = 128;
constexpr Duration kCopyTimeout = 30s;
constexpr Duration kFailedServerDelay = 10s;

}  // namespace

CopyDelegator::CopyDelegator(Clock& clock, ServerId server_id, ClusterView& view, RpcClient& rpc_client,
                             std::string dataset_path, WorkerLoads& loads)
    : clock_(clock),
      server_id_(server_id),
      view_(view),
      rpc_client_(rpc_client),
      dataset_path_(std::move(dataset_path)),
      loads_(loads),
      first_server_index_(compute_checksum(as_byte_span(dataset_path_)) >> 32) {}

std::optional<ServerId> CopyDelegator::choose_server() {
  if (!loads_.is_busy()) return std::nullopt;
  const auto& servers = view_.get_map().servers();
  const TimePoint now = clock_.get_time();
  std::erase_if(retry_times_, [now](const auto& entry) { return entry.second <= now; });
  std::vector<ServerId> candidate_ids;
  for (int count = 0; count < servers.size(); ++count) {
    const pb::ServerInfo& server = servers[static_cast<int>((first_server_index_ + count) % servers.size())];
    const ServerId server_id{server.server_id()};
    if (server_id == server_id_ || server.state() == pb::SERVER_STATE_DOWN) continue;
    if (!retry_times_.contains(server_id)) candidate_ids.push_back(server_id);
  }
  return loads_.choose_server(candidate_ids);
}

bool CopyDelegator::add_range(const SourceFile& file, std::uint64_t offset, std::uint64_t size,
                              Semaphore::Permit& memory, Completion on_completion) {
  if (!unsent_batch_ || unsent_batch_->size_bytes + size > kMaxBatchBytes ||
      unsent_batch_->request.files_size() == kMaxBatchFileCount) {
    const std::optional<ServerId> server_id = choose_server();
    if (!server_id) return false;
    unsent_batch_ = std::make_shared<Batch>(*server_id);
    tasks_.spawn_task(send_batch(unsent_batch_));
  }
  Batch& batch = *unsent_batch_;
  pb::CopyFiles::File& requested = *batch.request.add_files();
  *requested.mutable_entry() = file.entry;
  if (offset < file.layout.end_offset()) add_layout(batch, file, *requested.mutable_layout());
  if (size < file.entry.size()) {
    requested.set_part_offset(offset);
    requested.set_part_size(size);
  }
  batch.completions.push_back(std::move(on_completion));
  batch.loads.push_back(loads_.add_load(batch.server_id, size));
  if (memory) batch.memory.push_back(std::move(memory));
  batch.size_bytes += size;
  return true;
}

void CopyDelegator::add_layout(Batch& batch, const SourceFile& file, pb::Layout& layout) const {
  layout = file.layout;
  for (const pb::Extent& extent : layout.extents()) {
    const auto found = file.segments->find(extent.segment_id());
    if (found != file.segments->end() && batch.segment_ids.insert(found->first).second) {
      *batch.request.add_segments() = found->second;
    }
  }
}

// A draft whose response is lost expires with its lease.
Task<void> CopyDelegator::send_batch(std::shared_ptr<Batch> batch) {
  if (unsent_batch_ == batch) unsent_batch_.reset();
  batch->request.set_dataset_path(dataset_path_);
  batch->request.set_accepts_extents(has_format_2());
  Result<pb::CopyFiles::Response> response = co_await run_until_server_down(
      view_, batch->server_id,
      rpc_client_.call_method<pb::CopyFiles>(batch->server_id, batch->request, clock_.get_deadline(kCopyTimeout)));
  batch->loads.clear();
  batch->memory.clear();
  const Duration write_time(response.is_ok() ? response->write_time_ns() : 0);
  for (int index = 0; index < batch->request.files_size(); ++index) {
    const bool is_copied = response.is_ok() && index < response->outcomes_size() &&
                           (response->outcomes(index).draft_id() != 0 || !response->outcomes(index).extents().empty());
    if (!is_copied) retry_times_[batch->server_id] = clock_.get_deadline(kFailedServerDelay);
    batch->completions[index](is_copied ? response->mutable_outcomes(index) : nullptr, write_time);
  }
}

}  // namespace paldera
