#include "server/saved_records.h"

#include "base/checksum.h"
#include "base/log.h"
#include "manager/manager_service.h"
#include "server/host_files.h"

namespace paldera {
namespace {

using std::filesystem::path;

constexpr const char* kMapName = "cluster-map";
constexpr const char* kRevocationDirectoryName = "revocations";
constexpr std::size_t kChecksumDigitCount = 16;
constexpr int kSaveTimeoutFactor = 2;  // In failure timeouts.

std::string format_text_checksum(std::string_view text) {
  return fmt::format("{:016x}", compute_checksum(as_byte_span(text)));
}

Status write_message(const path& file_path, const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  return replace_host_file(file_path, format_text_checksum(bytes) + bytes, FileAccess::kOwnerOnly);
}

template <typename Message>
std::optional<Message> read_message(const path& file_path) {
  const Result<std::string> contents = read_host_file(file_path);
  if (!contents.is_ok() || contents->size() < kChecksumDigitCount) return std::nullopt;
  const std::string bytes = contents->substr(kChecksumDigitCount);
  Message message;
  if (!contents->starts_with(format_text_checksum(bytes)) || !message.ParseFromString(bytes)) return std::nullopt;
  return message;
}

Status write_revocation(const path& directory, const pb::AccessKey& key) {
  RETURN_IF_ERROR(create_host_directories(directory));
  return write_message(directory / format_text_checksum(key.access_key()), key);
}

std::vector<pb::AccessKey> read_revocations(const path& directory) {
  std::vector<pb::AccessKey> keys;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::optional<pb::AccessKey> key = read_message<pb::AccessKey>(entry->path());
    if (key && key->is_revoked()) keys.push_back(*std::move(key));
  }
  return keys;
}

}  // namespace

pb::ClusterMap read_saved_map(const path& state_directory, const pb::SiteSettings& settings) {
  std::optional<pb::ClusterMap> map = read_message<pb::ClusterMap>(state_directory / kMapName);
  if (map && map->settings().cluster_id() == settings.cluster_id() &&
      map->settings().site_name() == settings.site_name()) {
    return *std::move(map);
  }
  return {};
}

SavedRecords::SavedRecords(EventLoop& loop, Node& node, path state_directory)
    : loop_(loop),
      node_(node),
      state_directory_(std::move(state_directory)),
      map_(read_saved_map(state_directory_, node.get_view().get_settings())) {
  std::vector<pb::AccessKey> keys = read_revocations(state_directory_ / kRevocationDirectoryName);
  for (const pb::AccessKey& key : keys) node_.get_key_ring().update_key(key);
  ManagerService& manager_service = node_.get_manager_service();
  manager_service.set_revocation_saver(std::bind_front(&SavedRecords::save_revocation, this));
  if (!keys.empty()) tasks_.spawn_task(manager_service.restore_revocations(std::move(keys)));
  tasks_.spawn_task(watch_map());
  tasks_.spawn_task(write_files());
}

Task<void> SavedRecords::save_revocation(pb::AccessKey key) {
  unsaved_keys_.push_back(std::move(key));
  has_work_.notify_all();
  const std::uint64_t expected_count = saved_key_count_ + unsaved_keys_.size();
  Clock& clock = node_.get_runtime().clock;
  const Deadline deadline = clock.get_deadline(kSaveTimeoutFactor * node_.get_view().get_failure_timeout());
  while (saved_key_count_ < expected_count && co_await clock.wait_for_notification(key_saved_, deadline)) {
  }
}

Task<void> SavedRecords::watch_map() {
  while (true) {
    has_work_.notify_all();
    co_await node_.get_view().get_map_change_condition().wait();
  }
}

Task<void> SavedRecords::write_files() {
  for (std::uint64_t map_version = 0;;) {
    Status status;
    if (!unsaved_keys_.empty()) {
      auto write_key = [directory = state_directory_ / kRevocationDirectoryName, key = unsaved_keys_.front()] {
        return write_revocation(directory, key);
      };
      status = co_await loop_.run_blocking(std::move(write_key));
      unsaved_keys_.pop_front();
      ++saved_key_count_;
      key_saved_.notify_all();
    } else if (const pb::ClusterMap& map = node_.get_view().get_map(); map.version() > map_version) {
      map_ = map;
      map_version = map.version();
      auto write_map = [file_path = state_directory_ / kMapName, map] { return write_message(file_path, map); };
      status = co_await loop_.run_blocking(std::move(write_map));
    } else {
      co_await has_work_.wait();
    }
    // The monitor of the state directory reports that it is full or has failed.
    if (!status.is_ok()) log_debug("{}", status.get_error().message);
  }
}

}  // namespace paldera
