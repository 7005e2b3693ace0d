// Where to cut a box so that each side gets its share of the load.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "balance/loads.hpp"

namespace halo {

/// How much of one amount lies below each place on one axis of a box.
class Profile {
 public:
  /// The loads must lie in the box. A trace is spread over all of it, so that empty space is shared too.
  Profile(const Box& box, size_t axis, const Loads& loads, double Load::*amount);

  double total() const { return below_.back(); }
  double below(double place) const { return interpolate(places_, below_, place); }
  /// The inverse of below(), kept within the box.
  double place_of(double amount) const { return interpolate(below_, places_, amount); }

 private:
  static double interpolate(const std::vector<double>& from, const std::vector<double>& to, double at);

  std::vector<double> places_, below_;
};

/// What a node, or a group of nodes, should get of a box.
struct Claim {
  NodeIndex node = 0;
  double weight = 0;      ///< its share of the work follows this
  double most_bytes = 0;  ///< and gives way to this
  Vec3 home;              ///< it would like to be near here
};

/// The weights and limits of all of them.
Claim sum_of(std::span<const Claim> claims);

/// The place nearest to `cut` that leaves neither side with too many bytes or, if there is none, that
/// leaves them equally full.
double fit_memory(double cut, const Profile& bytes, const Claim& lower, const Claim& upper);

/// Splits a leaf at `cut`, or just inside the leaf if `cut` is not, and the loads with it.
/// Returns the lower leaf, or 0 if the leaf is too thin to cut.
BoxTree::Index split(BoxTree& tree, BoxTree::Index leaf, size_t axis, double cut, Loads& lower, Loads& upper);

/// Cuts a leaf into one box for each claim, halving it again and again across the load's longest extent.
void bisect(BoxTree& tree, BoxTree::Index leaf, Loads loads, std::span<Claim> claims);

}  // namespace halo
