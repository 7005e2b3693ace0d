#include "solver/grid_survey.hpp"

#include <cmath>

namespace halo {
namespace {

Voxel across(Voxel voxel, size_t face) {
  voxel[face / 2] += face % 2 == 0 ? -1 : 1;
  return voxel;
}

/// Marks each voxel of a tile that has a way out within it, or through a marked voxel next to it. False if
/// all of those were marked already.
bool mark_ways_out(const Mesh& mesh, const Equations& equations, const TileArrays& start, size_t tile,
                   const VoxelRange& range, VoxelArray& marks) {
  VoxelArray open_faces(mesh, range);
  bool has_marked = false;
  equations.for_each_equation(start, tile, range, [&](Voxel voxel, const Equations::Terms& terms) {
    for (size_t face = 0; face < 6; ++face) *open_faces.at(voxel) += terms.links[face] > 0 ? 1 << face : 0;
    if (terms.is_fixed || terms.removal > 0) has_marked |= std::exchange(*marks.at(voxel), 1) == 0;
  });
  const auto for_each_next = [&](Voxel voxel, const auto& visit) {
    for (size_t face = 0; face < 6; ++face) {
      if ((static_cast<unsigned>(*open_faces.at(voxel)) >> face & 1) != 0) visit(across(voxel, face));
    }
  };
  std::vector<Voxel> front;
  const auto mark = [&](Voxel voxel) {
    if (!contains(range, voxel) || std::exchange(*marks.at(voxel), 1) != 0) return;
    front.push_back(voxel);
    has_marked = true;
  };
  for_each_voxel(range, [&](Voxel voxel) {
    if (*marks.at(voxel) != 0) return;
    for_each_next(voxel, [&](Voxel next) {
      if (*marks.at(next) != 0) mark(voxel);
    });
    while (!front.empty()) {
      const Voxel last = front.back();
      front.pop_back();
      for_each_next(last, mark);
    }
  });
  return has_marked;
}

void note(const Equations::Terms& terms, bool has_way_out, Findings& findings) {
  if (terms.is_fixed) return;
  const auto raise = [&](Findings::Maximum maximum, double value) {
    findings.maxima[maximum] = std::max(findings.maxima[maximum], value);
  };
  if (terms.diffusive == 0 || !has_way_out) raise(Findings::sealed, 1);
  if (terms.removal > 0) raise(Findings::removes, 1);
  if (!has_way_out && (terms.gain > 0 || terms.removal > 0)) raise(Findings::piles_up, 1);
  if (!has_way_out) raise(Findings::enclosed, terms.diagonal);
  if (has_way_out) raise(Findings::retention, terms.removal > 0 ? terms.diagonal / terms.removal : INFINITY);
  raise(Findings::fastest, terms.diffusive);
  if (terms.diagonal > 0) raise(Findings::slowest, 1 / terms.diagonal);
}

}  // namespace

Task GridSurvey::run(Mail& mail, const Partition& partition, size_t fan_out, const Equations& equations,
                     const TileArrays& start, Findings& findings) {
  const Mesh& mesh = partition.shape.mesh;
  factors_ = arrays_for(mesh, partition.held, partition.self);
  fit_arrays(scales_, mesh, partition.held, partition.self);
  for (bool settled = false; !settled;) {
    findings = {};
    if (equations.has_wall()) findings.maxima[Findings::sealed] = 1;
    for (size_t tile = 0; tile < factors_.size(); ++tile) {
      const VoxelRange& range = partition.own[tile];
      if (mark_ways_out(mesh, equations, start, tile, range, factors_[tile]))
        findings.maxima[Findings::grown] = 1;
      equations.for_each_equation(start, tile, range, [&](Voxel voxel, const Equations::Terms& terms) {
        note(terms, *factors_[tile].at(voxel) != 0, findings);
      });
    }
    std::vector<Task> tasks;
    tasks.push_back(partition.margins.run(mail, factors_, factors_));
    tasks.push_back(all_reduce(mail, partition.nodes, fan_out, findings));
    while (run_all(tasks)) co_yield next_round;
    // If no voxel that has a neighbour is left unmarked, there is nothing more to find.
    settled = findings.maxima[Findings::grown] == 0 || findings.maxima[Findings::enclosed] == 0;
  }
  for (size_t tile = 0; tile < factors_.size(); ++tile) {
    const auto set_factor = [&](Voxel voxel, const Equations::Terms& terms) {
      double& factor = *factors_[tile].at(voxel);
      *scales_[tile].at(voxel) =
          factor != 0 && !terms.is_fixed ? std::max(terms.diagonal, findings.maxima[Findings::enclosed]) : 0;
      const double divisor = factor != 0 ? terms.diagonal : findings.maxima[Findings::enclosed];
      factor = divisor > 0 ? 1 / divisor : 0;
    };
    equations.for_each_equation(start, tile, mesh.widened(partition.own[tile], Multigrid::margin),
                                set_factor);
  }
}

Task GridSurvey::find_jump(Mail& mail, const Partition& partition, size_t fan_out, const Equations& equations,
                           const TileArrays& values, Findings& findings) const {
  double& jump = findings.maxima[Findings::jump];
  for (size_t tile = 0; tile < scales_.size(); ++tile) {
    equations.for_each_equation(
        values, tile, partition.own[tile], [&](Voxel voxel, const Equations::Terms& terms) {
          for (size_t face = 1; face < 6 && *scales_[tile].at(voxel) == 0; face += 2) {
            if (terms.links[face] > 0)
              jump =
                  std::max(jump, std::abs(*values[tile].at(voxel) - *values[tile].at(across(voxel, face))));
          }
        });
  }
  for (Task task = all_reduce(mail, partition.nodes, fan_out, findings); task.run();) co_yield next_round;
}

void GridSurvey::correct(const Partition& partition, const Processors& processors, const TileArrays& residual,
                         TileArrays& correction) const {
  for (size_t tile = 0; tile < factors_.size(); ++tile) {
    processors.for_each_row(
        partition.shape.mesh.widened(partition.own[tile], 1), [&](Voxel first, size_t width) {
          const double *factors = factors_[tile].at(first), *from = residual[tile].at(first);
          double* const to = correction[tile].at(first);
          for (size_t i = 0; i < width; ++i) to[i] = factors[i] * from[i];
        });
  }
}

}  // namespace halo
