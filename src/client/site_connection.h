#pragma once

#include <memory>
#include <string>

#include "client/client.h"
#include "erasure/erasure_code.h"

namespace paldera {

// Exponential backoff between the attempts of one operation. The first retry is immediate.
Duration get_retry_delay(std::uint32_t failure_count);

// What every part of a client needs to reach its site. It keeps the cluster map current.
class SiteConnection {
 public:
  static Task<Result<std::unique_ptr<SiteConnection>>> connect(Runtime runtime, ClientOptions options);
  SiteConnection(Runtime runtime, ClientOptions options, std::unique_ptr<RpcClient> rpc_client,
                 pb::GetClusterMap::Response site_state);

  Runtime get_runtime() const { return runtime_; }
  Clock& get_clock() const { return runtime_.clock; }
  const ClientOptions& get_options() const { return options_; }
  const ClusterView& get_view() const { return view_; }
  const pb::SiteSettings& get_settings() const { return view_.get_settings(); }
  const ErasureCode& get_code() const { return code_; }
  RpcClient& get_rpc_client() { return *rpc_client_; }
  ShardRouter& get_router() { return *router_; }

  std::uint64_t get_client_id() const { return client_id_; }
  std::uint64_t allocate_request_serial() { return ++last_request_serial_; }
  std::uint32_t get_shard_id(std::string_view dataset_path) const;
  Deadline get_operation_deadline() const { return get_clock().get_deadline(options_.operation_timeout); }
  std::string get_server_name(ServerId server_id) const;

  // Calls the leader of the dataset's shard. `wait_duration` is how long the request asks the leader to wait.
  template <typename Method>
  Task<Result<typename Method::Response>> call_dataset(std::string_view dataset_path, typename Method::Request& request,
                                                       Duration wait_duration = {}) {
    request.set_shard_id(get_shard_id(dataset_path));
    return router_->call_leader<Method>(request, get_operation_deadline() + wait_duration);
  }
  // Tries one server after another while the error is transient.
  Task<Result<Reply<Buffer>>> call_any_server(MethodId method_id, std::string request, BufferList payload = {});
  // Asks one server. After a failure the map stays as it is.
  Task<void> refresh_map();
  void select_next_server() { ++preferred_server_index_; }
  // kReadOnlySite if the site, as last seen, accepts no mutation from this key.
  Status check_writable() const;
  // kFull if the site, as last seen, refuses new files at `path`, or kPermissionDenied if it just closed the proposal.
  Status check_admission(std::string_view path, bool is_staged = false) const;
  // Notified by each refresh of the map that finds a refusal.
  Condition& get_refusal_condition() { return refusal_seen_; }

 private:
  Task<Status> wait_for_stored_map();
  void apply_map(pb::ClusterMap map);
  void update_addresses();
  ServerId get_preferred_server();
  Task<Result<Reply<Buffer>>> call_preferred_server(MethodId method_id, std::string request, CallOptions options);
  // Asks one server after another, without waiting for each, and prefers the first that answers.
  Task<void> select_responsive_server(Deadline deadline);
  Task<void> run_map_refresh();

  Runtime runtime_;
  ClientOptions options_;
  std::unique_ptr<RpcClient> rpc_client_;
  ClusterView view_;
  std::vector<pb::WriteRefusal> refusals_;
  std::uint64_t refusal_digest_;  // The server's, for the last map that it has sent.
  Condition refusal_seen_;
  std::unique_ptr<ShardRouter> router_;
  ErasureCode code_;
  std::uint64_t client_id_;
  std::uint64_t last_request_serial_ = 0;
  std::uint64_t preferred_server_index_;
  // The value of preferred_server_index_ in a slow call that was cancelled. Such a call can outlive this object.
  std::shared_ptr<std::optional<std::uint64_t>> abandoned_index_ = std::make_shared<std::optional<std::uint64_t>>();
  bool has_called_server_ = false;  // A preferred server has answered a call.
  int older_map_count_ = 0;         // Consecutive replies with a lower version than that of view_.
  std::map<ServerId, std::string> addresses_;
  TaskGroup tasks_;
};

}  // namespace paldera
