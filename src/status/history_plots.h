#pragma once

#include "proto/admin.pb.h"
#include "status/html.h"

namespace paldera {

// Plots of `status.history` over the hour before its measurement: rates, flash, close p99 and stalls.
Html render_history_plots(const pb::SiteStatus& status);

}  // namespace paldera
