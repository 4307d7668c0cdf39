#include "cli/exit_status.h"

#include <cstdio>

#include "base/log.h"

namespace paldera {

int get_exit_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return kExitUsage;
    case ErrorCode::kNotFound:
      return kExitNotFound;
    case ErrorCode::kNotReplicated:
    case ErrorCode::kPrimaryUnreachable:
      return kExitNotReplicated;
    case ErrorCode::kFull:
      return kExitFull;
    default:
      return kExitFailure;
  }
}

void print_notice(std::string_view message) {
  std::fputs(fmt::format("paldera: {}\n", escape_control_characters(message)).c_str(), stderr);
}

void print_error(const Error& error) { print_notice(error.message); }

}  // namespace paldera
