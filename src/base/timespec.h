#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>

namespace paldera {

inline timespec to_timespec(std::int64_t unix_ns) {
  constexpr std::int64_t kNanosecondsPerSecond = std::nano::den;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(unix_ns));
  return {seconds.count(), (unix_ns % kNanosecondsPerSecond + kNanosecondsPerSecond) % kNanosecondsPerSecond};
}

// Saturates outside the years 1678 to 2262.
inline std::int64_t from_timespec(const timespec& time) {
  constexpr std::int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return std::clamp<std::int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * std::nano::den + time.tv_nsec;
}

}  // namespace paldera
