// A libFuzzer target for the parsers of a device: superblock, journal, flash frames and disk pages. A chunk store
// opens damaged devices, and must not crash or hang. If no checksum was recomputed, a read must also return the written
// bytes or an error.
#include <google/protobuf/stubs/logging.h>

#include "base/log.h"
#include "chunkstore/device_format.h"
#include "chunkstore/device_journal.h"
#include "fuzz/message_generator.h"
#include "support/chunk_store_harness.h"

namespace paldera {
namespace {

constexpr std::array<std::size_t, 4> kChunkSizes{70'000, 1, 5000, 40'000};
constexpr std::size_t kSealedChunkCount = 2;

class DeviceFuzzer {
 public:
  explicit DeviceFuzzer(FuzzedDataProvider& input) : input_(input) {
    harness_.set_devices(1, kMinDeviceBytes, 1, kMinDeviceBytes);
    CHECK(harness_.start_server().is_ok());
    for (const std::size_t size : kChunkSizes) {
      const ChunkId chunk_id = make_data_chunk_id(contents_.size() + 1);
      const std::string& bytes = contents_.emplace_back(harness_.generate_bytes(size));
      CHECK(harness_.write_chunk(chunk_id, bytes).is_ok());
      if (contents_.size() <= kSealedChunkCount) CHECK(harness_.seal_chunk(chunk_id, size).is_ok());
    }
    harness_.world.run_for(2s);
    harness_.stop_server();
  }

  void damage_devices() {
    do {
      const std::string path = input_.ConsumeBool() ? "disk0" : "flash0";
      SimulatedMedium& medium = harness_.devices.get_medium(path);
      switch (input_.ConsumeIntegralInRange(0, 4)) {
        case 0:
          overwrite_bytes(medium);
          break;
        case 1:
          medium.contents[choose_block(medium)] = Buffer::copy_from(medium.contents[choose_block(medium)]);
          break;
        case 2:
          medium.unreadable_blocks.insert(choose_block(medium));
          break;
        case 3:
          rewrite_superblock(medium);
          break;
        default:
          std::ignore = harness_.world.run_task(rewrite_journal(path));
      }
    } while (input_.ConsumeBool());
  }

  void use_devices() {
    if (!harness_.start_server().is_ok()) return;
    for (std::size_t index = 0; index < contents_.size(); ++index) {
      const ChunkId chunk_id = make_data_chunk_id(index + 1);
      const Result<std::string> bytes = harness_.read_bytes(chunk_id, 0, contents_[index].size());
      CHECK(has_new_checksums_ || !bytes.is_ok() || *bytes == contents_[index]);
      std::ignore = harness_.append_bytes(chunk_id, contents_[index].size(), "more");
      std::ignore = harness_.seal_chunk(chunk_id, contents_[index].size());
    }
    const ChunkId new_chunk_id = make_data_chunk_id(contents_.size() + 1);
    const bool is_written = harness_.write_sealed_chunk(new_chunk_id, contents_[0]).is_ok();
    harness_.world.run_for(2s);
    const Result<std::string> bytes = harness_.read_bytes(new_chunk_id, 0, contents_[0].size());
    CHECK(!is_written || !bytes.is_ok() || *bytes == contents_[0]);
    std::ignore = harness_.restart_after_power_loss();
  }

 private:
  std::uint64_t choose_block(const SimulatedMedium& medium) {
    const auto last_position = static_cast<std::ptrdiff_t>(medium.contents.size()) - 1;
    return std::next(medium.contents.begin(), input_.ConsumeIntegralInRange<std::ptrdiff_t>(0, last_position))->first;
  }

  void overwrite_bytes(SimulatedMedium& medium) {
    Buffer& block = medium.contents[choose_block(medium)];
    block = Buffer::copy_from(block);
    const std::size_t offset = generate_integer(input_) % kBlockSize;
    std::ranges::copy(input_.ConsumeRandomLengthString(kBlockSize - offset), block.data() + offset);
  }

  static Result<pb::DeviceSuperblock> read_superblock(SimulatedMedium& medium) {
    return decode_superblock(concatenate_buffers({medium.contents[0], medium.contents[1]}));
  }

  void rewrite_superblock(SimulatedMedium& medium) {
    Result<pb::DeviceSuperblock> superblock = read_superblock(medium);
    if (!superblock.is_ok()) return;
    MessageGenerator(input_).fill_message(*superblock);
    medium.contents[0] = medium.contents[1] = require_value(encode_superblock(*superblock));
    has_new_checksums_ = true;
  }

  Task<Status> rewrite_journal(std::string path) {
    CO_ASSIGN_OR_RETURN(const auto superblock, read_superblock(harness_.devices.get_medium(path)));
    CO_ASSIGN_OR_RETURN(const auto device, co_await harness_.devices.open_device(path));
    DeviceJournal journal(*device, superblock, harness_.world.get_random());
    CO_ASSIGN_OR_RETURN(std::vector<JournalRecord> records, co_await journal.load_records());
    if (records.empty()) co_return Status{};
    do {
      const auto index = input_.ConsumeIntegralInRange<std::size_t>(0, records.size() - 1);
      change_record(input_.ConsumeBool() ? records.emplace_back(JournalRecord(records[index])) : records[index]);
    } while (input_.ConsumeBool());
    has_new_checksums_ = true;
    co_return co_await journal.write_snapshot(std::move(records));
  }

  void change_record(JournalRecord& record) {
    const std::uint64_t value = generate_integer(input_);
    switch (input_.ConsumeIntegralInRange(0, 5)) {
      case 0:
        record.length_or_first_unit = value;
        break;
      case 1:
        record.stored_size_or_unit_count = value;
        break;
      case 2:
        record.flags_or_first_index = static_cast<std::uint32_t>(value);
        break;
      case 3:
        record.type = static_cast<JournalRecord::Type>(value);
        break;
      case 4:
        record.nonce = value;
        break;
      default:
        record.chunk_id = input_.ConsumeBool() ? make_data_chunk_id(value % 8) : ChunkId{SegmentId{value}};
    }
  }

  FuzzedDataProvider& input_;
  ChunkStoreHarness harness_;
  std::vector<std::string> contents_;
  bool has_new_checksums_ = false;
};

}  // namespace
}  // namespace paldera

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  paldera::set_log_level(paldera::LogLevel::kOff);
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  paldera::DeviceFuzzer fuzzer(input);
  fuzzer.damage_devices();
  fuzzer.use_devices();
  return 0;
}
