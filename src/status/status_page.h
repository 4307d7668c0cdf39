#pragma once

#include <optional>
#include <string>

#include "proto/admin.pb.h"
#include "status/dataset_lag.h"

// Whole HTML documents, whose only asset is /status.js. They show everything that they are given.
namespace paldera {

// A beamline without a name is shown with its rate and state only. `lags` is absent for a viewer without a valid token.
// A `token_error` adds the form for another token.
std::string format_status_page(const pb::SiteStatus& status, const pb::SiteSettings& settings,
                               const std::optional<Result<LagReport>>& lags, std::string_view token_error = {});
std::string format_unavailable_page(const Error& error, std::string_view token_error);
std::string format_token_page();

}  // namespace paldera
