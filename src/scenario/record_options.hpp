// What a user has asked a run to record.
#pragma once

#include "cluster/run.pb.h"
#include "scenario/model_options.hpp"

namespace halo {

struct RecordFlags {
  std::vector<std::string> frames;
  bool lineage = false;
  std::vector<std::string> lineage_kinds;
  bool continues_origin = false;  ///< with no flag, the run records what its origin did

  bool is_given() const { return !frames.empty() || lineage || !lineage_kinds.empty(); }
  /// `origin` may be null. Throws BadInput.
  void write_to(RunDefinition& run, const World& world, const RunDefinition* origin) const;
};

}  // namespace halo
