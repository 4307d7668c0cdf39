#pragma once

#include "s3/call.h"

// An operation sends its own response if it succeeds. The caller reports an error.
namespace paldera::s3 {

// bucket_operations.cpp
Task<Status> list_buckets(Call& call);
Task<Status> create_bucket(Call& call);
Task<Status> delete_bucket(Call& call);
Task<Status> head_bucket(Call& call);
Task<Status> get_bucket_location(Call& call);
Task<Status> get_bucket_versioning(Call& call);
// kNoSuchBucket only if that is known.
Task<Status> check_bucket(Call& call);

// listing.cpp
Task<Status> list_objects(Call& call);
Task<Status> list_multipart_uploads(Call& call);

// object_reads.cpp. get_object() also serves HEAD.
Task<Status> get_object(Call& call);
Task<Status> get_object_tagging(Call& call);

// object_writes.cpp
Task<Status> put_object(Call& call);
Task<Status> delete_object(Call& call);
Task<Status> delete_objects(Call& call);

// multipart.cpp
Task<Status> create_multipart_upload(Call& call);
Task<Status> upload_part(Call& call);
Task<Status> list_parts(Call& call);
Task<Status> complete_multipart_upload(Call& call);
Task<Status> abort_multipart_upload(Call& call);

// feed.cpp
Task<Status> stream_feed(Call& call);
Task<Status> wait_until_remote_safe(Call& call);

// store_queries.cpp: what the command line needs beyond S3.
Task<Status> query_settings(Call& call);
Task<Status> query_entry(Call& call);
Task<Status> query_directory(Call& call);
Task<Status> query_events(Call& call);
Task<Status> query_copy_check(Call& call);

// Selects the operation and runs it within the key's limits.
Task<Status> dispatch_call(Call& call);

}  // namespace paldera::s3
