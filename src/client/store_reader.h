#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/units.h"
#include "client/file_reader.h"
#include "proto/topology.pb.h"

namespace paldera {

// What a client of a replica site does about a name that exists only at the primary.
enum class RedirectPolicy { kFollow, kRefuse };

struct ListRequest {
  // Selects the state of the dataset that `page` shows.
  void select_snapshot(const pb::ListDirectory::Response& page) {
    at_sequence = page.at_sequence();
    at_unix_ns = page.at_unix_ns();
  }

  std::string path;
  std::string start_after;  // A sort key: the name, followed by "/" for a directory.
  std::string name_prefix;
  std::uint32_t limit = 1000;
  std::optional<std::uint64_t> at_sequence;  // From the first page.
  std::int64_t at_unix_ns = 0;               // Of that event. 0: not compared.
  bool computes_directory_safety = false;    // Sets is_remote_safe of directories too, which takes more calls.
};

// The value of ListRequest::start_after that continues a listing after `entry`.
std::string get_sort_key(const pb::Entry& entry);
// A close, a recovered draft or a restored file.
bool is_file_event(const pb::Event& event);
// DATASET_STATE_STAGING for a staging dataset, whose state is open.
pb::DatasetState get_reported_state(const pb::Dataset& dataset);

// Reading from a site, through the native protocol or through a gateway. At a replica site, a name that the site does
// not have fails with kNotReplicated, kPrimaryUnreachable or, only if that is known, kNotFound. It must outlive its
// readers.
class StoreReader {
 public:
  virtual ~StoreReader() = default;

  // A staged file is read as it was at its last close. kConflict if it is open and has never been closed.
  virtual Task<Result<std::unique_ptr<FileReader>>> open_file(std::string path, RedirectPolicy policy) = 0;
  // Works after a rename, and after a deletion until the file is purged.
  virtual Task<Result<std::unique_ptr<FileReader>>> open_file_by_id(std::string dataset_path,
                                                                    std::uint64_t file_id) = 0;

  // By its id, or by its path if it is staged and has the id 0. kConflict if the id no longer belongs to the file that
  // was closed at `creation_unix_ns`.
  Task<Result<std::unique_ptr<FileReader>>> open_listed_file(std::string path, std::uint64_t file_id,
                                                             std::int64_t creation_unix_ns);

  virtual Task<Result<pb::Entry>> look_up_entry(std::string path) = 0;
  virtual Task<Result<pb::ListDirectory::Response>> list_directory(ListRequest request) = 0;
  // Visits everything below the directory `path`, across datasets, depth first in sort key order. Each dataset is seen
  // at one sequence number.
  using EntryVisitor = std::function<Task<Status>(pb::Entry)>;
  // Gets the path of a staged directory that was removed or renamed during the walk. The walk continues after it.
  // With this visitor it also continues after a dataset that fails with kNotReplicated, and returns that error last.
  using OmissionVisitor = std::function<Task<Status>(std::string)>;
  Task<Status> walk_tree(std::string path, EntryVisitor visitor, bool computes_directory_safety = false,
                         OmissionVisitor omission_visitor = {});
  // As walk_tree(), from `request`, whose path is normalized.
  // `snapshot_lister` replaces list_directory() for the first page of each dataset, which selects its sequence number.
  using SnapshotLister = std::function<Task<Result<pb::ListDirectory::Response>>(ListRequest)>;
  Task<Status> walk_directory(ListRequest request, const EntryVisitor& visitor, const OmissionVisitor& omission_visitor,
                              SnapshotLister snapshot_lister = {});
  // For a first page. kConflict if a rollback has removed the event `min_sequence`, which the site has had.
  Task<Result<pb::ListDirectory::Response>> list_with_event(ListRequest request, std::uint64_t min_sequence);
  // Visits the direct entries of the directory `path` in sort key order. Each page shows the directory as it then is.
  Task<Status> visit_directory(std::string path, EntryVisitor visitor);

  // Fills in the shard. A dataset that has an entry in its parent and no record yet is reported as open and empty.
  virtual Task<Result<pb::ReadEvents::Response>> read_events(pb::ReadEvents::Request request) = 0;
  // Visits every event from `from_sequence` on, waiting for new ones (and for the dataset to be created), until the
  // dataset is finished or aborted, which it returns. Outages only delay it. kConflict if the visited events are no
  // longer those of the dataset.
  using EventVisitor = std::function<Task<Status>(pb::Event)>;
  Task<Result<pb::DatasetState>> follow_dataset(std::string dataset_path, std::uint64_t from_sequence,
                                                EventVisitor visitor) {
    return resume_dataset(std::move(dataset_path), {}, from_sequence, std::move(visitor));
  }
  // The same, but also kConflict unless the dataset's history has `expected_event`, which an earlier follower visited.
  virtual Task<Result<pb::DatasetState>> resume_dataset(std::string dataset_path, pb::EventIdentity expected_event,
                                                        std::uint64_t from_sequence, EventVisitor visitor) = 0;
  // Waits for the file, or for everything that is now under the directory.
  virtual Task<Status> wait_until_remote_safe(std::string path, Deadline deadline) = 0;
  // The is_remote_safe of an entry that was just looked up, for a directory too. False if it cannot be known.
  Task<bool> compute_remote_safety(pb::Entry entry);

  // They map paths to datasets.
  virtual const pb::SiteSettings& get_settings() const = 0;
};

}  // namespace paldera
