#pragma once

#include <cstdlib>

// An integer from the environment variable X_`name`, for one experiment.
#define EXPERIMENT_VALUE(name, default_value)                    \
  ([] {                                                          \
    static const long value = [] {                               \
      const char* text = std::getenv("X_" #name);                \
      return text != nullptr ? std::atol(text) : default_value;  \
    }();                                                         \
    return value;                                                \
  }())
