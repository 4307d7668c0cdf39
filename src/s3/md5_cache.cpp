#include "s3/md5_cache.h"

#include <boost/algorithm/string/predicate.hpp>

#include "s3/object_transfer.h"
#include "s3/protocol_extensions.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kMaxDigestCount = 16384;
constexpr std::size_t kMaxRecordingCount = 4096;
// Below the 5 minutes after which rclone stops waiting for a response.
constexpr Duration kWaitTimeout = 4min;
constexpr std::array<std::string_view, 5> kProductsWithoutMd5{"aws-cli/", "aws-sdk-", "botocore/", "minio", "s3fs/"};

// The same at both sites, and after a rename.
std::string make_file_key(const Call& call, const pb::Entry& file) {
  return fmt::format("{} {} {} {}", file.sequence(), file.staged().staged_id(), file.creation_unix_ns(),
                     get_entry_dataset(call.get_client().get_settings(), file.path()));
}

// A failure costs only another computation.
Task<void> submit_recording(GatewayContext& gateway, pb::Mutation mutation) {
  const auto session = co_await gateway.sessions.open_server_session(gateway.server_credentials);
  if (session.is_ok()) static_cast<void>(co_await (*session)->client->apply_mutation(std::move(mutation)));
}

}  // namespace

bool requires_md5(const http::Fields& request_fields) {
  const std::string_view user_agent = request_fields.get_value("user-agent");
  const auto names_product = [&](std::string_view product) { return boost::icontains(user_agent, product); };
  if (request_fields.has_field(kMd5RequestField) || names_product("rclone")) return true;
  // rclone can have any user agent, or none. Unlike browsers and libcurl, it sends no Accept field.
  return !request_fields.has_field("accept") && std::ranges::none_of(kProductsWithoutMd5, names_product);
}

std::optional<std::string> Md5Cache::find_md5(const Call& call, const pb::Entry& file) const {
  if (file.is_lost()) return std::nullopt;
  if (!file.md5().empty()) return file.md5();
  const auto digest = digests_.find(make_file_key(call, file));
  return digest == digests_.end() ? std::nullopt : std::optional(digest->second);
}

void Md5Cache::insert_md5(const Call& call, const pb::Entry& file, std::string md5) {
  insert_digest(make_file_key(call, file), std::move(md5));
}

void Md5Cache::insert_digest(const std::string& file_key, std::string md5) {
  if (digests_.insert_or_assign(file_key, std::move(md5)).second) insertion_order_.push_back(file_key);
  if (insertion_order_.size() <= kMaxDigestCount) return;
  digests_.erase(insertion_order_.front());
  insertion_order_.pop_front();
}

Task<Result<std::string>> Md5Cache::obtain_md5(Call& call, std::shared_ptr<FileReader> reader) {
  const pb::Entry& file = reader->get_entry();
  // A matching digest would let the client delete the only readable copy.
  if (file.is_lost()) co_return make_error(ErrorCode::kDataLoss, "{} was recorded as lost", file.path());
  if (std::optional<std::string> md5 = find_md5(call, file)) {
    // A damage mark covers a whole chunk, so only a read shows whether this file is affected.
    CO_ASSIGN_OR_RETURN(const FileHealth health, co_await reader->get_health());
    if (health.margin < 0) {
      CO_RETURN_IF_ERROR(co_await stream_object(call.gateway, *call.session, *reader, {0, file.size()},
                                                [](Buffer) -> Task<Status> { co_return Status{}; }));
    }
    if (file.md5().empty()) record_md5(call.gateway, call.get_client(), *reader, *md5);
    co_return *std::move(md5);
  }
  Clock& clock = call.gateway.clock;
  Result<std::string> md5 =
      co_await run_with_deadline(clock, clock.get_deadline(kWaitTimeout), wait_for_computation(call, reader));
  // The computation may belong to another key, which has expired.
  if (!md5.has_error(ErrorCode::kTimeout) && !md5.has_error(ErrorCode::kUnauthenticated)) co_return md5;
  co_return make_error(kSlowDown, "the MD5 of {} is not computed yet; repeat the request", file.path());
}

Task<Result<std::string>> Md5Cache::wait_for_computation(Call& call, std::shared_ptr<FileReader> reader) {
  const std::string file_key = make_file_key(call, reader->get_entry());
  if (!computations_.contains(file_key)) {
    Semaphore::Permit permit = co_await call.session->md5_computations.acquire_permit();
    if (std::optional<std::string> md5 = find_md5(call, reader->get_entry())) co_return *std::move(md5);
    if (computations_.emplace(file_key, std::make_shared<Computation>()).second) {
      computation_tasks_.spawn_task(run_computation(call.gateway, call.session, std::move(permit), reader, file_key));
    }
  }
  const std::shared_ptr<Computation> computation = computations_.at(file_key);
  while (!computation->md5) co_await computation->finished.wait();
  co_return *computation->md5;
}

Task<void> Md5Cache::run_computation(GatewayContext& gateway, std::shared_ptr<KeySession> session,
                                     Semaphore::Permit /*permit*/, std::shared_ptr<FileReader> reader,
                                     std::string file_key) {
  Result<std::string> md5 = co_await compute_md5(gateway, *session, *reader);
  if (md5.is_ok()) {
    insert_digest(file_key, *md5);
    record_md5(gateway, *session->client, *reader, *md5);
  }
  const std::shared_ptr<Computation> computation = computations_.extract(file_key).mapped();
  computation->md5.emplace(std::move(md5));
  computation->finished.notify_all();
}

// On worker threads, because MD5 is several times slower than the transfers that share the gateway's thread.
Task<Result<std::string>> Md5Cache::compute_md5(GatewayContext& gateway, KeySession& session, FileReader& reader) {
  const auto digest = std::make_shared<Digest>(Algorithm::kMd5);
  const auto add_bytes = [&](Buffer data) -> Task<Status> {
    co_return co_await loop_.run_blocking([digest, bytes = std::string(data.as_string_view())] {
      digest->add_bytes(as_byte_span(bytes));
      return Status{};
    });
  };
  CO_RETURN_IF_ERROR(co_await stream_object(gateway, session, reader, {0, reader.get_entry().size()}, add_bytes));
  co_return digest->take_value();
}

void Md5Cache::record_md5(GatewayContext& gateway, const Client& client, const FileReader& reader, std::string md5) {
  if (reader.is_redirected() || client.get_view().get_format_version() < 2 ||
      recording_tasks_.get_task_count() == kMaxRecordingCount) {
    return;
  }
  pb::Mutation mutation;
  mutation.set_dataset_path(std::string(get_entry_dataset(client.get_settings(), reader.get_entry().path())));
  mutation.mutable_record_md5()->set_file_id(reader.get_entry().sequence());
  if (const pb::Entry& entry = reader.get_entry(); entry.has_staged()) {
    mutation.mutable_record_md5()->mutable_staged()->set_staged_id(entry.staged().staged_id());
    mutation.mutable_record_md5()->mutable_staged()->set_version(entry.staged().version());
  }
  mutation.mutable_record_md5()->set_creation_unix_ns(reader.get_entry().creation_unix_ns());
  mutation.mutable_record_md5()->set_md5(std::move(md5));
  recording_tasks_.spawn_task(submit_recording(gateway, std::move(mutation)));
}

}  // namespace paldera::s3
