#pragma once

#include "metadata/state/dataset_reader.h"
#include "metadata/state/file_content.h"
#include "metadata/state/limits.h"
#include "metadata/state/metadata_state_machine.h"
#include "rpc/conversions.h"
#include "support/matchers.h"
#include "support/metadata_mutations.h"
#include "support/server_fixture.h"

namespace paldera::metadata {

inline constexpr std::string_view kDatasetPath = "/b/p/d";
inline const std::string kFilePath = "/b/p/d/f";

struct MapTransaction final : ShardTransaction {
  std::optional<std::string> get_value(std::string_view key) const override {
    const auto found = values.find(key);
    return found == values.end() ? std::nullopt : std::optional(found->second);
  }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    for (auto item = values.lower_bound(begin); item != values.end() && item->first < end; ++item) {
      if (!visitor(item->first, item->second)) return;
    }
  }
  void put_value(std::string_view key, std::string value) override {
    values[std::string(key)] = std::move(value);
    ++write_count;
  }
  void erase_value(std::string_view key) override {
    values.erase(std::string(key));
    ++write_count;
  }

  std::map<std::string, std::string, std::less<>> values;
  std::size_t write_count = 0;
};

class StateMachineTest : public testing::Test {
 protected:
  explicit StateMachineTest(std::uint32_t format_version = kProgramFormatVersion) {
    command_header_.set_format_version(format_version);
    pb::Operation operation;
    operation.mutable_create_dataset()->set_path(std::string(kDatasetPath));
    operation.mutable_create_dataset()->set_parent_sequence(1);
    apply_operation(operation);
    pb::Operation::AssignSegment& assignment = *operation.mutable_assign_segment();
    for (std::uint32_t server_id = 1; server_id <= 6; ++server_id) assignment.add_server_ids(server_id);
    assignment.set_dataset_path(std::string(kDatasetPath));
    assignment.set_client_id(1);
    assignment.set_chunk_size_bytes(kGiB);
    segment_id_ = apply_operation(operation).segment().segment_id();
  }

  pb::OperationOutcome apply_operation(const pb::Operation& operation) {
    // Ends the loops of a test whose operations make no progress.
    CHECK(++operation_count_ < 1'000'000);
    pb::MetadataCommand command = command_header_;
    *command.add_operations() = operation;
    store_.write_count = 0;
    return parse_record<pb::CommandOutcome>(machine_.apply_command(ShardId{0}, command.SerializeAsString(), store_))
        .outcomes(0);
  }
  Status get_operation_status(const pb::Operation& operation) {
    return from_proto(apply_operation(operation).result().status());
  }

  // Repeats a mutation that needs several steps, as the leader does. Checks that a failure changes no file or segment.
  Status apply_mutation(pb::Mutation mutation) {
    mutation.set_dataset_path(std::string(kDatasetPath));
    mutation.set_client_id(1);
    mutation.set_request_serial(++last_serial_);
    pb::Operation operation;
    *operation.mutable_apply_mutation()->mutable_mutation() = std::move(mutation);
    const auto tables_before = copy_tables();
    do {
      outcome_ = apply_operation(operation);
      max_write_count_ = std::max(max_write_count_, store_.write_count);
    } while (outcome_.blocker() == pb::BLOCKER_STEP_LIMIT);
    const Status status = from_proto(outcome_.result().status());
    EXPECT_TRUE(status.is_ok() || copy_tables() == tables_before);
    return status;
  }

  std::map<std::string, std::string, std::less<>> copy_tables() const {
    auto values = store_.values;
    std::erase_if(values, [](const auto& item) {
      const auto table = static_cast<Table>(item.first.front());
      return table == Table::kShard || table == Table::kRequest || table == Table::kExpiry;
    });
    return values;
  }

  std::vector<std::string> list_keys(Table table) const {
    std::vector<std::string> keys;
    scan_prefix(store_, make_key(table), {}, [&](std::string_view key, std::string_view) {
      keys.push_back(make_key(table, key));
      return true;
    });
    return keys;
  }

  void collect_discarded_lists() {
    for (auto keys = list_keys(Table::kDiscardedList); !keys.empty(); keys = list_keys(Table::kDiscardedList)) {
      pb::Operation operation;
      operation.set_collect_list_key(keys.front());
      apply_operation(operation);
      max_write_count_ = std::max(max_write_count_, store_.write_count);
    }
  }

  pb::DatasetRecord read_dataset() const {
    return *read_record<pb::DatasetRecord>(store_, make_key(Table::kDataset, kDatasetPath));
  }
  pb::SegmentRecord read_segment() const {
    return *read_record<pb::SegmentRecord>(store_, make_key(Table::kSegment, segment_id_));
  }
  pb::ShardSummary read_summary() const {
    return read_record<pb::ShardRecord>(store_, make_key(Table::kShard))->summary();
  }

  // Pairs of file offset and chunk offset.
  std::map<std::uint64_t, std::uint64_t> read_extents(std::uint64_t file_id, std::uint64_t offset = 0) const {
    const pb::DatasetRecord dataset = read_dataset();
    const LocatedFile file = require_value(DatasetReader(store_, dataset).find_file(file_id));
    std::map<std::uint64_t, std::uint64_t> offsets;
    scan_file_content(store_, file.creation.inode().content(), offset, [&](const pb::Extent& extent) {
      return offsets.emplace(extent.file_offset(), extent.chunk_offset()).second;
    });
    return offsets;
  }

  pb::Extent make_row(std::uint64_t file_offset, std::uint64_t chunk_offset) const {
    return make_extent(file_offset, segment_id_, chunk_offset);
  }
  Status write_draft(std::uint64_t size, const std::vector<pb::Extent>& extents, std::uint64_t draft_id = 1) {
    return apply_mutation(make_draft_write(kFilePath, draft_id, pb::DRAFT_KIND_UPLOAD, size, extents));
  }
  void seal_test_segment() {
    pb::Operation operation;
    operation.set_seal_segment_id(segment_id_);
    apply_operation(operation);
  }
  Result<std::uint32_t> begin_chunk_repair(std::uint32_t chunk_index, std::uint32_t server_id) {
    pb::Operation operation;
    operation.mutable_begin_repair()->set_segment_id(segment_id_);
    operation.mutable_begin_repair()->set_chunk_index(chunk_index);
    operation.mutable_begin_repair()->set_destination_server_id(server_id);
    RETURN_IF_ERROR(get_operation_status(operation));
    return read_segment().segment().chunks(static_cast<int>(chunk_index)).repair_generation();
  }
  Status commit_chunk_repair(std::uint32_t chunk_index, std::uint32_t generation) {
    pb::Operation operation;
    *operation.mutable_commit_repair()->mutable_chunk_id() =
        to_proto(ChunkId{SegmentId{segment_id_}, chunk_index, generation});
    return get_operation_status(operation);
  }
  bool report_chunk(std::uint32_t chunk_index, std::uint64_t serial, bool is_damaged) {
    pb::Operation operation;
    operation.mutable_report_chunks()->set_server_id(chunk_index + 1);
    operation.mutable_report_chunks()->set_report_serial(serial);
    pb::ReportChunks::Report& report = *operation.mutable_report_chunks()->add_reports();
    *report.mutable_chunk_id() = to_proto(ChunkId{SegmentId{segment_id_}, chunk_index, 0});
    report.set_tier(pb::TIER_CAPACITY);
    report.set_is_damaged(is_damaged);
    return apply_operation(operation).report().highest_report_serial() == serial;
  }

  ClusterView view_{make_test_cluster_map(8)};
  CommandEffects effects_;
  MetadataStateMachine machine_{view_, [this](ShardId, const CommandEffects& effects) { effects_ = effects; }};
  MapTransaction store_;
  pb::MetadataCommand command_header_;
  pb::OperationOutcome outcome_;
  std::uint64_t operation_count_ = 0;
  std::uint64_t last_serial_ = 0;
  std::uint64_t segment_id_ = 0;
  std::size_t max_write_count_ = 0;
};

using Offsets = std::map<std::uint64_t, std::uint64_t>;

}  // namespace paldera::metadata
