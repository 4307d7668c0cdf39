#include "simulation/simulator/staging_workload.h"

#include "client/row_size.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

const std::string kDatasetPath = "/staged/p/d";
constexpr std::uint64_t kMaxRowCount = 3;

}  // namespace

StagingWorkload::StagingWorkload(Client& first, Client& second, Client* north, HistoryModel& model, std::uint64_t seed)
    : clients_{&first, &second}, north_(north), model_(model), random_(seed) {
  for (std::size_t index = 0; File & file : files_) file.path = fmt::format("{}/s/{}", kDatasetPath, index++);
}

void StagingWorkload::add_state(File& file, bool may_be_closed) {
  file.states.push_back({file.bytes.size(), compute_checksum(as_byte_span(file.bytes)), may_be_closed});
}

void StagingWorkload::record_close(File& file) { file.closed_index = file.published_index = file.states.size() - 1; }

Task<void> StagingWorkload::create_files() {
  model_.require_success(co_await choose_client().stage_dataset(kDatasetPath), "stage", kDatasetPath);
  for (File& file : files_) co_await replace_file(file);
}

Task<void> StagingWorkload::replace_file(File& file) {
  Client& client = choose_client();
  file.bytes = random_.generate_bytes(random_.generate_below(2 * get_full_row_size(client.get_settings())));
  add_state(file, true);
  const std::string path = file.path + (random_.generate_below(2) == 0 ? ".tmp" : "");
  Result<pb::Entry> entry = co_await client.put_file(path, Buffer::copy_from(file.bytes));
  while (entry.has_error(ErrorCode::kFull) || entry.has_error(ErrorCode::kConflict)) {
    co_await client.get_runtime().clock.sleep_for(1s);
    entry = co_await client.put_file(path, Buffer::copy_from(file.bytes));
  }
  if (entry.is_ok() && path != file.path) entry = co_await client.rename_entry(path, file.path);
  if (model_.require_success(entry, "replace", file.path)) record_close(file);
}

Task<void> StagingWorkload::change_file(std::size_t file_index) {
  File& file = files_.at(file_index);
  if (random_.generate_below(4) != 0) {
    const std::size_t first_index = file.states.size();
    const Status status = co_await write_in_place(file);
    if (status.is_ok()) co_return;
    if (!status.has_error(ErrorCode::kFull) && !status.has_error(ErrorCode::kExpired)) {
      model_.require_success(status, "write to", file.path);
    }
    // The end of the lease closes the file at its last version.
    for (std::size_t index = first_index; index < file.states.size(); ++index) file.states[index].may_be_closed = true;
  }
  co_await replace_file(file);
}

Task<Status> StagingWorkload::write_in_place(File& file) {
  const std::size_t host_index = random_.generate_below(clients_.size());
  Client& client = *clients_.at(host_index);
  const bool truncates = random_.generate_below(6) == 0;
  if (truncates) {
    file.bytes.clear();
    add_state(file, false);
  }
  const bool uses_link = random_.generate_below(4) == 0;
  const std::string path = file.path + (uses_link ? ".link" : "");
  if (uses_link) CO_RETURN_IF_ERROR(co_await client.make_hard_link(file.path, path));
  const auto writer = co_await client.open_staged_file(path, {.truncates = truncates});
  if (uses_link) CO_RETURN_IF_ERROR(co_await client.delete_file(path));
  CO_RETURN_IF_ERROR(writer);
  for (std::uint64_t count = random_.generate_below(12); count > 0; --count) {
    CO_RETURN_IF_ERROR(co_await apply_change(file, **writer));
    co_await client.get_runtime().clock.sleep_for(Duration(random_.generate_below(Duration(40ms).count())));
  }
  if (random_.generate_below(4) == 0) co_await check_second_writer(file, *clients_.at(1 - host_index), **writer);
  if (random_.generate_below(10) == 0) co_return Error{ErrorCode::kExpired, "the writer is destroyed"};
  file.states.back().may_be_closed = true;
  CO_RETURN_IF_ERROR(co_await (*writer)->close_file());
  record_close(file);
  co_return Status{};
}

Task<Status> StagingWorkload::apply_change(File& file, StagedFileWriter& writer) {
  const std::uint64_t row_bytes = get_full_row_size(clients_[0]->get_settings());
  const std::uint64_t choice = random_.generate_below(10);
  if (choice == 0) {
    CO_RETURN_IF_ERROR(co_await writer.sync_file());
    file.published_index = file.states.size() - 1;
    co_return Status{};
  }
  const std::uint64_t offset = choice < 5 ? file.bytes.size() : random_.generate_below(file.bytes.size() + 3000);
  if (choice == 9 || offset > kMaxRowCount * row_bytes) {
    file.bytes.resize(random_.generate_below(offset + 1));
    add_state(file, false);
    co_return co_await writer.truncate_file(file.bytes.size());
  }
  const std::string data = random_.generate_bytes(1 + random_.generate_below(choice % 4 == 0 ? row_bytes : 2000));
  file.bytes.resize(std::max(file.bytes.size(), offset + data.size()));
  file.bytes.replace(offset, data.size(), data);
  add_state(file, false);
  co_return co_await writer.write_data(offset, Buffer::copy_from(data));
}

// If the second writer gets the lease, the first must have lost it.
Task<void> StagingWorkload::check_second_writer(const File& file, Client& client, StagedFileWriter& first_writer) {
  const auto second_writer = co_await client.open_staged_file(file.path, {});
  if (!second_writer.is_ok()) co_return;
  pb::Attributes change;
  change.set_mode(0600);
  const bool is_fenced =
      !first_writer.change_attributes(change).is_ok() || !(co_await first_writer.sync_file()).is_ok();
  model_.check_property(is_fenced, "{} has two writers", file.path);
}

std::size_t StagingWorkload::match_state(const File& file, const BufferList& buffers, std::size_t first_index,
                                         bool must_be_closed) {
  const Checksum checksum = compute_checksum(buffers);
  for (std::size_t index = first_index; index < file.states.size(); ++index) {
    const State& state = file.states[index];
    if (state.size == get_total_size(buffers) && state.checksum == checksum && (state.may_be_closed || !must_be_closed))
      return index;
  }
  model_.check_property(false, "{} has {} bytes that are none of its {} states from {} on", file.path,
                        get_total_size(buffers), must_be_closed ? "closed" : "written", first_index);
  return first_index;
}

Task<void> StagingWorkload::read_file() {
  File& file = files_.at(random_.generate_below(kFileCount));
  const std::uint64_t choice = random_.generate_below(8);
  if (choice < 4) {
    co_await read_newest_version(file);
  } else {
    co_await read_closed_version(file, choice == 7 && north_ != nullptr ? *north_ : choose_client());
  }
}

// The reader waits, so that it fetches its bytes after later writers have replaced them.
Task<void> StagingWorkload::read_closed_version(File& file, Client& client) {
  const std::size_t first_index = file.closed_index;
  auto reader = co_await client.open_file(file.path, RedirectPolicy::kFollow);
  model_.check_property(!reader.has_error(ErrorCode::kNotFound), "{} is called absent", file.path);
  if (!reader.is_ok()) co_return;
  const pb::Entry entry = (*reader)->get_entry();
  model_.check_property(!entry.is_remote_safe(), "{} is staged and called remote-safe", file.path);
  if (&client != north_) reader = client.open_file_with_layout(kDatasetPath, entry, {});
  co_await client.get_runtime().clock.sleep_for(Duration(random_.generate_below(Duration(300ms).count())));
  const Result<BufferList> buffers = co_await (*reader)->read_range(0, kMaxFileBytes);
  model_.check_property(!buffers.has_error(ErrorCode::kChecksumMismatch), "{} is a mix of versions", file.path);
  if (buffers.is_ok()) match_state(file, *buffers, first_index, !(*reader)->get_entry().is_incomplete());
}

Task<void> StagingWorkload::read_newest_version(File& file) {
  const std::size_t first_index = file.published_index;
  Client& client = choose_client();
  const Result<pb::Entry> entry = co_await client.look_up_entry(file.path);
  if (!model_.require_success(entry, "look up", file.path)) co_return;
  const Result<BufferList> buffers = co_await client.open_live_file(*entry)->read_range(0, kMaxFileBytes);
  model_.check_property(!buffers.has_error(ErrorCode::kChecksumMismatch), "{} is a mix of versions", file.path);
  if (buffers.is_ok())
    file.published_index = std::max(file.published_index, match_state(file, *buffers, first_index, false));
}

Task<void> StagingWorkload::finish_dataset() {
  Client& client = choose_client();
  if (!model_.require_success(co_await client.finish_dataset(kDatasetPath, false), "finish", kDatasetPath)) co_return;
  std::vector<Client*> readers{&client};
  if (north_ != nullptr) {
    model_.require_success(co_await client.wait_until_remote_safe(kDatasetPath, kNoDeadline), "wait for", kDatasetPath);
    readers.push_back(north_);
  }
  for (Client* const site_client : readers) {
    for (const File& file : files_) {
      const auto reader = co_await site_client->open_file(file.path, RedirectPolicy::kRefuse);
      if (!model_.require_success(reader, "open", file.path)) continue;
      model_.check_property(!(*reader)->get_entry().has_staged(), "{} is still staged", file.path);
      const Result<BufferList> buffers = co_await (*reader)->read_range(0, kMaxFileBytes);
      if (model_.require_success(buffers, "read", file.path)) match_state(file, *buffers, file.states.size() - 1, true);
    }
  }
}

Task<void> StagingWorkload::check_names_at_north() {
  for (const File& file : files_) {
    const Result<pb::Entry> entry = co_await north_->look_up_entry(file.path);
    model_.check_property(!entry.is_ok() && !entry.has_error(ErrorCode::kNotFound),
                          "north has the staged file {} or calls it absent", file.path);
  }
}

}  // namespace paldera
