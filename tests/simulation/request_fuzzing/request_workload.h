#pragma once

#include <deque>

#include "erasure/erasure_code.h"
#include "proto/namespace.pb.h"
#include "simulation/request_fuzzing/mutating_caller.h"

namespace paldera {

// The request types of the methods that `site` serves to a key without the admin grant.
Task<std::vector<const google::protobuf::Descriptor*>> list_user_request_types(SimulatedSite& site,
                                                                               MutatingCaller& caller);

// The requests of one key: well-formed sequences, as a client would send them, and requests that are generated from
// their message types alone. MutatingCaller changes some of both.
class RequestWorkload {
 public:
  struct Options {
    std::vector<std::string> dataset_paths;
    std::string grant_prefix;
    std::vector<const google::protobuf::Descriptor*> request_types;
  };
  RequestWorkload(MutatingCaller& primary, MutatingCaller& north, FieldMutator& mutator, Random& random,
                  Options options);

  Task<void> run_operation();

 private:
  // What the writer knows of a file. It is wrong once a mutated request has been accepted.
  struct File {
    std::string path;
    std::uint64_t draft_id = 0;
    pb::DraftKind kind = pb::DRAFT_KIND_UPLOAD;
    std::uint64_t size = 0;
    Checksum checksum = 0;
    std::string bytes;  // Since it was opened.
  };

  std::string choose_path();
  // One at which a recent mutation has succeeded.
  std::string choose_used_path();
  pb::Attributes generate_attributes();
  // Appends rows to a segment, and adds their extents to the end of `file` and to `write`.
  Task<Status> store_rows(File& file, pb::WriteFile& write);
  Task<Result<pb::MutationResult>> apply_mutation(pb::Mutation mutation);
  Task<void> write_file(File file, bool publishes);
  Task<void> open_staged_file();
  Task<void> end_draft();
  Task<void> change_name();
  Task<void> change_dataset();
  Task<void> confirm_file(const File& file, std::uint64_t file_id);
  Task<void> read_file();
  Task<void> read_dataset();
  Task<void> send_generated_request();
  File take_draft();

  MutatingCaller& primary_;
  MutatingCaller& north_;
  FieldMutator& mutator_;
  Random& random_;
  Options options_;
  ErasureCode code_;
  std::uint64_t client_id_;
  std::uint64_t request_serial_ = 0;
  std::vector<File> drafts_;
  std::deque<std::string> used_paths_;
};

}  // namespace paldera
