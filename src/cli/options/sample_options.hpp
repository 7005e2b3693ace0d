// The --sample part of halo verify.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "output/sample.hpp"

namespace CLI {
class App;
}

namespace halo::cli {

struct SampleOptions {
  bool wanted = false;
  std::string model;                                   ///< as renewed_model takes it
  SampleOrder order{.threads = 0, .memory_bytes = 0};  ///< zeros stand for what the machine has
  std::vector<std::array<double, 3>> centres;

  void add_to(CLI::App& command);

  /// Prints each window's result, and throws unless all of them agree.
  void check(SavedRun& run, std::optional<uint64_t> step, bool json) const;
};

}  // namespace halo::cli
