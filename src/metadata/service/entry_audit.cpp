#include "metadata/service/entry_audit.h"

#include "base/log.h"
#include "base/scheduler.h"
#include "metadata/state/dataset_reader.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kSliceKeyCount = 1024;
constexpr std::size_t kSampledDatasetCount = 16;

// Since format 2, the first event of each leadership names it. Staged files are counted without having entries.
bool needs_audit(const KeyValueReader& state, const pb::DatasetRecord& record) {
  if (record.dataset().last_sequence() == 0 || record.dataset().has_staging()) return false;
  const std::optional<pb::EventRecord> first = DatasetReader(state, record).read_event(1);
  return !first || first->event().leadership_id() == 0;
}

// Passes the values of the dataset's next keys in `table` to `visitor`. Returns true after the last one.
bool scan_slice(const KeyValueReader& state, Table table, std::uint64_t dataset_id, EntryAudit& audit,
                const std::function<void(std::string_view value)>& visitor) {
  const std::string prefix = make_key(table, dataset_id);
  std::size_t key_count = 0;
  scan_prefix(state, prefix, std::exchange(audit.next_key, {}), [&](std::string_view suffix, std::string_view value) {
    if (key_count++ < kSliceKeyCount) {
      visitor(value);
    } else {
      audit.next_key = prefix + std::string(suffix);
    }
    return audit.next_key.empty();
  });
  return audit.next_key.empty();
}

Error make_missing_error(const pb::DatasetRecord& record, std::string_view evidence) {
  return make_error(ErrorCode::kDataLoss,
                    "dataset '{}' has lost entries, so this site can neither list nor change it: {}",
                    record.dataset().path(), evidence);
}

// No counter covers directories and links.
Status audit_event_slice(const KeyValueReader& state, const pb::DatasetRecord& record, EntryAudit& audit) {
  const DatasetReader reader(state, record);
  if (const std::uint64_t sequence = record.dataset().last_sequence(); !reader.read_event(sequence)) {
    return make_missing_error(record, fmt::format("event {} is absent", sequence));
  }
  std::vector<pb::EventRecord> creations;
  audit.has_checked_events = scan_slice(state, Table::kEvent, record.dataset_id(), audit, [&](std::string_view value) {
    auto creation = parse_record<pb::EventRecord>(value);
    const pb::EventType type = creation.event().type();
    if (type != pb::EVENT_TYPE_MAKE_DIRECTORY && type != pb::EVENT_TYPE_SYMLINK) return;
    if (creation.has_inode() && !creation.inode().has_deletion()) creations.push_back(std::move(creation));
  });
  for (const pb::EventRecord& creation : creations) {
    const bool is_link = creation.event().type() == pb::EVENT_TYPE_SYMLINK;
    const std::string sort_key =
        make_sort_key(get_inode_name(creation), is_link ? pb::ENTRY_TYPE_SYMLINK : pb::ENTRY_TYPE_DIRECTORY);
    if (reader.find_version(creation.inode().directory_id(), sort_key, kLatestSequence)) continue;
    return make_missing_error(record, fmt::format("the entry of event {} is absent", creation.event().sequence()));
  }
  return {};
}

// Returns the verdict after the last slice.
std::optional<Status> audit_file_slice(const KeyValueReader& state, const pb::DatasetRecord& record,
                                       EntryAudit& audit) {
  const pb::Dataset& dataset = record.dataset();
  if (audit.next_key.empty()) {
    audit.start_sequence = dataset.last_sequence();
    audit.expected_file_count = dataset.file_count();
    audit.file_count = 0;
  }
  const bool is_last = scan_slice(state, Table::kEntry, record.dataset_id(), audit, [&](std::string_view value) {
    const auto stored = parse_record<pb::EntryRecord>(value);
    if (stored.entry().type() == pb::ENTRY_TYPE_FILE && stored.entry().sequence() <= audit.start_sequence) {
      ++audit.file_count;
    }
  });
  if (!is_last) return std::nullopt;
  if (audit.file_count >= audit.expected_file_count) return Status{};
  // A deletion or a rename may have hidden a file from the scan, which then starts again.
  if (dataset.last_sequence() != audit.start_sequence) return std::nullopt;
  return make_missing_error(record, fmt::format("it has {} of {} files", audit.file_count, audit.expected_file_count));
}

// The counters of the beamlines precede the dataset records in key order, and the events follow them. So a store that
// ended among the records has its counters, and its first datasets lack their events. Other stores are not scanned.
std::set<std::string, std::less<>> list_truncated_beamlines(const KeyValueReader& state) {
  std::map<std::string, std::uint64_t> file_counts;
  std::size_t dataset_count = 0;
  bool lacks_events = false;
  scan_prefix(state, make_key(Table::kDataset), {}, [&](std::string_view path, std::string_view value) {
    const auto record = parse_record<pb::DatasetRecord>(value);
    file_counts[std::string(get_beamline_name(path))] += record.dataset().file_count();
    lacks_events = lacks_events || (needs_audit(state, record) &&
                                    !DatasetReader(state, record).read_event(record.dataset().last_sequence()));
    return ++dataset_count < kSampledDatasetCount || lacks_events;
  });
  std::set<std::string, std::less<>> names;
  if (dataset_count > 0 && !lacks_events) return names;
  scan_prefix(state, make_key(Table::kBeamline), {}, [&](std::string_view, std::string_view value) {
    const auto usage = parse_record<pb::BeamlineUsage>(value);
    if (file_counts[usage.name()] < usage.file_count()) names.insert(usage.name());
    return true;
  });
  return names;
}

Status check_dataset_absence(ShardSession& session, std::string_view dataset_path) {
  if (!session.truncated_beamlines) {
    auto names = list_truncated_beamlines(session.get_state());
    RETURN_IF_ERROR(session.check_active());
    session.truncated_beamlines = std::move(names);
  }
  if (session.truncated_beamlines->empty() || !session.truncated_beamlines->contains(get_beamline_name(dataset_path)))
    return {};
  return make_error(
      ErrorCode::kDataLoss,
      "the shard of dataset '{}' has lost dataset records of its beamline, so this site can neither read nor create it",
      dataset_path);
}

}  // namespace

Task<Status> audit_dataset_entries(ShardSession& session, std::string dataset_path, Deadline deadline) {
  const KeyValueReader& state = session.get_state();
  while (true) {
    const std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
    if (!record) co_return check_dataset_absence(session, dataset_path);
    if (!needs_audit(state, *record)) co_return Status{};
    EntryAudit& audit = session.entry_audits[record->dataset_id()];
    if (audit.verdict) co_return *audit.verdict;
    if (!audit.has_checked_events) {
      if (Status status = audit_event_slice(state, *record, audit); !status.is_ok()) audit.verdict = std::move(status);
    }
    if (audit.has_checked_events && !audit.verdict) audit.verdict = audit_file_slice(state, *record, audit);
    CO_RETURN_IF_ERROR(session.check_active());
    if (audit.verdict && !audit.verdict->is_ok()) log_error("{}", audit.verdict->get_error().message);
    if (audit.verdict) co_return *audit.verdict;
    co_await yield_execution();
    CO_RETURN_IF_ERROR(session.check_active());
    if (session.get_clock().get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "the entries of dataset '{}' are being counted", dataset_path);
    }
  }
}

}  // namespace paldera::metadata
