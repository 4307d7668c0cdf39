#pragma once

#include <memory>

#include "manager/manager_service.h"

namespace paldera {

// Runs on every server: reconciles its chunks with the segment tables (seals, reports, deletions), rebuilds chunks on
// request, and schedules repairs while the server is the manager.
class RepairService {
 public:
  // Adds its manager task, so it must be called before ManagerService::start_service().
  static std::unique_ptr<RepairService> create(ServerContext context, ChunkStore& chunk_store, ShardRouter& router,
                                               ManagerService& manager_service);
  virtual ~RepairService() = default;

  virtual bool is_reconciled() const = 0;
  virtual void fill_quarantine_usage(pb::ServerLoad& load) const = 0;
};

}  // namespace paldera
