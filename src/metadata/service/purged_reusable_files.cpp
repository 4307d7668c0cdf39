#include "metadata/service/purged_reusable_files.h"

#include "metadata/state/reusable_files.h"

namespace paldera::metadata {

Task<Result<pb::FindPurgedReusableFiles::Response>> serve_find_purged_reusable_files(
    ShardSession& session, const CallContext&, pb::FindPurgedReusableFiles::Request request) {
  pb::FindPurgedReusableFiles::Response response;
  const std::optional<pb::DatasetRecord> record = session.read_dataset(request.dataset_path());
  if (!record) co_return response;
  for (const std::uint64_t sequence : request.sequences()) {
    const std::optional<pb::EventRecord> creation = find_reusable_file(session.get_state(), *record, sequence);
    if (creation && creation->inode().deletion().is_purged()) response.add_sequences(sequence);
  }
  co_return response;
}

}  // namespace paldera::metadata
