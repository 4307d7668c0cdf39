#include "manager/heartbeat_sender.h"

#include <algorithm>
#include <ranges>

#include "base/format_version.h"
#include "base/log.h"
#include "io/io_loops.h"
#include "manager/device_counters.h"
#include "manager/map_configuration.h"

namespace paldera {
namespace {

constexpr Duration kMaxHeartbeatInterval = 250ms;
// These intervals grow with the site, which bounds the manager's work: at most 4,000 early heartbeats, 200 sets of
// device counters and 200 lists of loads per second.
constexpr Duration kEarlyHeartbeatSpacingPerServer = 250us;
constexpr Duration kDetailIntervalPerServer = 5ms;
// In failure timeouts. A heartbeat that is abandoned still costs a slow manager its work, and the next one must carry
// the server's whole state, so waiting is what lets the manager catch up.
constexpr int kResponseTimeoutFactor = 8;

// Returns true, and remembers the message, if it differs from `sent_bytes`.
bool record_change(const google::protobuf::MessageLite& message, std::string& sent_bytes) {
  // The prefix distinguishes an empty message from none.
  std::string bytes = "=" + message.SerializeAsString();
  return std::exchange(sent_bytes, bytes) != bytes;
}

}  // namespace

HeartbeatSender::HeartbeatSender(Runtime runtime, ServerId server_id, std::uint64_t incarnation, ClusterView& view,
                                 HeartbeatComponents components)
    : runtime_(runtime), server_id_(server_id), incarnation_(incarnation), view_(view), components_(components) {}

Task<void> HeartbeatSender::run_heartbeat_loop(HeartbeatSources sources, CoalescedOperation& heartbeat) {
  Clock& clock = runtime_.clock;
  for (TimePoint next_time = clock.get_time();;) {
    co_await heartbeat.begin_execution(next_time);
    // A server with one hung loop must be marked down, because the connections of that loop get no answers.
    co_await runtime_.io_loops.wait_for_each_loop();
    co_await sources.refresh_sources();
    const TimePoint start_time = clock.get_time();
    if (components_.election.get_manager().term() != 0) {
      const Status status = co_await send_heartbeat(sources);
      if (!status.is_ok()) {
        log_debug("heartbeat failed: {}", status.get_error().message);
        sent_ = {};
      }
    }
    heartbeat.end_execution();
    next_time = start_time + std::min(view_.get_failure_timeout() / 2, kMaxHeartbeatInterval);
    const Duration spacing = kEarlyHeartbeatSpacingPerServer * view_.get_map().servers_size();
    co_await clock.sleep_until(std::min(start_time + spacing, next_time));
  }
}

Task<Status> HeartbeatSender::send_heartbeat(const HeartbeatSources& sources) {
  const std::int64_t term = components_.election.get_manager().term();
  pb::ServerLoad load = components_.chunk_store.get_load();
  sources.complete_load(load);
  const TimePoint start_time = runtime_.clock.get_time();
  const Deadline deadline = start_time + kResponseTimeoutFactor * view_.get_failure_timeout();
  pb::SendHeartbeat::Request request = build_request(sources, load);
  const std::uint64_t map_version = request.map_version();
  const WriterActivities activities = std::exchange(writer_activities_, {});
  for (const auto& [name, activity] : activities) *request.add_writer_activities() = activity;
  auto reply = co_await components_.election.call_manager<pb::SendHeartbeat>(std::move(request), deadline);
  if (!reply.is_ok())
    std::ranges::for_each(std::views::values(activities), std::bind_front(&HeartbeatSender::add_writer_activity, this));
  CO_ASSIGN_OR_RETURN(auto response, std::move(reply));
  if (components_.election.get_manager().term() != term) co_return Status{};
  if (!response.lacks_coordinator()) {
    components_.election.record_manager_response(runtime_.clock.get_time() - start_time);
  }
  if (response.has_proposals() && view_.get_map().version() == map_version)
    view_.replace_refusals(response.proposals());
  if (!response.loads().empty()) sources.observe_loads({response.loads().begin(), response.loads().end()});
  apply_response(std::move(response), load);
  co_return Status{};
}

pb::SendHeartbeat::Request HeartbeatSender::build_request(const HeartbeatSources& sources, const pb::ServerLoad& load) {
  const TimePoint now = runtime_.clock.get_time();
  pb::SendHeartbeat::Request request;
  request.set_term(components_.election.get_manager().term());
  if (sent_.term != request.term()) sent_ = {.term = request.term()};
  const std::uint64_t configuration_serial = components_.map_store.get_configuration_serial();
  if (std::exchange(sent_.configuration_serial, configuration_serial) != configuration_serial) {
    *request.mutable_configuration() = extract_shared_configuration(components_.map_store.get_configured_map());
  }
  request.set_server_id(to_integer(server_id_));
  request.set_incarnation(incarnation_);
  request.set_program_format_version(kProgramFormatVersion);
  request.set_serial(++serial_);
  request.set_is_reconciled(sources.is_reconciled());
  request.set_map_version(view_.get_map().version());
  request.set_refusal_digest(view_.get_refusal_digest());
  request.set_wall_unix_ns(to_unix_nanoseconds(runtime_.clock.get_wall_time()));
  request.set_history_end_unix_ns(components_.history.get_end_unix_ns());
  request.set_key_revision(components_.key_store.get_revision());
  if (now >= sent_.next_loads_time) {
    request.set_load_serial(sent_.load_serial);
    sent_.next_loads_time = now + kDetailIntervalPerServer * view_.get_map().servers_size();
  }
  for (const ServerId server_id : components_.prober.list_unreachable_servers()) {
    request.add_unreachable_server_ids(to_integer(server_id));
  }
  components_.pacer.take_demands(*request.mutable_demands(), now);
  if (record_change(load, sent_.load)) *request.mutable_load() = load;
  add_device_reports(request);
  add_shard_reports(request, sources.get_shard_summaries());
  return request;
}

void HeartbeatSender::add_device_reports(pb::SendHeartbeat::Request& request) {
  for (pb::DeviceInfo& device : components_.chunk_store.get_devices()) {
    *request.mutable_device_list()->add_devices() = std::move(device);
  }
  if (!record_change(request.device_list(), sent_.device_list)) request.clear_device_list();

  const TimePoint now = runtime_.clock.get_time();
  const bool are_counters_due = now >= sent_.next_counters_time || request.has_device_list();
  if (are_counters_due) {
    sent_.next_counters_time = now + kDetailIntervalPerServer * view_.get_map().servers_size();
  }
  for (const DeviceStatistics& statistics : components_.chunk_store.get_device_statistics()) {
    request.set_drained_bytes(request.drained_bytes() + statistics.drain_write_bytes);
    request.set_replication_read_bytes(request.replication_read_bytes() + statistics.replication_read_bytes);
    if (!are_counters_due) continue;
    const pb::DeviceCounters counters = to_proto(statistics);
    if (record_change(counters, sent_.device_counters[statistics.device_id])) *request.add_device_counters() = counters;
  }
}

void HeartbeatSender::add_shard_reports(pb::SendHeartbeat::Request& request, std::vector<pb::ShardSummary> summaries) {
  // A shard that this server no longer leads is forgotten, so that it is sent again if the leadership returns.
  auto previous_summaries = std::exchange(sent_.shard_summaries, {});
  for (pb::ShardSummary& summary : summaries) {
    const ShardId shard_id{summary.shard_id()};
    request.add_led_shard_ids(summary.shard_id());
    std::string& sent_bytes = sent_.shard_summaries[shard_id] = std::move(previous_summaries[shard_id]);
    if (record_change(summary, sent_bytes)) *request.add_shard_summaries() = std::move(summary);
  }
}

void HeartbeatSender::apply_response(pb::SendHeartbeat::Response response, const pb::ServerLoad& load) {
  for (const pb::ServerLoad& server_load : response.loads()) view_.update_load(server_load);
  sent_.load_serial = std::max(sent_.load_serial, response.load_serial());
  if (response.has_map()) components_.map_store.install_update(response);
  components_.key_store.import_changes(response);
  for (pb::HistorySample& sample : *response.mutable_history()) components_.history.add_sample(std::move(sample));
  if (response.has_shares()) {
    components_.pacer.update_shares(std::move(*response.mutable_shares()), load, runtime_.clock.get_time());
  }
}

}  // namespace paldera
