// Collects what the model has printed from the logs of a local run's nodes.
#pragma once

#include <vector>

#include "access/run_folder.hpp"
#include "agents/model_output.hpp"

namespace halo {

class PrintedLines {
 public:
  /// With `from_start`, the lines of earlier commands in this folder count as new too.
  PrintedLines(RunFolder folder, bool from_start);

  /// Shows the lines that are new since the last call, in order of step, under one limit for all nodes.
  void collect(const ShowLine& show);

 private:
  RunFolder folder_;
  std::map<std::filesystem::path, uintmax_t> bytes_read_;
  PrintLimit limit_;
};

}  // namespace halo
