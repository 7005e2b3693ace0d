// Finds where a substance is sealed in, and makes corrections that cross no wall.
//
// Coarse levels do not see a thin wall, so multigrid carries substance through it. A *local* correction is
// each voxel's residual over its diagonal, and moves nothing but through open faces.
//
// A voxel *has a way out* if diffusion leads from it to a voxel where substance is removed. Only those of a
// steady substance without decay can lack one. Their equations then hold for any mass, so all of them take
// the same divisor, with which corrections keep the mass that is there.
#pragma once

#include "solver/equations.hpp"

namespace halo {

class GridSurvey {
 public:
  /// Gives all nodes the same findings, and prepares for `correct`.
  Task run(Mail& mail, const Partition& partition, size_t fan_out, const Equations& equations,
           const TileArrays& start, Findings& findings);

  /// Sets the correction in our tiles, and one voxel round them.
  void correct(const Partition& partition, const Processors& processors, const TileArrays& residual,
               TileArrays& correction) const;

  /// The scale of each residual's rounding error, or 0 for a voxel that is fixed or has no way out.
  const TileArrays& scales() const { return scales_; }

  /// Sets Findings::jump on all nodes.
  Task find_jump(Mail& mail, const Partition& partition, size_t fan_out, const Equations& equations,
                 const TileArrays& values, Findings& findings) const;

  uint64_t memory_bytes() const { return memory_bytes_of(factors_) + memory_bytes_of(scales_); }

 private:
  /// On the residuals. During a survey, 1 for each voxel that is known to have a way out, and 0 for the
  /// others.
  TileArrays factors_;
  TileArrays scales_;
};

}  // namespace halo
