#include "metadata/state/file_content.h"

#include <algorithm>
#include <set>

#include "metadata/state/limits.h"

namespace paldera::metadata {
namespace {

std::uint64_t get_chunk_end(const pb::Extent& extent) { return extent.chunk_offset() + extent.cell_size(); }

std::string make_reference_key(std::uint64_t list_id, std::uint64_t file_id, const pb::Extent& extent) {
  return make_key(Table::kSegmentExtent, extent.segment_id(), list_id, file_id, get_extent_end(extent));
}

void add_reference(ShardUpdate& update, std::uint64_t list_id, std::uint64_t file_id, const pb::Extent& extent) {
  add_segment_use(update, extent.segment_id(), extent.cell_size(), get_chunk_end(extent));
  update.put_marker(make_reference_key(list_id, file_id, extent));
}

void remove_reference(ShardUpdate& update, std::uint64_t list_id, std::uint64_t file_id, const pb::Extent& extent) {
  remove_segment_use(update, extent.segment_id(), extent.cell_size());
  update.erase_key(make_reference_key(list_id, file_id, extent));
}

pb::Extent* find_inline_extent(pb::EventRecord& creation, std::uint64_t end_offset) {
  for (pb::Extent& extent : *creation.mutable_inode()->mutable_content()->mutable_inline_extents()) {
    if (get_extent_end(extent) == end_offset) return &extent;
  }
  return nullptr;
}

bool is_assigned_to_client(const pb::SegmentRecord& record, const pb::Extent& extent, std::uint64_t client_id) {
  // A segment that was assigned before format 3 knows only a writer that has not released it.
  if (record.assigned_client_id() == 0) return record.writer_client_id() == client_id;
  return record.assigned_client_id() == client_id && extent.chunk_offset() >= record.assigned_offset();
}

// A repair or move verifies only the rows that were committed before it began.
bool has_begun_repair(const pb::Segment& segment) {
  return std::ranges::any_of(segment.chunks(), [](const pb::ChunkLocation& chunk) {
    return chunk.generation() > 0 || chunk.repair_generation() > 0;
  });
}

Error make_extent_error(const pb::Extent& extent, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "the extent with file_offset={} length={} {}", extent.file_offset(),
                    extent.length(), problem);
}

}  // namespace

// In both functions the segment is missing only if the local store has failed.
void add_segment_use(ShardUpdate& update, std::uint64_t segment_id, std::uint64_t length, std::uint64_t end_offset) {
  pb::SegmentRecord* record = update.find_segment(segment_id);
  if (record == nullptr) return;
  record->set_extent_count(record->extent_count() + 1);
  record->set_live_length(record->live_length() + length);
  record->mutable_segment()->set_length(std::max(record->segment().length(), end_offset));
}

void remove_segment_use(ShardUpdate& update, std::uint64_t segment_id, std::uint64_t length) {
  pb::SegmentRecord* record = update.find_segment(segment_id);
  if (record == nullptr) return;
  record->set_extent_count(record->extent_count() - 1);
  record->set_live_length(record->live_length() - length);
}

void scan_extent_list(const KeyValueReader& store, std::uint64_t list_id, std::uint64_t offset,
                      const ExtentVisitor& visitor) {
  scan_prefix(store, make_key(Table::kExtent, list_id), make_key(Table::kExtent, list_id, offset + 1),
              [&](std::string_view, std::string_view value) { return visitor(parse_record<pb::Extent>(value)); });
}

void scan_file_content(const KeyValueReader& store, const pb::FileContent& content, std::uint64_t offset,
                       const ExtentVisitor& visitor) {
  for (const pb::Extent& extent : content.inline_extents()) {
    if (get_extent_end(extent) > offset && !visitor(extent)) return;
  }
  std::uint64_t part_offset = 0;
  bool continues = true;
  for (const pb::FileContent::Part& part : content.parts()) {
    if (part_offset + part.size() > offset) {
      scan_extent_list(store, part.list_id(), offset - std::min(offset, part_offset), [&](pb::Extent extent) {
        extent.set_file_offset(part_offset + extent.file_offset());
        continues = visitor(std::move(extent));
        return continues;
      });
    }
    if (!continues) return;
    part_offset += part.size();
  }
}

pb::FileContent get_draft_content(const pb::DraftRecord& draft) {
  pb::FileContent content;
  pb::FileContent::Part& part = *content.add_parts();
  part.set_list_id(draft.list_id());
  part.set_size(draft.size());
  part.set_hole_bytes(draft.hole_bytes());
  return content;
}

std::uint64_t count_stored_bytes(const pb::FileContent& content) {
  std::uint64_t stored_bytes = 0;
  for (const pb::Extent& extent : content.inline_extents()) stored_bytes += extent.length();
  for (const pb::FileContent::Part& part : content.parts()) {
    stored_bytes += part.size() - std::min(part.size(), part.hole_bytes());
  }
  return stored_bytes;
}

// A change can fill or truncate holes that were never counted.
std::uint64_t update_hole_bytes(std::uint64_t hole_bytes, std::int64_t size_change, std::int64_t extent_change) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(hole_bytes) + size_change - extent_change, 0);
}

std::int64_t sum_extent_lengths(const std::map<std::uint64_t, pb::Extent>& extents) {
  std::int64_t length = 0;
  for (const auto& [offset, extent] : extents) length += extent.length();
  return length;
}

bool is_sealed_for_extent(const pb::Segment& segment, const pb::Extent& extent, std::uint32_t format_version) {
  return (segment.is_sealed() && get_chunk_end(extent) > segment.length()) ||
         (format_version >= 4 && has_begun_repair(segment));
}

Status check_extent_segments(ShardUpdate& update, std::string_view dataset_path, const ExtentList& extents,
                             pb::MutationResult& result, std::optional<std::uint64_t> client_id) {
  std::set<std::uint64_t> sealed_segment_ids;
  for (const pb::Extent& extent : extents) {
    if (extent.length() == 0) continue;
    const pb::SegmentRecord* record = update.find_segment(extent.segment_id());
    if (record == nullptr) {  // It was sealed without extents and then removed.
      sealed_segment_ids.insert(extent.segment_id());
    } else if (record->dataset_path() != dataset_path || record->key_id() != update.get_key_id()) {
      return make_extent_error(extent, "lies in a segment of another dataset or access key");
    } else if (get_chunk_end(extent) > record->chunk_size_bytes()) {
      return make_extent_error(extent, fmt::format("ends past the chunk size {}", record->chunk_size_bytes()));
    } else if (is_sealed_for_extent(record->segment(), extent, update.get_format_version()) ||
               (client_id && !is_assigned_to_client(*record, extent, *client_id))) {
      sealed_segment_ids.insert(extent.segment_id());
    }
  }
  if (sealed_segment_ids.empty()) return {};
  result.mutable_sealed_segment_ids()->Assign(sealed_segment_ids.begin(), sealed_segment_ids.end());
  return make_error(ErrorCode::kSealed, "an extent lies past the sealed length of segment {}{}",
                    SegmentId{*sealed_segment_ids.begin()},
                    update.get_format_version() >= 4 ? ", or its repair has begun" : "");
}

Result<ExtentRemovals> plan_extent_removals(const KeyValueReader& store, const pb::DraftRecord& draft,
                                            const pb::WriteFile& write) {
  ExtentRemovals removals;
  Status status;
  const auto is_replaced = [&](const pb::Extent& stored) {
    return std::ranges::binary_search(write.extents(), stored.file_offset(), {}, &pb::Extent::file_offset);
  };
  for (const pb::Extent& change : write.extents()) {
    if (change.file_offset() >= draft.extent_end()) break;
    scan_extent_list(store, draft.list_id(), change.file_offset(), [&](pb::Extent stored) {
      if (stored.file_offset() == change.file_offset()) {
        removals.replaced.emplace(change.file_offset(), std::move(stored));
        return true;
      }
      if (change.length() == 0 || stored.file_offset() >= get_extent_end(change)) return false;
      if (!is_replaced(stored)) status = make_extent_error(change, "overlaps a stored extent");
      return status.is_ok();
    });
    RETURN_IF_ERROR(status);
  }
  if (write.size() >= draft.extent_end()) return removals;
  scan_extent_list(store, draft.list_id(), write.size(), [&](pb::Extent stored) {
    const std::uint64_t file_offset = stored.file_offset();
    if (file_offset >= write.size()) {
      removals.is_complete = removals.truncated.size() < kMaxStepItemCount;
      if (removals.is_complete) removals.truncated.emplace(file_offset, std::move(stored));
    } else if (!is_replaced(stored)) {
      status = make_extent_error(stored, fmt::format("crosses the size {}", write.size()));
    }
    return status.is_ok() && removals.is_complete;
  });
  RETURN_IF_ERROR(status);
  return removals;
}

void add_list_extent(ShardUpdate& update, std::uint64_t list_id, const pb::Extent& extent) {
  update.put_record(make_key(Table::kExtent, list_id, get_extent_end(extent)), extent);
  add_reference(update, list_id, 0, extent);
}

void remove_list_extent(ShardUpdate& update, std::uint64_t list_id, const pb::Extent& extent) {
  update.erase_key(make_key(Table::kExtent, list_id, get_extent_end(extent)));
  remove_reference(update, list_id, 0, extent);
}

pb::FileContent copy_extents_to_list(ShardUpdate& update, const ExtentList& extents, std::uint64_t size) {
  pb::FileContent content;
  pb::FileContent::Part& part = *content.add_parts();
  part.set_list_id(update.allocate_serial());
  part.set_size(size);
  part.set_hole_bytes(size);
  for (const pb::Extent& extent : extents) {
    add_list_extent(update, part.list_id(), extent);
    part.set_hole_bytes(update_hole_bytes(part.hole_bytes(), 0, extent.length()));
  }
  return content;
}

std::optional<pb::Extent> find_extent(const KeyValueReader& store, std::uint64_t dataset_id,
                                      const pb::ExtentReference& reference) {
  std::optional<pb::Extent> extent;
  if (reference.list_id() != 0) {
    extent = read_record<pb::Extent>(store, make_key(Table::kExtent, reference.list_id(), reference.end_offset()));
  } else if (auto creation =
                 read_record<pb::EventRecord>(store, make_key(Table::kEvent, dataset_id, reference.file_id()))) {
    if (pb::Extent* found = find_inline_extent(*creation, reference.end_offset())) extent = std::move(*found);
  }
  return extent && extent->segment_id() == reference.segment_id() ? extent : std::nullopt;
}

void replace_extent(ShardUpdate& update, std::uint64_t dataset_id, const pb::ExtentReference& reference,
                    const pb::Extent& extent) {
  const std::optional<pb::Extent> old_extent = find_extent(update.get_store(), dataset_id, reference);
  if (!old_extent) return;
  if (reference.list_id() != 0) {
    remove_list_extent(update, reference.list_id(), *old_extent);
    return add_list_extent(update, reference.list_id(), extent);
  }
  const std::string key = make_key(Table::kEvent, dataset_id, reference.file_id());
  pb::EventRecord creation = read_record<pb::EventRecord>(update.get_store(), key).value_or(pb::EventRecord{});
  pb::Extent* stored = find_inline_extent(creation, reference.end_offset());
  if (stored == nullptr) return;
  remove_reference(update, 0, reference.file_id(), *old_extent);
  add_reference(update, 0, reference.file_id(), extent);
  *stored = extent;
  update.put_record(key, creation);
}

void discard_extent_list(ShardUpdate& update, std::uint64_t list_id) {
  pb::DiscardedList list;
  list.set_list_id(list_id);
  update.put_record(make_key(Table::kDiscardedList, update.allocate_serial()), list);
}

void collect_extent_list(ShardUpdate& update, std::string_view key) {
  std::optional<pb::DiscardedList> list = read_record<pb::DiscardedList>(update.get_store(), key);
  if (!list) return;
  std::vector<pb::Extent> extents;
  scan_extent_list(update.get_store(), list->list_id(), list->collected_offset(), [&](pb::Extent extent) {
    extents.push_back(std::move(extent));
    return extents.size() < kMaxStepItemCount;
  });
  for (const pb::Extent& extent : extents) remove_list_extent(update, list->list_id(), extent);
  if (extents.size() < kMaxStepItemCount) return update.erase_key(key);
  list->set_collected_offset(get_extent_end(extents.back()));
  update.put_record(key, *list);
}

void attach_file_content(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id) {
  for (const pb::Extent& extent : content.inline_extents()) add_reference(update, 0, file_id, extent);
  for (const pb::FileContent::Part& part : content.parts()) {
    pb::FileReference owners = read_list_owners(update.get_store(), part.list_id());
    if (owners.file_id() == file_id || std::ranges::count(owners.linked_file_ids(), file_id) > 0) continue;
    if (owners.file_id() == 0) {
      owners.set_file_id(file_id);
    } else {
      owners.add_linked_file_ids(file_id);
    }
    store_list_owners(update, part.list_id(), owners);
  }
}

void share_extent_lists(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id) {
  for (const pb::FileContent::Part& part : content.parts()) {
    pb::FileReference owners = read_list_owners(update.get_store(), part.list_id());
    owners.add_shared_file_ids(file_id);
    store_list_owners(update, part.list_id(), owners);
  }
}

void release_inline_extents(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id) {
  for (const pb::Extent& extent : content.inline_extents()) remove_reference(update, 0, file_id, extent);
}

void restore_shared_references(ShardUpdate& update, const pb::FileContent& released_content, std::uint64_t file_id) {
  for (const pb::Extent& extent : released_content.inline_extents()) {
    const pb::SegmentRecord* segment = update.find_segment(extent.segment_id());
    const pb::DatasetRecord* dataset = segment == nullptr ? nullptr : update.find_dataset(segment->dataset_path());
    pb::ExtentReference reference;
    reference.set_segment_id(extent.segment_id());
    reference.set_file_id(file_id);
    reference.set_end_offset(get_extent_end(extent));
    if (dataset != nullptr && find_extent(update.get_store(), dataset->dataset_id(), reference)) {
      update.put_marker(make_reference_key(0, file_id, extent));
    }
  }
}

void release_file_content(ShardUpdate& update, const pb::FileContent& content, std::uint64_t file_id) {
  release_inline_extents(update, content, file_id);
  for (const pb::FileContent::Part& part : content.parts()) {
    pb::FileReference owners = read_list_owners(update.get_store(), part.list_id());
    auto& shared_ids = *owners.mutable_shared_file_ids();
    auto& linked_ids = *owners.mutable_linked_file_ids();
    if (const auto shared = std::ranges::find(shared_ids, file_id); shared != shared_ids.end()) {
      shared_ids.erase(shared);
    } else {
      linked_ids.erase(std::remove(linked_ids.begin(), linked_ids.end(), file_id), linked_ids.end());
      if (owners.file_id() == file_id) owners.clear_file_id();
    }
    store_list_owners(update, part.list_id(), owners);
  }
}

pb::FileReference read_list_owners(const KeyValueReader& store, std::uint64_t list_id) {
  return read_record<pb::FileReference>(store, make_key(Table::kListOwner, list_id)).value_or(pb::FileReference{});
}

void store_list_owners(ShardUpdate& update, std::uint64_t list_id, const pb::FileReference& owners) {
  const std::string key = make_key(Table::kListOwner, list_id);
  if (owners.ByteSizeLong() > 0) return update.put_record(key, owners);
  update.erase_key(key);
  discard_extent_list(update, list_id);
}

}  // namespace paldera::metadata
