#pragma once

#include <string>
#include <vector>

#include "http/server.h"

// Lets the pages of the configured origins read objects and feeds. Their requests still need a signature.
namespace paldera::s3 {

// True for "scheme://host[:port]" as a browser sends it: in lower case, with no path and no default port.
bool is_valid_origin(const std::string& origin);
// Adds the CORS fields to whichever response the request gets, errors included.
void add_cors_fields(http::Exchange& exchange, const std::vector<std::string>& allowed_origins);
// Answers an OPTIONS request, which has no signature.
Task<Status> answer_preflight(http::Exchange& exchange, const std::vector<std::string>& allowed_origins);

}  // namespace paldera::s3
