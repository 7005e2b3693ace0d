// What is left of agents when they are drawn as trees: a place, a thickness, a type and a parent.
#pragma once

#include "output/export/export.hpp"

namespace halo {

struct Joint {
  Id id;
  Id parent;  ///< none in a root
  Vec3 position;
  float diameter = 0;  ///< NaN if it is not known
  int32_t type = 0;
};

/// Whether any kind has the parent field, as a single Id.
bool has_links(const World& world, const LinkFields& fields);

/// The fields of a kind that may give its thickness. It is known if there is exactly one.
std::vector<const Field*> thickness_fields(const Table& table, const LinkFields& names);

/// Like `scan`, with the joints of each chunk that are of the order's kinds, box and part. No sample is
/// taken.
void scan_joints(SavedRun& run, const Manifest& state, const ExportOrder& order, Workers& workers,
                 const std::function<std::function<void()>(std::vector<Joint>)>& convert);

}  // namespace halo
