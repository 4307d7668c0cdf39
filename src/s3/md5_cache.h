#pragma once

#include <deque>
#include <map>

#include "io/event_loop.h"
#include "s3/call.h"

namespace paldera::s3 {

// Where rclone reads the MD5 of an object whose entity tag is not one. The value is in base64.
inline constexpr char kMd5Field[] = "x-amz-meta-md5chksum";

// True unless the client is known not to be rclone, which would compare only sizes if an object had no MD5.
bool requires_md5(const http::Fields& request_fields);

// A close computes no MD5. A gateway computes it when a client first requires it, and records it in the file's entry at
// its site. This holds the digests that are being computed or may not be recorded yet.
class Md5Cache {
 public:
  explicit Md5Cache(EventLoop& loop) : loop_(loop) {}

  // Needs no request.
  std::optional<std::string> find_md5(const Call& call, const pb::Entry& file) const;
  // `md5` must have been computed from the bytes of `file`.
  void insert_md5(const Call& call, const pb::Entry& file, std::string md5);
  // Reads the file unless the digest is known. kSlowDown after some minutes, while the computation continues.
  Task<Result<std::string>> obtain_md5(Call& call, std::shared_ptr<FileReader> reader);

 private:
  struct Computation {
    std::optional<Result<std::string>> md5;
    Condition finished;
  };

  void insert_digest(const std::string& file_key, std::string md5);
  Task<Result<std::string>> wait_for_computation(Call& call, std::shared_ptr<FileReader> reader);
  Task<void> run_computation(GatewayContext& gateway, std::shared_ptr<KeySession> session, Semaphore::Permit permit,
                             std::shared_ptr<FileReader> reader, std::string file_key);
  Task<Result<std::string>> compute_md5(GatewayContext& gateway, KeySession& session, FileReader& reader);
  void record_md5(GatewayContext& gateway, const Client& client, const FileReader& reader, std::string md5);

  EventLoop& loop_;
  std::map<std::string, std::string> digests_;
  std::deque<std::string> insertion_order_;
  std::map<std::string, std::shared_ptr<Computation>> computations_;
  TaskGroup recording_tasks_;
  TaskGroup computation_tasks_;
};

}  // namespace paldera::s3
