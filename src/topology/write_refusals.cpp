#include "topology/write_refusals.h"

#include "topology/datasets.h"

namespace paldera {

Status check_refusals(std::span<const pb::WriteRefusal> refusals, std::string_view path) {
  for (const pb::WriteRefusal& refusal : refusals) {
    if (refusal.beamline_name().empty() || refusal.beamline_name() == get_beamline_name(path)) {
      return make_error(ErrorCode::kFull, "cannot create {}: {}", path, refusal.message());
    }
  }
  return {};
}

}  // namespace paldera
