#pragma once

#include "base/result.h"

namespace paldera {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitNotFound = 3;
inline constexpr int kExitNotReplicated = 4;
inline constexpr int kExitFull = 5;

int get_exit_status(ErrorCode code);
// Writes one line to standard error, with control characters escaped.
void print_error(const Error& error);
void print_notice(std::string_view message);

}  // namespace paldera
