// One grid, a voxel at a time, as docs/semantics.md defines it.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/feedback.hpp"
#include "agents/grid_rule.hpp"
#include "numerics/substance_rule.hpp"

namespace halo {

class PlainGrid {
 public:
  /// Holds at least the voxels whose centres are in `part`. Any other reads as 0. `world` must outlive this,
  /// and so must `substance`, if the grid has the values or the means of one.
  PlainGrid(const World& world, uint32_t index, const std::vector<Box>& part,
            const SubstanceRule* substance = nullptr);

  void generate();
  void load(const GridPart& part);

  /// `voxel` may lie one beyond a wall.
  double value(Voxel voxel) const;
  double concentration(Vec3 position) const;
  Vec3 gradient(Vec3 position) const;

  /// Takes effect in step().
  void deposit(Vec3 position, double amount, double uptake);
  void step(const World& world, const Moment& moment);

  /// For a substance, which advances before step(): removes a voxel's deposits, and gives their two sums.
  std::pair<double, double> take_deposits(Voxel voxel);

  /// Only if all of it is held.
  GridPart whole() const { return {index_, {{}, rule_.voxels}, values_.data()}; }

 private:
  struct Location {
    Voxel voxel;
    Vec3 fraction;  ///< of the way through the voxel
    bool has_barrier = false;
  };
  struct Deposits {
    std::vector<double> amounts, uptakes;
  };
  static constexpr size_t not_held = ~size_t{0};

  bool holds_means() const { return substance_ != nullptr && substance_->handle.mean == index_; }
  Location locate(Vec3 position) const;
  size_t slot(Voxel voxel) const;
  template <class Visit>
  void for_each_held(Visit visit) const;
  template <class Read>
  double blend_along(size_t axis, const Location& at, Voxel from, Read read) const;
  /// The voxel between the walls for which this one stands.
  Voxel within(Voxel voxel) const;
  double weight_in_reading(Voxel own, Voxel other) const;
  double rise_in_reading(Voxel own, Voxel other) const;
  double read_from(const Location& at, Voxel voxel) const;
  double diffused(Voxel voxel) const;
  void change(const World& world, const Moment& moment);

  const GridSettings* settings_;
  uint32_t index_;
  GridRule rule_;
  const SubstanceRule* substance_;
  std::array<std::vector<int32_t>, 3> held_;  ///< the coordinates held on each axis, rising
  std::array<std::vector<size_t>, 3> ranks_;  ///< each coordinate's place in `held_`
  std::vector<double> values_, sources_;
  std::vector<double> relative_;  ///< a substance's `relative_diffusion`, if it has that
  std::map<size_t, Deposits> deposits_;
};

}  // namespace halo
