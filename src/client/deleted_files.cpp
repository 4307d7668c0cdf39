#include "client/deleted_files.h"

#include "base/path.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;

}  // namespace

Task<Status> visit_deleted_files(Client& client, std::string path, DeletedFileVisitor visitor) {
  const pb::SiteSettings settings = client.get_settings();
  const bool contains_datasets = get_path_depth(path) < get_dataset_depth(settings, path);
  for (std::uint32_t shard_id = 0; shard_id < settings.shard_count(); ++shard_id) {
    if (!contains_datasets && ShardId{shard_id} != get_dataset_shard(settings, get_entry_dataset(settings, path)) &&
        ShardId{shard_id} != get_dataset_shard(settings, get_directory_dataset(settings, path))) {
      continue;
    }
    pb::ListDeletedFiles::Request request;
    request.set_shard_id(shard_id);
    request.set_path(path);
    for (bool has_more = true; has_more;) {
      CO_ASSIGN_OR_RETURN(auto page, co_await client.get_router().call_leader<pb::ListDeletedFiles>(
                                         request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
      for (pb::DeletedFile& file : *page.mutable_files()) CO_RETURN_IF_ERROR(co_await visitor(std::move(file)));
      has_more = page.has_cursor();
      *request.mutable_cursor() = page.cursor();
    }
  }
  co_return Status{};
}

}  // namespace paldera
