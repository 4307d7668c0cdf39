#include "io/etcd_client.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <list>

#include "base/log.h"

namespace paldera {
namespace {

constexpr unsigned kHttpOk = 200;
// gRPC status codes.
constexpr std::int64_t kGrpcInvalidArgument = 3;
constexpr std::int64_t kGrpcOutOfRange = 11;
constexpr Duration kProbeTimeout = 10s;
constexpr Duration kAttemptTimeout = 3s;
constexpr std::size_t kMaxAttemptsPerMember = 4;
// The initial members have the first addresses. If every server kept probing all others, a site of 500 without a
// quorum would attempt a million connections a second.
constexpr std::size_t kMaxRepeatedProbeCount = 24;
// In suspicion delays.
constexpr int kReconnectDelay = 2;
constexpr int kMaxSuspicionDelay = 30;
constexpr int kNormalSearchDuration = 10;

bool contains_address(const std::vector<std::string>& addresses, const std::string& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

Error convert_gateway_error(const nlohmann::json& body, unsigned status_code) {
  const std::int64_t grpc_code = get_json_integer(body, "code");
  ErrorCode code = ErrorCode::kUnavailable;
  if (grpc_code == kGrpcInvalidArgument) code = ErrorCode::kInvalidArgument;
  if (grpc_code == kGrpcOutOfRange) code = ErrorCode::kExpired;
  return make_error(code, "HTTP status {}: {}", status_code, get_json_string(body, "error"));
}

}  // namespace

struct EtcdClient::ClusterCall {
  std::string target;
  std::string body;
  std::list<bool> sent_flags;  // One for each attempt.
  std::set<std::string> pending_addresses;
  std::optional<Result<EtcdReply>> outcome;
  std::string outcome_address;
  Condition attempt_finished;
};

EtcdClient::EtcdClient(Runtime runtime, EtcdClientOptions options, std::unique_ptr<EtcdConnectionPool> pool)
    : runtime_(runtime), options_(std::move(options)), pool_(std::move(pool)), current_address_(options_.addresses[0]) {
  tasks_.spawn_task(search_members());
}

Result<std::unique_ptr<EtcdClient>> EtcdClient::create(EventLoop& loop, EtcdClientOptions options) {
  CHECK(!options.addresses.empty());
  ASSIGN_OR_RETURN(auto pool, EtcdConnectionPool::create(loop, options.tls));
  return std::unique_ptr<EtcdClient>(new EtcdClient(loop.get_runtime(), std::move(options), std::move(pool)));
}

void EtcdClient::add_address(const std::string& address) {
  if (!contains_address(options_.addresses, address)) options_.addresses.insert(options_.addresses.begin(), address);
}

void EtcdClient::set_member_addresses(std::vector<std::string> addresses) {
  // Spreads the clients, which all start at the first address.
  if (member_addresses_.empty() && !addresses.empty()) {
    current_address_ = addresses[runtime_.random.generate_below(addresses.size())];
  }
  member_addresses_ = std::move(addresses);
}

// The members in random order, then the servers that are not known to host one.
std::vector<std::string> EtcdClient::order_addresses() {
  std::vector<std::string> ordered = member_addresses_;
  runtime_.random.shuffle_elements(ordered);
  for (const std::string& address : options_.addresses) {
    if (!contains_address(member_addresses_, address)) ordered.push_back(address);
  }
  return ordered;
}

// Suspicion multiplies the requests. At a fixed delay, hundreds of servers keep an overloaded etcd from recovering, so
// the delay follows the latency of the last reply and the age of a search that an election does not explain.
Duration EtcdClient::get_suspicion_delay() const {
  const Duration base = options_.suspicion_delay;
  const Duration search_age = is_searching_ ? runtime_.clock.get_time() - search_start_time_ : Duration{};
  return std::clamp(std::max(3 * last_latency_, (search_age - kNormalSearchDuration * base) / 4), base,
                    kMaxSuspicionDelay * base);
}

TimePoint EtcdClient::get_reply_time(const std::string& address) const {
  const auto found = reply_times_.find(address);
  return found == reply_times_.end() ? TimePoint::min() : found->second;
}

// Adds one member after another to the search. It begins with two that have open connections: the current one, and the
// other one that replied last.
Task<void> EtcdClient::search_members() {
  Clock& clock = runtime_.clock;
  while (true) {
    while (!is_searching_) co_await search_changed_.wait();
    std::vector<std::string> addresses = order_addresses();
    const auto latest = std::ranges::max_element(addresses, {}, std::bind_front(&EtcdClient::get_reply_time, this));
    const bool has_second_member = reply_times_.contains(*latest);
    std::rotate(addresses.begin(), latest, std::next(latest));
    addresses.insert(addresses.begin(), current_address_);
    const std::uint64_t search_serial = search_serial_;
    for (std::size_t index = 0; index < addresses.size() && is_searching_ && search_serial_ == search_serial; ++index) {
      if (!probed_addresses_.insert(addresses[index]).second) continue;
      const bool is_repeated = index < kMaxRepeatedProbeCount;
      tasks_.spawn_task(probe_member(addresses[index], is_repeated));
      if (index == 0 && has_second_member) continue;
      const Deadline next_time = clock.get_deadline(get_suspicion_delay() / 2);
      co_await clock.wait_for_notification(search_changed_, next_time);
      if (!is_repeated) co_await clock.sleep_until(next_time);
    }
    if (is_searching_ && search_serial_ == search_serial) co_await clock.sleep_for(get_suspicion_delay());
  }
}

// A probe outlives its search, which keeps its connection open.
Task<void> EtcdClient::probe_member(std::string address, bool is_repeated) {
  Clock& clock = runtime_.clock;
  while (is_searching_) {
    bool was_sent = false;
    const Result<nlohmann::json> reply =
        co_await run_with_deadline(clock, clock.get_deadline(kProbeTimeout),
                                   send_request(address, kEtcdRangeTarget, make_etcd_probe_request().dump(), was_sent));
    search_changed_.notify_all();
    if (reply.is_ok()) {
      if (std::exchange(is_searching_, false)) current_address_ = address;
      // etcd never answers a proposal that it forwarded to the previous leader.
      const std::int64_t term = get_json_integer(get_json_field(*reply, "header"), "raft_term");
      if (std::exchange(raft_term_, term) < term) {
        log_debug("etcd at {} is in term {}", address, term);
        attempts_.cancel_tasks();
      }
      may_send_.notify_all();
      break;
    }
    if (!is_repeated && !was_sent) break;
    co_await clock.sleep_for(was_sent ? get_suspicion_delay() / 4 : get_suspicion_delay() * kReconnectDelay);
  }
  probed_addresses_.erase(address);
}

void EtcdClient::start_search() {
  if (std::exchange(is_searching_, true)) return;
  ++search_serial_;
  reply_times_.erase(current_address_);
  search_start_time_ = runtime_.clock.get_time();
  search_changed_.notify_all();
}

Task<void> EtcdClient::wait_for_search_end() {
  while (is_searching_) co_await may_send_.wait();
}

Task<Result<EtcdReply>> EtcdClient::call_cluster(std::string target, nlohmann::json request, Deadline deadline) {
  const auto call = std::make_shared<ClusterCall>();
  call->target = std::move(target);
  call->body = request.dump();
  TaskGroup sender;
  sender.spawn_task(send_attempts(call));
  while (!call->outcome && co_await runtime_.clock.wait_for_notification(call->attempt_finished, deadline)) {
  }
  if (!call->outcome) co_return make_error(ErrorCode::kTimeout, "etcd has no reachable quorum: {}", last_error_);
  if (call->outcome->is_ok()) (*call->outcome)->was_sent_twice = std::ranges::count(call->sent_flags, true) > 1;
  co_return std::move(*call->outcome);
}

Task<void> EtcdClient::send_attempts(std::shared_ptr<ClusterCall> call) {
  Clock& clock = runtime_.clock;
  for (TimePoint next_send_time; !call->outcome;) {
    if (is_searching_) {
      co_await may_send_.wait();
      continue;
    }
    const Deadline suspicion_time = clock.get_deadline(get_suspicion_delay());
    if (!call->pending_addresses.contains(current_address_)) {
      if (clock.get_time() < next_send_time) {
        co_await clock.sleep_until(next_send_time);
        continue;
      }
      if (attempt_counts_[current_address_] >= kMaxAttemptsPerMember) {
        if (!co_await clock.wait_for_notification(may_send_, suspicion_time)) start_search();
        continue;
      }
      // Paces a request that keeps failing although probes succeed.
      if (!call->sent_flags.empty()) next_send_time = suspicion_time;
      start_attempt(call, current_address_);
    }
    co_await clock.wait_for_notification(call->attempt_finished, suspicion_time);
    if (!call->outcome) start_search();
  }
}

// Adds one voter after another. Those that replied last are first: they have open connections.
Task<EtcdMemberReply> EtcdClient::call_other_member(std::string target, nlohmann::json request,
                                                    std::set<std::string> excluded_addresses, std::size_t initial_count,
                                                    Deadline deadline) {
  Clock& clock = runtime_.clock;
  const auto call = std::make_shared<ClusterCall>();
  call->target = std::move(target);
  call->body = request.dump();
  const auto is_waiting = [&] { return !call->outcome && clock.get_time() < deadline; };
  while (is_waiting()) {
    const Deadline next_round_time = std::min(deadline, clock.get_deadline(get_suspicion_delay()));
    std::vector<std::string> addresses = member_addresses_.empty() ? options_.addresses : member_addresses_;
    runtime_.random.shuffle_elements(addresses);
    std::ranges::sort(addresses, std::greater{}, std::bind_front(&EtcdClient::get_reply_time, this));
    for (const std::string& address : addresses) {
      if (excluded_addresses.contains(address) || call->pending_addresses.contains(address)) continue;
      const Deadline suspicion_time = std::min(deadline, clock.get_deadline(get_suspicion_delay()));
      const auto is_busy = [&] { return attempt_counts_[address] >= kMaxAttemptsPerMember; };
      while (is_waiting() && is_busy() && co_await clock.wait_for_notification(may_send_, suspicion_time)) {
      }
      if (!is_waiting() || is_busy()) continue;
      start_attempt(call, address);
      if (call->pending_addresses.size() < initial_count) continue;
      co_await clock.wait_for_notification(call->attempt_finished, suspicion_time);
    }
    while (is_waiting() && co_await clock.wait_for_notification(call->attempt_finished, next_round_time)) {
    }
  }
  if (!call->outcome) co_return EtcdMemberReply{Error{ErrorCode::kTimeout, last_error_}};
  if (!call->outcome->is_ok()) co_return EtcdMemberReply{call->outcome->get_error(), call->outcome_address};
  co_return EtcdMemberReply{Result<nlohmann::json>(std::move((*call->outcome)->body)), call->outcome_address};
}

void EtcdClient::replace_member(const std::string& address, const std::string& replacement_address) {
  if (current_address_ == address) current_address_ = replacement_address;
}

void EtcdClient::start_attempt(const std::shared_ptr<ClusterCall>& call, const std::string& address) {
  ++attempt_counts_[address];
  call->pending_addresses.insert(address);
  // Released with the task, even if that is cancelled before it starts.
  const std::shared_ptr<void> registration(nullptr, [this, call, address](void*) {
    --attempt_counts_[address];
    call->pending_addresses.erase(address);
    may_send_.notify_all();
  });
  attempts_.spawn_task([this, call, registration, address] { return run_attempt(*call, address); });
}

Task<void> EtcdClient::run_attempt(ClusterCall& call, std::string address) {
  bool& was_sent = call.sent_flags.emplace_back(false);
  Result<nlohmann::json> reply =
      co_await run_with_deadline(runtime_.clock, runtime_.clock.get_deadline(kAttemptTimeout),
                                 send_request(address, call.target, call.body, was_sent));
  if (reply.is_ok()) {
    reply_times_[address] = runtime_.clock.get_time();
  } else {
    reply_times_.erase(address);
  }
  if (call.outcome) co_return;
  call.outcome_address = address;
  if (reply.is_ok()) {
    call.outcome = EtcdReply{.body = *std::move(reply), .address = std::move(address)};
  } else if (is_transient(reply.get_error().code)) {
    last_error_ = reply.get_error().message;
    // The caller's deadline may have passed before the suspicion delay, which only a reply can lower.
    if (address == current_address_) start_search();
  } else {
    call.outcome = reply.get_error();
  }
  call.attempt_finished.notify_all();
}

Task<Result<nlohmann::json>> EtcdClient::call_member(std::string address, std::string target, nlohmann::json request,
                                                     Deadline deadline) {
  bool was_sent = false;
  co_return co_await run_with_deadline(runtime_.clock, deadline,
                                       send_request(std::move(address), std::move(target), request.dump(), was_sent));
}

Task<Result<nlohmann::json>> EtcdClient::send_request(std::string address, std::string target, std::string body,
                                                      bool& was_sent) {
  const TimePoint start_time = runtime_.clock.get_time();
  const Result<HttpReply> reply = co_await pool_->post_request(address, target, std::move(body), was_sent);
  const auto describe_error = [&](Error error) {
    return add_context(std::move(error), fmt::format("{} at {}", target, address));
  };
  if (!reply.is_ok()) co_return describe_error(reply.get_error());
  nlohmann::json parsed = nlohmann::json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
  if (reply->status_code != kHttpOk || !parsed.is_object()) {
    co_return describe_error(convert_gateway_error(parsed, reply->status_code));
  }
  if (const std::uint64_t cluster_id = get_etcd_cluster_id(parsed);
      cluster_id != 0 && cluster_id_ != 0 && cluster_id != cluster_id_) {
    last_error_ = fmt::format(
        "etcd at {} has site_id={:016x}, but this server's devices or state directory belong to site_id={:016x}",
        address, cluster_id, cluster_id_);
    co_return Error{ErrorCode::kUnavailable, last_error_};
  }
  last_latency_ = runtime_.clock.get_time() - start_time;
  co_return Result<nlohmann::json>(std::move(parsed));
}

std::uint64_t get_etcd_cluster_id(const nlohmann::json& reply) {
  return std::strtoull(get_json_string(get_json_field(reply, "header"), "cluster_id").c_str(), nullptr, 10);
}

const nlohmann::json& get_json_field(const nlohmann::json& object, const char* field) {
  static const nlohmann::json kNull;
  const auto found = object.find(field);
  return found == object.end() ? kNull : *found;
}

std::string get_json_string(const nlohmann::json& object, const char* field) {
  const nlohmann::json& value = get_json_field(object, field);
  return value.is_string() ? value.get<std::string>() : std::string();
}

std::int64_t get_json_integer(const nlohmann::json& object, const char* field) {
  const nlohmann::json& value = get_json_field(object, field);
  if (value.is_number_integer()) return value.get<std::int64_t>();
  return std::strtoll(get_json_string(object, field).c_str(), nullptr, 10);
}

bool get_json_flag(const nlohmann::json& object, const char* field) { return get_json_field(object, field) == true; }

}  // namespace paldera
