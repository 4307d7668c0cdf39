#include "io/coordinator.h"

namespace paldera {

Task<Result<std::vector<CoordinatorEntry>>> Coordinator::list_changed_entries(std::string prefix,
                                                                              std::int64_t known_revision,
                                                                              Deadline deadline) {
  CO_ASSIGN_OR_RETURN(std::vector<CoordinatorEntry> entries, co_await list_entries(std::move(prefix), deadline));
  std::erase_if(entries, [&](const CoordinatorEntry& entry) { return entry.revision <= known_revision; });
  co_return entries;
}

Task<Status> overwrite_entry(Coordinator& coordinator, std::string key, std::string value, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, co_await coordinator.get_entry(key, deadline));
  co_return to_status(co_await coordinator.compare_and_swap(key, entry.revision, std::move(value), deadline));
}

}  // namespace paldera
