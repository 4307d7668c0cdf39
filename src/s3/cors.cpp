#include "s3/cors.h"

#include <algorithm>

namespace paldera::s3 {
namespace {

constexpr char kPreflightLifetimeSeconds[] = "600";

bool has_allowed_origin(const http::Fields& fields, const std::vector<std::string>& allowed_origins) {
  return std::ranges::count(allowed_origins, fields.get_value("origin")) > 0;
}

}  // namespace

bool is_valid_origin(const std::string& origin) {
  const Result<http::Url> url = http::parse_url(origin);
  return url.is_ok() && origin == (url->uses_tls ? "https://" : "http://") + url->authority &&
         url->authority.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_:[]") == std::string::npos &&
         !origin.ends_with(url->uses_tls ? ":443" : ":80");
}

void add_cors_fields(http::Exchange& exchange, const std::vector<std::string>& allowed_origins) {
  if (allowed_origins.empty()) return;
  exchange.add_response_field("Vary", "Origin");
  const http::Request& request = exchange.get_request();
  if (!has_allowed_origin(request.fields, allowed_origins)) return;
  exchange.add_response_field("Access-Control-Allow-Origin", std::string(request.fields.get_value("origin")));
  exchange.add_response_field("Access-Control-Expose-Headers", "*");
}

Task<Status> answer_preflight(http::Exchange& exchange, const std::vector<std::string>& allowed_origins) {
  const http::Fields& fields = exchange.get_request().fields;
  if (!has_allowed_origin(fields, allowed_origins)) {
    co_return make_error(ErrorCode::kPermissionDenied, "origin '{}' is not in s3_cors_origins",
                         fields.get_value("origin"));
  }
  if (const std::string_view method = fields.get_value("access-control-request-method");
      method != "GET" && method != "HEAD") {
    co_return make_error(ErrorCode::kPermissionDenied, "another origin may send GET and HEAD, not '{}'", method);
  }
  // The wildcard does not cover Authorization.
  co_return co_await exchange.send_response({204,
                                             {{"Access-Control-Allow-Methods", "GET, HEAD"},
                                              {"Access-Control-Allow-Headers", "*, Authorization"},
                                              {"Access-Control-Max-Age", kPreflightLifetimeSeconds}}});
}

}  // namespace paldera::s3
