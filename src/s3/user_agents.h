#pragma once

#include <boost/algorithm/string/predicate.hpp>

#include "http/message.h"

// The clients that the gateway recognizes by their User-Agent field.
namespace paldera::s3 {

inline bool user_agent_contains(const http::Fields& request_fields, std::string_view text) {
  return boost::icontains(request_fields.get_value("user-agent"), text);
}

// s5cmd 2.3 has the user agent of version 1 of the AWS SDK for Go.
inline bool may_be_s5cmd(const http::Fields& request_fields) {
  return user_agent_contains(request_fields, "aws-sdk-go/") || user_agent_contains(request_fields, "s5cmd");
}

// The aws cli names its command.
inline bool is_aws_sync(const http::Fields& request_fields) { return user_agent_contains(request_fields, "s3.sync"); }

// boto3, s3fs and the aws cli.
inline bool uses_botocore(const http::Fields& request_fields) {
  return user_agent_contains(request_fields, "botocore") || user_agent_contains(request_fields, "aws-cli/");
}

// With its default user agent. See also requires_md5().
inline bool names_rclone(const http::Fields& request_fields) { return user_agent_contains(request_fields, "rclone"); }

}  // namespace paldera::s3
