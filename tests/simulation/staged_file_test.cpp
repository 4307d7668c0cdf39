// The writers and readers of staged files.
#include "simulation/staging_fixture.h"

namespace paldera {
namespace {

using testing::HasSubstr;

class StagedFile : public StagingFixture {
 protected:
  // An append, an overwrite, a write after a hole or a truncation.
  void change_randomly(StagedFileWriter& writer, std::string& model) {
    Random& random = world_.get_random();
    const std::uint64_t choice = random.generate_below(10);
    std::size_t offset = choice < 4 ? model.size() : random.generate_below(model.size() + 5000);
    if (choice == 8 && model.size() < 4 * kRowBytes) offset = model.size() + random.generate_below(2 * kRowBytes);
    if (choice == 9) {
      model.resize(offset);
      ASSERT_TRUE(is_ok(run_task(writer.truncate_file(offset))));
    } else {
      write_random_bytes(writer, model, offset, 1 + random.generate_below(choice % 3 == 0 ? kRowBytes : 9000));
    }
  }
  std::unique_ptr<Client> connect_client(ClientOptions options) {
    return require_value(run_task(Client::connect(world_.get_host("client").get_runtime(), std::move(options))));
  }
  void set_memory_budget(std::uint64_t budget_bytes) {
    ClientOptions options = cluster_.get_primary().make_client_options();
    options.memory_budget_bytes = budget_bytes;
    primary_ = connect_client(std::move(options));
  }

  const std::string path_ = "/b/p/d/f";
};

class StagedFileModel : public StagedFile, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(StagedFileModel, EveryReaderKeepsItsVersionThroughLaterWritersAndTheFinish) {
  set_memory_budget(GetParam());
  std::string model;
  std::vector<std::pair<std::unique_ptr<FileReader>, std::string>> versions;
  for (int session = 0; session < 15; ++session) {
    const auto writer = open_writer(path_, {.truncates = session % 7 == 6});
    if (session % 7 == 6) model.clear();
    for (int step = 0; step < 10; ++step) {
      change_randomly(*writer, model);
      world_.run_for(std::chrono::milliseconds(world_.get_random().generate_below(70)));
      if (step % 4 != 0) continue;
      ASSERT_EQ(require_value(run_task(writer->read_data(0, kMaxFileBytes))).as_string_view(), model);
      if (!versions.empty()) ASSERT_TRUE(has_contents(*other_, path_, versions.back().second));
    }
    EXPECT_EQ(require_value(run_task(writer->close_file())).checksum(), compute_checksum(as_byte_span(model)));
    pb::Entry entry = look_up_entry(path_);
    versions.emplace_back(other_->open_file_with_layout("/b/p/d", std::move(entry), {}), model);
  }
  world_.run_for(3min);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  wait_until_remote_safe("/b/p/d");
  world_.run_for(3min);
  for (const auto& [reader, expected] : versions) EXPECT_TRUE(has_contents(*reader, expected));
  EXPECT_TRUE(has_contents(*north_, path_, model));
}

TEST_P(StagedFileModel, LiveReaderSeesAPrefixOfTheWritesWithin200Milliseconds) {
  set_memory_budget(GetParam());
  const auto writer = open_writer(path_);
  const auto reader = other_->open_live_file(look_up_entry(path_));
  std::string model;
  std::deque<std::string> unseen_states{model};
  for (int step = 0; step < 150; ++step) {
    change_randomly(*writer, model);
    unseen_states.push_back(model);
    const bool waits = step % 10 == 9;
    world_.run_for(waits ? 200ms : std::chrono::milliseconds(world_.get_random().generate_below(30)));
    const Buffer seen = concatenate_buffers(require_value(run_task(reader->read_range(0, kMaxFileBytes))));
    while (!unseen_states.empty() && unseen_states.front() != seen.as_string_view()) unseen_states.pop_front();
    ASSERT_FALSE(unseen_states.empty()) << "step " << step;
    if (waits) ASSERT_EQ(unseen_states.front(), model) << "step " << step;
    EXPECT_EQ(reader->get_entry().checksum(), compute_checksum(seen));
    EXPECT_TRUE(reader->get_entry().staged().is_open());
  }
}

// The small budget evicts rows and writes tiles.
INSTANTIATE_TEST_SUITE_P(MemoryBudgets, StagedFileModel, testing::Values(512 * kMiB, 3 * kMiB));

TEST_F(StagedFile, SecondWriterIsRefusedUntilTheLeaseEndsAndThenFencesTheFirst) {
  std::string model;
  const auto first = open_writer(path_, {.writer_name = "detector-7"});
  write_random_bytes(*first, model, 0, 5000);
  ASSERT_TRUE(is_ok(run_task(first->sync_file())));
  world_.run_for(3min);
  const auto refused = run_task(other_->open_staged_file(path_, {}));
  ASSERT_TRUE(has_error(refused, ErrorCode::kConflict));
  EXPECT_THAT(refused.get_error().message, HasSubstr("detector-7"));
  EXPECT_TRUE(has_error(run_task(other_->put_file(path_, Buffer::copy_from("x"))), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(run_task(other_->open_file(path_, RedirectPolicy::kRefuse)), ErrorCode::kConflict));

  world_.get_host("client").get_clock().set_paused(true);
  world_.run_for(70s);
  EXPECT_TRUE(look_up_entry(path_).is_incomplete());
  EXPECT_TRUE(has_contents(*other_, path_, model));
  const auto second = require_value(run_task(other_->open_staged_file(path_, {})));
  write_random_bytes(*second, model, 100, 9000);
  world_.get_host("client").get_clock().set_paused(false);
  ASSERT_TRUE(is_ok(run_task(first->append_data(Buffer::copy_from("late")))));
  EXPECT_TRUE(has_error(run_task(first->close_file()), ErrorCode::kExpired));
  EXPECT_FALSE(require_value(run_task(second->close_file())).is_incomplete());
  EXPECT_TRUE(has_contents(*other_, path_, model));
}

// The large write commits rows before its version, and the successor has closed the file by then.
TEST_F(StagedFile, WriterThatLostItsLeasePublishesNothingOverAClosedSuccessor) {
  const auto first = open_writer(path_);
  world_.get_host("client").get_clock().set_paused(true);
  world_.run_for(70s);
  std::string model;
  const auto second = require_value(run_task(other_->open_staged_file(path_, {})));
  write_random_bytes(*second, model, 0, 9000);
  const pb::Entry closed = require_value(run_task(second->close_file()));
  world_.get_host("client").get_clock().set_paused(false);
  Status status = run_task(first->write_data(0, Buffer::copy_from(generate_bytes(3 * kRowBytes))));
  if (status.is_ok()) status = to_status(run_task(first->sync_file()));
  EXPECT_TRUE(has_error(status, ErrorCode::kExpired));
  EXPECT_TRUE(has_error(run_task(first->close_file()), ErrorCode::kExpired));
  world_.run_for(3min);
  EXPECT_EQ(look_up_entry(path_).staged().version(), closed.staged().version());
  EXPECT_THAT(list_paths(*other_, "/b/p/d"), testing::ElementsAre("f"));
  EXPECT_TRUE(has_contents(*other_, path_, model));
}

TEST_F(StagedFile, SmallAppendsAreStoredAFewTimesAlsoAcrossReopens) {
  std::string model;
  for (int session = 0; session < 100; ++session) {
    const auto writer = open_writer(path_);
    for (int line = 0; line < 3; ++line) {
      write_random_bytes(*writer, model, model.size(), 1000);
      world_.run_for(60ms);
    }
    ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  }
  EXPECT_LT(get_stored_bytes(), 6 * model.size());
  EXPECT_TRUE(has_contents(*other_, path_, model));
}

TEST_F(StagedFile, ReplacedVersionsAreFreedOnceTheirLastReaderIsGone) {
  // A segment has four rows, so each deleted file leaves a quarter of one dead, which is then compacted.
  put_random_file("/b/p/d/deleted", kRowBytes);
  const std::string first_bytes = put_random_file(path_, 3 * kRowBytes);
  put_random_file("/b/p/d/deleted", kRowBytes);
  auto first_reader = open_reader(*other_, path_);
  std::string model = put_random_file(path_, 3 * kRowBytes);
  const std::string second_bytes = model;
  auto second_reader = open_reader(*other_, path_);
  const auto writer = open_writer(path_);
  write_random_bytes(*writer, model, 0, 2 * kRowBytes);
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/deleted"))));

  world_.run_for(5min);
  EXPECT_EQ(get_stored_bytes(), 8 * kRowBytes);
  EXPECT_GT(require_value(cluster_.get_status(cluster_.get_primary())).relocated_bytes(), 0);
  EXPECT_TRUE(has_contents(*first_reader, first_bytes));
  EXPECT_TRUE(has_contents(*second_reader, second_bytes));
  first_reader.reset();
  second_reader.reset();
  world_.run_for(3min);
  EXPECT_EQ(get_stored_bytes(), 3 * kRowBytes);
  EXPECT_TRUE(has_contents(*other_, path_, model));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path_))));
  world_.run_for(2min);
  EXPECT_EQ(get_stored_bytes(), 0);
}

// The hosts alternate in runs, so that each reopens both its own last version and a newer one.
TEST_F(StagedFile, RepeatedReopensOfTwoHostsKeepEveryChange) {
  std::string model = put_random_file(path_, kRowBytes - 40'000);
  for (int index = 0; index < 120; ++index) {
    Client& client = index % 10 < 7 ? *primary_ : *other_;
    const auto writer = require_value(run_task(client.open_staged_file(path_, {})));
    if (index % 7 == 3) write_random_bytes(*writer, model, model.size() - 5000, 100);
    if (index % 11 == 5) {
      model.resize(model.size() - 700);
      ASSERT_TRUE(is_ok(run_task(writer->truncate_file(model.size()))));
    }
    write_random_bytes(*writer, model, model.size(), 1000 - index);
    ASSERT_TRUE(is_ok(run_task(writer->close_file())));
    ASSERT_TRUE(has_contents(*other_, path_, model)) << index;
  }
}

TEST_F(StagedFile, WriterAndLiveReaderFollowARenameAndADeletion) {
  std::string model;
  const auto writer = open_writer(path_);
  const auto reader = other_->open_live_file(look_up_entry(path_));
  ASSERT_TRUE(is_ok(run_task(other_->rename_entry(path_, "/b/p/d/g"))));
  write_random_bytes(*writer, model, 0, 100);
  ASSERT_TRUE(is_ok(run_task(writer->sync_file())));
  EXPECT_EQ(look_up_entry("/b/p/d/g").size(), 100);
  ASSERT_TRUE(is_ok(run_task(other_->delete_file("/b/p/d/g"))));
  ASSERT_TRUE(is_ok(run_task(other_->finish_dataset("/b/p/d", false))));
  write_random_bytes(*writer, model, 50, 100);
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  world_.run_for(3min);
  EXPECT_TRUE(has_contents(*reader, model));
  EXPECT_EQ(reader->get_entry().staged().link_count(), 0);
}

// The offsets pass the period of the checksum's polynomial, and the truncations exceed one step.
TEST_F(StagedFile, SparseFileOfManyExtentsIsTruncatedInStepsAndKeepsItsChecksum) {
  constexpr std::uint64_t kStrideBytes = 100 * kRowBytes;
  auto writer = open_writer(path_);
  for (std::uint64_t index = 0; index < 1500; ++index) {
    ASSERT_TRUE(is_ok(run_task(writer->write_data(index * kStrideBytes, Buffer::copy_from("marker")))));
  }
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  const auto old_reader = open_reader(*other_, path_);
  writer = open_writer(path_);
  ASSERT_TRUE(is_ok(run_task(writer->truncate_file(700 * kStrideBytes + 3))));
  const pb::Entry entry = require_value(run_task(writer->close_file()));
  EXPECT_GT(entry.staged().version(), old_reader->get_entry().staged().version() + 2);
  const auto read_text = [&](FileReader& reader, std::uint64_t offset) {
    return std::string(concatenate_buffers(require_value(run_task(reader.read_range(offset, 8)))).as_string_view());
  };
  EXPECT_EQ(read_text(*open_reader(*other_, path_), 700 * kStrideBytes - 2), std::string("\0\0mar", 5));
  writer = open_writer(path_, {.truncates = true});
  EXPECT_EQ(require_value(run_task(writer->close_file())).checksum(), 0);
  EXPECT_EQ(read_text(*old_reader, 1400 * kStrideBytes - 2), std::string("\0\0marker", 8));
}

TEST_F(StagedFile, FileOfSeveralPartsCanBeReopened) {
  std::string model;
  pb::Mutation completion;
  pb::WriteFile& write = *completion.mutable_write_file();
  for (const std::size_t size : {kRowBytes + 1, std::size_t{777}}) {
    const auto part = require_value(run_task(primary_->create_file(path_, {})));
    model += generate_bytes(size);
    ASSERT_TRUE(is_ok(run_task(part->append_data(Buffer::copy_from(model.substr(model.size() - size))))));
    write.add_part_draft_ids(require_value(run_task(part->save_draft(pb::DRAFT_KIND_MULTIPART))).draft_id);
  }
  write.set_path(path_);
  write.set_publishes(true);
  write.set_checksum(compute_checksum(as_byte_span(model)));
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(completion))));
  const auto writer = open_writer(path_);
  write_random_bytes(*writer, model, kRowBytes - 5, 2000);
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  EXPECT_TRUE(has_contents(*other_, path_, model));
}

TEST_F(StagedFile, AttributesTakeEffectInOrderWithTheWrites) {
  std::string model;
  pb::Attributes change;
  change.set_modification_unix_ns(42);
  change.set_mode(0600);
  auto writer = open_writer(path_);
  write_random_bytes(*writer, model, 0, 10);
  ASSERT_TRUE(is_ok(writer->change_attributes(change)));
  world_.run_for(1s);
  EXPECT_EQ(require_value(run_task(writer->close_file())).attributes().modification_unix_ns(), 42);
  writer = open_writer(path_);
  ASSERT_TRUE(is_ok(writer->change_attributes(change)));
  write_random_bytes(*writer, model, 0, 10);
  const pb::Entry entry = require_value(run_task(writer->close_file()));
  EXPECT_FALSE(entry.attributes().has_modification_unix_ns());
  EXPECT_EQ(entry.attributes().mode(), 0600);
}

TEST_F(StagedFile, GatewayClientSeesOnlyClosedVersions) {
  ClientOptions options = cluster_.get_primary().make_client_options();
  options.hides_open_files = true;
  const auto gateway = connect_client(std::move(options));
  std::string model;
  auto writer = open_writer(path_);
  write_random_bytes(*writer, model, 0, 100);
  ASSERT_TRUE(is_ok(run_task(writer->sync_file())));
  EXPECT_THAT(list_paths(*gateway, "/b/p/d"), testing::IsEmpty());
  EXPECT_TRUE(has_error(run_task(gateway->open_file(path_, RedirectPolicy::kRefuse)), ErrorCode::kNotFound));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  writer = open_writer(path_, {.truncates = true});
  EXPECT_EQ(look_up_entry(path_).size(), 0);
  EXPECT_EQ(require_value(run_task(gateway->list_directory({.path = "/b/p/d"}))).entries(0).size(), 100);
  EXPECT_TRUE(has_contents(*gateway, path_, model));
}

TEST_F(StagedFile, WriterThatAwaitsATruncationChangesNothingBeforeIt) {
  ASSERT_TRUE(is_ok(run_task(primary_->put_file(path_, Buffer::copy_from("old")))));
  auto writer = require_value(run_task(primary_->open_staged_file(path_, {.awaits_truncation = true})));
  EXPECT_TRUE(has_error(run_task(other_->put_file(path_, Buffer::copy_from("other"))), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(run_task(writer->append_data(Buffer::copy_from("x"))), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(run_task(writer->truncate_file(1)), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(run_task(writer->read_data(0, 1)), ErrorCode::kPermissionDenied));
  EXPECT_FALSE(require_value(run_task(writer->close_file())).staged().is_open());
  EXPECT_FALSE(look_up_entry(path_).is_incomplete());
  EXPECT_TRUE(has_contents(*other_, path_, "old"));

  writer = require_value(run_task(primary_->open_staged_file(path_, {.awaits_truncation = true})));
  ASSERT_TRUE(is_ok(run_task(writer->truncate_file(0))));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("x")))));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  EXPECT_TRUE(has_contents(*other_, path_, "x"));
}

TEST_F(StagedFile, KeyWithoutTheReadGrantCannotReadThroughAnIdALinkOrALease) {
  const std::string path = "/b/p/d/private/f";
  put_random_file(path, 100);
  pb::CreateKey::Request request;
  for (const auto& [permission, prefix] :
       {std::pair{pb::PERMISSION_WRITE, "/b/p/d"}, {pb::PERMISSION_READ, "/b/p/d/own"}}) {
    pb::Grant& grant = *request.mutable_key()->add_grants();
    grant.set_permission(permission);
    grant.set_path_prefix(prefix);
  }
  const auto key = require_value(run_task(primary_->call_site<pb::CreateKey>(request)));
  world_.run_for(5s);
  const auto client = connect_client(cluster_.get_primary().make_client_options(key.key().access_key()));
  EXPECT_TRUE(has_error(run_task(client->open_live_file(look_up_entry(path))->read_range(0, 100)),
                        ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(run_task(client->make_hard_link(path, "/b/p/d/own")), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(run_task(client->open_staged_file(path, {})), ErrorCode::kPermissionDenied));

  pb::Mutation lease;
  lease.set_dataset_path("/b/p/d");
  lease.mutable_open_staged_file()->set_path(path);
  lease.mutable_open_staged_file()->set_draft_id(7);
  EXPECT_TRUE(has_error(run_task(client->apply_mutation(lease)), ErrorCode::kPermissionDenied));
  // The key gets the lease while the file lies inside its grant.
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry(path, "/b/p/d/own"))));
  lease.mutable_open_staged_file()->set_path("/b/p/d/own");
  ASSERT_TRUE(is_ok(run_task(client->apply_mutation(lease))));
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/own", path))));
  EXPECT_FALSE(run_task(client->open_draft(path, 7)->read_range(0, 100)).is_ok());
}

}  // namespace
}  // namespace paldera
