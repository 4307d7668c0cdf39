#pragma once

#include "http/server.h"
#include "s3/body_decoder.h"
#include "s3/download_pacer.h"
#include "s3/errors.h"
#include "s3/key_sessions.h"
#include "s3/xml.h"

namespace paldera::s3 {

class FeedTails;
class Md5Cache;

// What the requests of one gateway share.
struct GatewayContext {
  Clock& clock;
  IoLoops& io_loops;
  KeySessions& sessions;
  FeedTails& feed_tails;
  Md5Cache& md5_cache;
  DownloadPacer* read_pacer;  // Null: no limit.
  GatewayBudgets& budgets;
  Credentials server_credentials;
};

// A bucket or an object as a store path.
struct Resource {
  std::string path;
  bool names_directory = false;  // The key ends in "/".
};

// Refuses "." and "..", empty components and names past the limits, instead of normalizing them.
Result<Resource> parse_resource(std::string_view decoded_path);

// One authenticated request.
struct Call {
  using PayloadConsumer = std::function<Task<Status>(Buffer)>;

  GatewayContext& gateway;
  http::Exchange& exchange;
  const http::Target& target;
  const Authorization& authorization;
  const Signer& signer;
  std::shared_ptr<KeySession> session;
  Resource resource;
  std::int64_t send_unix_ns = 0;  // See late_requests.h.
  bool is_from_command_line = false;
  std::optional<TimePoint> next_continue_time;  // See heartbeats.h.

  Client& get_client() const { return is_from_command_line ? *session->command_line_client : *session->client; }
  const http::Fields& get_fields() const { return exchange.get_request().fields; }
  const http::Fields& get_parameters() const { return target.parameters; }
  const std::string& get_path() const { return resource.path; }
  std::string get_bucket_name() const;
  std::string get_object_key() const;
  pb::SiteRole get_site_role() const { return get_client().get_view().get_map().role(); }
  // A client that has abandoned the request may have repeated it elsewhere, and made later changes since.
  CallerCheck get_caller_check() const;
  // The same check, before the metadata of `entry` is replaced.
  Status check_metadata_change(const pb::Entry& entry) const;
  Task<Result<pb::MutationResult>> apply_mutation(pb::Mutation mutation) const {
    return get_client().apply_checked_mutation(std::move(mutation), get_caller_check());
  }
  Task<Status> remove_entry(std::string path, bool is_directory) const {
    pb::Mutation mutation;
    *(is_directory ? mutation.mutable_remove_directory()->mutable_path()
                   : mutation.mutable_delete_file()->mutable_path()) = std::move(path);
    co_return to_status(co_await apply_mutation(std::move(mutation)));
  }
  // An early check, before a body is read, or a stricter one than that of the shards.
  Status check_permission(pb::Permission permission) const;
  // kInvalidArgument unless the parameter is absent or a number.
  Result<std::uint64_t> parse_number(std::string_view parameter_name, std::uint64_t default_value) const;

  // Passes the request's payload to `consumer`, and returns its verified x-amz-checksum-* fields.
  Task<Result<http::Fields>> receive_payload(std::uint64_t max_bytes, PayloadConsumer consumer,
                                             bool verifies_checksum_fields = true);
  Task<Result<XmlRequest>> receive_document(std::string root_name, std::string record_name,
                                            std::size_t max_record_count, bool verifies_checksum_fields);
  Task<Status> send_document(XmlWriter& document, http::Fields fields = {});
  // At a replica site.
  Task<Result<std::shared_ptr<KeySession>>> open_primary_session() const;
};

}  // namespace paldera::s3
