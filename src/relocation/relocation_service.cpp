#include "relocation/relocation_service.h"

#include "relocation/file_confirmation.h"

namespace paldera {
namespace {

// Its reads get only the disk time that no other class uses.
ClientOptions make_client_options() {
  return {.memory_budget_bytes = 128 * kMiB, .io_class = pb::IO_CLASS_SCRUB, .is_relocation = true};
}

}  // namespace

RelocationService::RelocationService(Dependencies dependencies, MetadataService& metadata_service)
    : clients_(dependencies.runtime, dependencies.server_id, dependencies.view, dependencies.key_ring,
               make_client_options()),
      compactor_(dependencies.runtime.clock, dependencies.view, metadata_service, clients_) {
  register_file_confirmation_method(dependencies.runtime.clock, dependencies.view, dependencies.rpc_server,
                                    dependencies.rpc_client, clients_);
  tasks_.spawn_task(compactor_.run_compaction());
  tasks_.spawn_task(compactor_.run_merges());
}

}  // namespace paldera
