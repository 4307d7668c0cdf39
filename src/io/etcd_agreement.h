#pragma once

#include <functional>
#include <string>
#include <vector>

#include "io/coordinator.h"
#include "io/etcd_client.h"

namespace paldera {

inline constexpr const char* kEtcdTransactionTarget = "/v3/kv/txn";

// The stored entries of each range of a request.
using EtcdAnswer = std::vector<std::vector<CoordinatorEntry>>;

// The entries of `operation`, which is the response to one range of a transaction.
std::vector<CoordinatorEntry> parse_etcd_range(const nlohmann::json& operation);

// etcd's database has no checksums, and a damaged member evaluates comparisons differently from the others. An answer
// therefore counts only once a second member has given it for the same revision, unless there is only one voter.
class EtcdAgreement {
 public:
  explicit EtcdAgreement(EtcdClient& client) : client_(client) {}

  // `handler` receives the client address of a member that two others have contradicted.
  void set_outlier_handler(std::function<void(const std::string&)> handler) { outlier_handler_ = std::move(handler); }

  // A linearizable read. `ranges` is an array of range requests.
  Task<Result<EtcdAnswer>> read_ranges(nlohmann::json ranges, Deadline deadline);
  // Succeeds if `ranges` hold `answer` at the revision of `reply`. Otherwise the error is transient. It asks
  // `initial_count` members at once, of which one suffices.
  Task<Status> confirm_answer(nlohmann::json ranges, const EtcdReply& reply, const EtcdAnswer& answer,
                              std::size_t initial_count, Deadline deadline);

 private:
  EtcdClient& client_;
  std::function<void(const std::string&)> outlier_handler_;
};

}  // namespace paldera
