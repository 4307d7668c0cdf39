#include "chunkstore/device_set.h"

#include <gmock/gmock.h>

#include "chunkstore/device_format.h"
#include "support/chunk_store_harness.h"

namespace paldera {
namespace {

using testing::HasSubstr;

class DeviceSetTest : public testing::Test, public ChunkStoreHarness {
 protected:
  void fill_with_garbage(const std::string& path) {
    for (std::uint64_t index = 0; index < 8; ++index) {
      devices.get_medium(path).contents[index] = Buffer::copy_from(generate_bytes(kBlockSize));
    }
  }
  pb::DeviceInfo get_flash_info() { return store->get_devices().at(0); }
  bool wait_until_flash_failed(bool is_failed, Duration timeout = 5s) {
    return world.run_until([&] { return get_flash_info().is_failed() == is_failed; }, timeout);
  }
  // Starts the server with one open chunk, and consumes the report of its creation.
  void start_with_chunk() {
    ASSERT_TRUE(is_ok(start_server()));
    ASSERT_TRUE(is_ok(write_chunk(chunk_id, bytes)));
    world.run_task(store->take_changed_chunks());
  }
  void expect_refusal(std::string_view expected_cause) {
    stop_server();
    devices.create_medium("disk1", 32 * kMiB);
    const Status status = start_server();
    ASSERT_FALSE(status.is_ok());
    EXPECT_THAT(status.get_error().message, HasSubstr(std::string(expected_cause)));
    EXPECT_TRUE(devices.get_medium("disk1").contents.empty());
  }

  const ChunkId chunk_id = make_data_chunk_id(1);
  const std::string bytes = generate_bytes(100'000);
};

TEST_F(DeviceSetTest, RefusesUnknownDataOnFirstStart) {
  fill_with_garbage("disk0");
  expect_refusal("disk0 holds unknown data");
}

TEST_F(DeviceSetTest, RefusesDataAtTheEndOfAnOtherwiseBlankDevice) {
  devices.get_medium("disk0").contents[32 * kMiB / kBlockSize - 2] = Buffer::copy_from(generate_bytes(kBlockSize));
  expect_refusal("disk0 holds unknown data");
}

TEST_F(DeviceSetTest, RefusesDevicesOfAnotherClusterOrSite) {
  start_with_chunk();
  map.mutable_settings()->set_cluster_id("other");
  expect_refusal("belongs to cluster test");
  map.mutable_settings()->set_cluster_id("test");
  map.mutable_settings()->set_site_name("north");
  expect_refusal("belongs to site primary");
}

TEST_F(DeviceSetTest, AttachesDevicesThatSwappedNamesBetweenTiers) {
  start_with_chunk();
  stop_server();
  std::swap(options.flash_paths[0], options.capacity_paths[0]);
  ASSERT_TRUE(is_ok(start_server()));
  EXPECT_EQ(std::ranges::count_if(store->get_devices(), &pb::DeviceInfo::is_failed), 0);
  EXPECT_EQ(get_flash_info().tier(), pb::TIER_CAPACITY);
  EXPECT_TRUE(has_contents(chunk_id, bytes));
  EXPECT_TRUE(is_ok(world.run_task(store->reconfigure_devices(options))));
}

TEST_F(DeviceSetTest, StartsWhenNameHasPassedToBusyDevice) {
  start_with_chunk();
  stop_server();
  devices.create_medium("disk0", 32 * kMiB).is_open = true;
  ASSERT_TRUE(is_ok(start_server()));
  EXPECT_EQ(std::ranges::count_if(store->get_devices(), &pb::DeviceInfo::is_failed), 1);
  EXPECT_TRUE(has_contents(chunk_id, bytes));
}

TEST_F(DeviceSetTest, FormatsBlankBlockDeviceOnlyAtFirstStartOrOnRequest) {
  devices.get_medium("flash0").is_block_device = true;
  start_with_chunk();
  for (const bool restarts : {false, true}) {
    if (restarts) stop_server();
    devices.create_medium("flash0", 8 * kMiB).is_block_device = true;
    if (restarts) ASSERT_TRUE(is_ok(start_server()));
    world.run_for(20s);
    EXPECT_TRUE(get_flash_info().is_failed());
    EXPECT_TRUE(devices.get_medium("flash0").contents.empty());
    ChunkStoreOptions request = options;
    request.replaced_path = "flash0";
    ASSERT_TRUE(is_ok(world.run_task(store->reconfigure_devices(request))));
    EXPECT_TRUE(wait_until_flash_failed(false));
  }
}

TEST_F(DeviceSetTest, RefusesDeviceThatIsInUseOnFirstStart) {
  options.capacity_paths.emplace_back("flash0");
  expect_refusal("flash0 is in use");
}

TEST_F(DeviceSetTest, RefusesLaterFormat) {
  start_with_chunk();
  Buffer& block = devices.get_medium("flash0").contents[0];
  block = Buffer::copy_from(block);
  store_struct(block.data() + 16, kDeviceFormatVersion + 1);
  store_leading_checksum({block.data(), kBlockSize}, 0);
  expect_refusal("has format version 2");
}

TEST_F(DeviceSetTest, StartsWhenSomeOrAllDevicesHoldGarbage) {
  start_with_chunk();
  std::ptrdiff_t expected_failed_count = 0;
  for (const char* path : {"disk0", "disk1", "flash0"}) {
    stop_server();
    fill_with_garbage(path);
    const Buffer garbage = devices.get_medium(path).contents[0];
    ASSERT_TRUE(is_ok(start_server()));
    world.run_for(10s);
    EXPECT_EQ(std::ranges::count_if(store->get_devices(), &pb::DeviceInfo::is_failed), ++expected_failed_count);
    EXPECT_EQ(devices.get_medium(path).contents[0].data(), garbage.data());
  }
  EXPECT_TRUE(has_error(create_chunk(make_log_chunk_id(1)), ErrorCode::kIoError));
}

TEST_F(DeviceSetTest, FormatsLargeDiskWithFewBlocks) {
  map.mutable_settings()->set_chunk_size_bytes(256 * kMiB);
  set_devices(1, kTiB, 1, 16'000'000'000'000);
  start_with_chunk();
  EXPECT_LT(devices.get_medium("disk0").contents.size(), 8);
  EXPECT_GT(store->get_load().capacity_total_bytes(), 12'000'000'000'000);
}

struct Fault {
  const char* name;
  void (*inject)(SimulatedDevices& devices);
  Duration detection_timeout = 3s;
};

class IdleFaultTest : public DeviceSetTest, public testing::WithParamInterface<Fault> {};

TEST_P(IdleFaultTest, FailsDeviceAndReportsItsChunks) {
  start_with_chunk();
  const std::uint64_t version = store->get_device_set_version();
  GetParam().inject(devices);
  ASSERT_TRUE(wait_until_flash_failed(true, GetParam().detection_timeout));
  EXPECT_GT(store->get_device_set_version(), version);
  EXPECT_THAT(world.run_task(store->take_changed_chunks()), testing::ElementsAre(chunk_id));
  EXPECT_TRUE(store->find_chunk(chunk_id)->is_damaged);
  EXPECT_FALSE(is_chunk_open(chunk_id));
  EXPECT_TRUE(has_error(read_bytes(chunk_id, 0, 1), ErrorCode::kIoError));
}

INSTANTIATE_TEST_SUITE_P(
    Faults, IdleFaultTest,
    testing::Values(Fault{"Dead", [](SimulatedDevices& host) { host.get_medium("flash0").is_dead = true; }},
                    Fault{"Truncated", [](SimulatedDevices& host) { host.get_medium("flash0").size_bytes = 0; }},
                    Fault{"Removed", [](SimulatedDevices& host) { host.remove_medium("flash0"); }},
                    Fault{"Zeroed", [](SimulatedDevices& host) { host.get_medium("flash0").contents.clear(); }},
                    Fault{"Swapped",
                          [](SimulatedDevices& host) {
                            host.get_medium("flash0").contents.swap(host.get_medium("disk0").contents);
                          }},
                    Fault{"Hung", [](SimulatedDevices& host) { host.get_medium("flash0").latency = 1h; }, 15s}),
    [](const auto& parameter) { return parameter.param.name; });

TEST_F(DeviceSetTest, DetectsRollbackOfOneAppendAndAttachesOldContents) {
  start_with_chunk();
  world.run_for(5s);
  const SimulatedMedium::Contents old_contents = devices.get_medium("flash0").contents;
  const std::uint64_t device_id = get_flash_info().device_id();
  ASSERT_TRUE(is_ok(append_bytes(chunk_id, bytes.size(), "x")));
  devices.get_medium("flash0").contents = old_contents;
  ASSERT_TRUE(wait_until_flash_failed(true));
  ASSERT_TRUE(wait_until_flash_failed(false));
  EXPECT_EQ(get_flash_info().device_id(), device_id);
  EXPECT_EQ(store->find_chunk(chunk_id)->length, bytes.size());
  EXPECT_EQ(fence_chunk(chunk_id, DeviceId{device_id}).state(), pb::FenceChunk::Response::STATE_RESTARTED);
}

TEST_F(DeviceSetTest, DetectsRollbackOfOneAppendBetweenOtherWrites) {
  start_with_chunk();
  const ChunkId other_id = make_data_chunk_id(77);
  ASSERT_TRUE(is_ok(write_chunk(other_id, bytes)));
  world.run_for(5s);
  const SimulatedMedium::Contents old_contents = devices.get_medium("flash0").contents;
  ASSERT_TRUE(is_ok(append_bytes(chunk_id, bytes.size(), "x")));
  devices.get_medium("flash0").contents = old_contents;
  ASSERT_TRUE(is_ok(append_bytes(other_id, bytes.size(), "y")));
  ASSERT_TRUE(wait_until_flash_failed(true));
  ASSERT_TRUE(wait_until_flash_failed(false));
  EXPECT_EQ(store->find_chunk(chunk_id)->length, bytes.size());
}

TEST_F(DeviceSetTest, ReturningDeviceRestoresChunksWithoutAppends) {
  start_with_chunk();
  devices.get_medium("flash0").is_dead = true;
  EXPECT_TRUE(has_error(read_bytes(chunk_id, 0, 1), ErrorCode::kIoError));
  ASSERT_TRUE(wait_until_flash_failed(true, 1ms));
  world.run_for(10s);
  devices.get_medium("flash0").is_dead = false;
  ASSERT_TRUE(wait_until_flash_failed(false));
  EXPECT_FALSE(store->find_chunk(chunk_id)->is_damaged);
  EXPECT_TRUE(has_contents(chunk_id, bytes));
  EXPECT_TRUE(has_error(append_bytes(chunk_id, bytes.size(), "x"), ErrorCode::kSealed));
}

TEST_F(DeviceSetTest, FormatsBlankReplacementButNotEmptyFile) {
  start_with_chunk();
  const DeviceId device_id{get_flash_info().device_id()};
  devices.create_medium("flash0", 0);
  world.run_for(20s);
  EXPECT_TRUE(get_flash_info().is_failed());
  devices.create_medium("flash0", 8 * kMiB);
  ASSERT_TRUE(wait_until_flash_failed(false));
  EXPECT_NE(DeviceId{get_flash_info().device_id()}, device_id);
  EXPECT_EQ(fence_chunk(chunk_id, device_id).state(), pb::FenceChunk::Response::STATE_DEVICE_DEAD);
  EXPECT_TRUE(is_ok(write_chunk(make_data_chunk_id(2), bytes)));
}

TEST_F(DeviceSetTest, AvoidsSlowDeviceUntilItRecovers) {
  set_devices(2, 8 * kMiB, 1, 32 * kMiB);
  ASSERT_TRUE(is_ok(start_server()));
  devices.get_medium("flash0").latency = 100ms;
  ASSERT_TRUE(world.run_until([&] { return get_flash_info().is_slow(); }, 7s));
  for (std::uint64_t serial = 1; serial <= 4; ++serial) {
    EXPECT_NE(require_value(create_chunk(make_data_chunk_id(serial))), DeviceId{get_flash_info().device_id()});
  }
  devices.get_medium("flash0").latency = 100us;
  EXPECT_TRUE(world.run_until([&] { return !get_flash_info().is_slow(); }, 5s));
}

TEST_F(DeviceSetTest, BusyFlashDeviceIsSlowBeforeTwoChecksHavePassed) {
  ASSERT_TRUE(is_ok(start_server()));
  world.run_for(DeviceSet::kCheckInterval + 100ms);
  devices.get_medium("flash0").latency = 26ms;
  const TimePoint start_time = world.get_clock().get_time();
  for (std::uint64_t serial = 1; !get_flash_info().is_slow(); ++serial) {
    ASSERT_LT(world.get_clock().get_time() - start_time, DeviceSet::kCheckInterval);
    ASSERT_TRUE(is_ok(create_chunk(make_data_chunk_id(serial))));
  }
  EXPECT_GT(world.get_clock().get_time() - start_time, 1s);
  world.run_for(DeviceSet::kCheckInterval);
  EXPECT_TRUE(get_flash_info().is_slow());
}

TEST_F(DeviceSetTest, PauseOfTheProcessFailsNoDevice) {
  start_with_chunk();
  const std::uint64_t version = store->get_device_set_version();
  TaskGroup group;
  group.spawn_task([&]() -> Task<void> { EXPECT_TRUE(is_ok(co_await start_append(chunk_id, bytes.size(), "x"))); });
  ASSERT_TRUE(world.run_until([&] { return !devices.get_medium("flash0").unsynced_blocks.empty(); }));
  server->get_host().get_clock().set_paused(true);
  world.run_for(1min);
  server->get_host().get_clock().set_paused(false);
  world.run_for(10s);
  EXPECT_EQ(store->get_device_set_version(), version);
  EXPECT_TRUE(has_contents(chunk_id, bytes + "x"));
}

TEST_F(DeviceSetTest, FormatsAddedBlockDeviceOnlyOnRequest) {
  start_with_chunk();
  for (const char* path : {"added0", "added1"}) {
    devices.create_medium(path, 32 * kMiB).is_block_device = true;
    options.capacity_paths.emplace_back(path);
  }
  options.replaced_path = "added1";
  ASSERT_TRUE(is_ok(world.run_task(store->reconfigure_devices(options))));
  world.run_for(10s);
  EXPECT_TRUE(devices.get_medium("added0").contents.empty());
  EXPECT_EQ(std::ranges::count_if(store->get_devices(), &pb::DeviceInfo::is_failed), 1);
}

TEST_F(DeviceSetTest, RefusesDeviceOfAnotherInstallationOfTheSite) {
  const auto install_site = [&](std::uint64_t site_id) {
    set_devices(1, 8 * kMiB, 2, 32 * kMiB);
    start_with_chunk();
    ASSERT_TRUE(is_ok(store->adopt_site_id(site_id)));
    world.run_for(3s);
    stop_server();
  };
  install_site(1);
  const SimulatedMedium::Contents former_contents = devices.get_medium("flash0").contents;
  install_site(2);
  devices.get_medium("flash0").contents = former_contents;
  ASSERT_TRUE(is_ok(start_server()));
  EXPECT_EQ(store->get_site_id(), 2);
  EXPECT_TRUE(get_flash_info().is_failed());
  EXPECT_FALSE(store->find_chunk(chunk_id));
  EXPECT_TRUE(has_error(store->adopt_site_id(1), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace paldera
