#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "proto/admin.pb.h"

// The one assessment of a site's health, which the command line, the status page, the metrics and the alerts show.
namespace paldera {

enum class Severity { kOk, kWarning, kCritical };

struct HealthCondition {
  std::string_view name;
  Severity severity;
  // One line for each instance; none if the condition does not hold. It names only what `status` names.
  std::vector<std::string> (*describe)(const pb::SiteStatus& status);
};

struct HealthFinding {
  const HealthCondition* condition;
  std::string text;
};

struct Health {
  Severity severity = Severity::kOk;
  std::vector<HealthFinding> findings;  // The critical ones first.
};

// Each has a rule in packaging/prometheus-alerts.yml.
std::span<const HealthCondition> list_health_conditions();
Health assess_health(const pb::SiteStatus& status);
// "ok", "warning" or "critical".
std::string_view get_severity_name(Severity severity);

}  // namespace paldera
