// The options that say what a run records.
#pragma once

#include "cli/options/model_options.hpp"
#include "cluster/run.pb.h"

namespace halo::cli {

struct RecordFlags {
  std::vector<std::string> frames;
  bool lineage = false;
  std::vector<std::string> lineage_kinds;
  bool continues_origin = false;  ///< with no flag, the run records what its origin did

  void add_to(CLI::App& command);
  bool is_given() const { return !frames.empty() || lineage || !lineage_kinds.empty(); }
  /// `origin` may be null. Throws BadInput.
  void write_to(RunDefinition& run, const World& world, const RunDefinition* origin) const;
};

}  // namespace halo::cli
