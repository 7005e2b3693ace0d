// What is left of agents when they are drawn as trees: a place, a thickness, a type and a parent.
#pragma once

#include "output/export/export.hpp"

namespace halo {

struct Joint {
  Id id;
  Id parent;  ///< none in a root
  Vec3 position;
  float diameter = 1;
  int32_t type = 0;
};

/// Whether any kind has the parent field, as a single Id.
bool has_links(const World& world, const LinkFields& fields);

/// Calls `visit` for each agent of the order's kinds, box and part, on this thread. No sample is taken.
void for_each_joint(SavedRun& run, const Manifest& state, const ExportOrder& order, Workers& workers,
                    const std::function<void(const Joint&)>& visit);

}  // namespace halo
