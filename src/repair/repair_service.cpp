#include "repair/repair_service.h"

#include "repair/chunk_listing.h"
#include "repair/lost_files.h"
#include "repair/quarantine_methods.h"
#include "repair/reconciler.h"
#include "repair/repair_coordinator.h"
#include "repair/repair_worker.h"
#include "repair/wrong_cells.h"

namespace paldera {
namespace {

class RepairServiceImpl final : public RepairService {
 public:
  RepairServiceImpl(Dependencies dependencies, ChunkStore& chunk_store, ShardRouter& router,
                    ManagerService& manager_service)
      : worker_(dependencies.runtime, dependencies.server_id, dependencies.view, dependencies.rpc_server,
                dependencies.rpc_client, chunk_store, router,
                [this](ChunkId chunk_id) { reconciler_.add_changed_chunk(chunk_id); }),
        reconciler_({dependencies.runtime, dependencies.server_id, dependencies.incarnation, dependencies.view,
                     chunk_store, router, [this](SegmentId segment_id) { return worker_.is_under_repair(segment_id); },
                     quarantine_}) {
    register_chunk_listing_method(dependencies.rpc_server, chunk_store);
    register_quarantine_methods(dependencies.rpc_server, quarantine_, reconciler_);
    register_lost_files_method(dependencies.runtime.clock, dependencies.view, dependencies.rpc_server, router);
    register_wrong_cell_method(dependencies.server_id, dependencies.view, dependencies.key_ring,
                               dependencies.rpc_server, dependencies.rpc_client, chunk_store, router);
    manager_service.add_manager_task([dependencies, &router](ActiveManager& manager) {
      return RepairCoordinator::run_as_manager(dependencies.runtime.clock, dependencies.view, dependencies.rpc_client,
                                               router, manager);
    });
  }

  bool is_reconciled() const override { return reconciler_.is_reconciled(); }
  void fill_quarantine_usage(pb::ServerLoad& load) const override {
    load.set_quarantined_chunk_count(quarantine_.get_chunk_lengths().size());
    load.set_quarantined_bytes(quarantine_.get_size_bytes());
  }

 private:
  Quarantine quarantine_;
  RepairWorker worker_;
  Reconciler reconciler_;
};

}  // namespace

std::unique_ptr<RepairService> RepairService::create(Dependencies dependencies, ChunkStore& chunk_store,
                                                     ShardRouter& router, ManagerService& manager_service) {
  return std::make_unique<RepairServiceImpl>(dependencies, chunk_store, router, manager_service);
}

}  // namespace paldera
