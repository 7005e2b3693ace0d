// The ways in which things go wrong, and the check that stays on in release builds.
#pragma once

#include <stdexcept>

namespace halo {

/// The user gave something that cannot work. The text says what to change. Exit code 2.
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Bytes from a socket or a disk are not what they claim to be.
struct Corrupt : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A model broke a rule or threw. The text names the agent and the step. Trying again cannot help.
struct ModelFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// This node lacks the memory. A larger one may do.
struct OutOfMemory : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace halo

/// Stops the process if an invariant of the engine is broken. Never use it on outside input.
#define HALO_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::halo::check_failed(#condition, __FILE__, __LINE__))
