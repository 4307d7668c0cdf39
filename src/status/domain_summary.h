#pragma once

#include <string>
#include <vector>

#include "proto/admin.pb.h"

// What the status says about hosts and racks, for the command line and the status page.
namespace paldera {

struct DomainAlert {
  bool is_critical = false;
  std::string text;
};

// For example "any host and 3 disks; any rack and 2 disks".
std::string describe_survival(const pb::DomainStatus& domains);
std::vector<DomainAlert> list_domain_alerts(const pb::DomainStatus& domains);

}  // namespace paldera
