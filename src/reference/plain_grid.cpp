#include "reference/plain_grid.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "agents/exact_total.hpp"

namespace halo {
namespace {

Voxel moved(Voxel voxel, size_t axis, int32_t by) {
  voxel[axis] += by;
  return voxel;
}

double blend(double from, double to, double weight) { return from + weight * (to - from); }

}  // namespace

PlainGrid::PlainGrid(const World& world, uint32_t index, const std::vector<Box>& part,
                     const SubstanceRule* substance)
    : settings_(&world.grids[index]), index_(index), rule_(grid_rule(world, index)), substance_(substance) {
  for (size_t axis = 0; axis < 3; ++axis) {
    for (int32_t i = 0; i < rule_.voxels[axis]; ++i) {
      const double centre = rule_.centre({i, i, i})[axis];
      const bool held = std::ranges::any_of(
          part, [&](const Box& box) { return box.low[axis] <= centre && centre <= box.high[axis]; });
      ranks_[axis].push_back(held ? held_[axis].size() : not_held);
      if (held) held_[axis].push_back(i);
    }
  }
  for_each_held([&](Voxel voxel) { sources_.push_back(source_value(*settings_, rule_, voxel)); });
  values_.resize(sources_.size());
  if (substance != nullptr && !holds_means() && substance->settings->relative_diffusion)
    for_each_held([&](Voxel voxel) { relative_.push_back(substance->relative_diffusion_to_read(voxel)); });
}

template <class Visit>
void PlainGrid::for_each_held(Visit visit) const {
  for (const int32_t z : held_[2]) {
    for (const int32_t y : held_[1]) {
      for (const int32_t x : held_[0]) visit(Voxel{x, y, z});
    }
  }
}

size_t PlainGrid::slot(Voxel voxel) const {
  const size_t x = ranks_[0][voxel[0]], y = ranks_[1][voxel[1]], z = ranks_[2][voxel[2]];
  if (x == not_held || y == not_held || z == not_held) return not_held;
  return x + held_[0].size() * (y + held_[1].size() * z);
}

void PlainGrid::generate() {
  if (holds_means()) return;
  for_each_held([&](Voxel voxel) {
    values_[slot(voxel)] =
        substance_ != nullptr ? substance_->initial(voxel) : initial_value(*settings_, rule_, voxel);
  });
}

void PlainGrid::load(const GridPart& part) {
  const double* next = part.values;
  for_each_voxel(part.range, [&](Voxel voxel) {
    if (const size_t at = slot(voxel); at != not_held) values_[at] = *next;
    ++next;
  });
}

Voxel PlainGrid::within(Voxel voxel) const {
  for (size_t axis = 0; axis < 3; ++axis) {
    const int32_t last = rule_.voxels[axis] - 1;
    if (voxel[axis] < 0 || voxel[axis] > last)
      voxel[axis] = (voxel[axis] < 0) == (rule_.walls[axis] == GridWall::periodic) ? last : 0;
  }
  return voxel;
}

double PlainGrid::value(Voxel voxel) const {
  std::array<FaceRule, 3> crossed{};
  for (size_t axis = 0; axis < 3; ++axis) {
    if (voxel[axis] >= 0 && voxel[axis] < rule_.voxels[axis]) continue;
    crossed[axis] = substance_ != nullptr ? substance_->faces[axis][voxel[axis] < 0 ? 0 : 1]
                                          : FaceRule{rule_.walls[axis], rule_.wall_value};
  }
  const size_t at = slot(within(voxel));
  double result = at == not_held ? 0 : values_[at];
  for (const FaceRule& face : crossed) {
    if (face.wall == GridWall::fixed) result = 2 * face.value - result;
  }
  return result;
}

PlainGrid::Location PlainGrid::locate(Vec3 position) const {
  Location at;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double place = rule_.spacing[axis] == 0
                             ? 0.5
                             : std::min<double>(position[axis] / rule_.spacing[axis], rule_.voxels[axis]);
    at.voxel[axis] = std::min(static_cast<int32_t>(place), rule_.voxels[axis] - 1);
    at.fraction[axis] = place - at.voxel[axis];
  }
  if (relative_.empty()) return at;
  std::vector<double> near;
  for_each_voxel({{-1, -1, -1}, {2, 2, 2}}, [&](Voxel off) {
    const Voxel other{at.voxel[0] + off[0], at.voxel[1] + off[1], at.voxel[2] + off[2]};
    near.push_back(weight_in_reading(other, other));
  });
  at.has_barrier = SubstanceRule::is_barrier(std::ranges::min(near), std::ranges::max(near));
  return at;
}

double PlainGrid::weight_in_reading(Voxel own, Voxel other) const {
  const size_t at = slot(within(other));
  const double relative = at == not_held ? 1 : relative_[at];
  std::vector<double> ways;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (other[axis] != own[axis])
      ways.push_back(weight_in_reading(own, moved(other, axis, own[axis] - other[axis])));
  }
  return ways.size() < 2 ? relative : std::min(relative, std::ranges::max(ways));
}

/// How far above `own` the voxel `other` counts, so that a reading where they meet is the weighted mean
/// there.
double PlainGrid::rise_in_reading(Voxel own, Voxel other) const {
  VoxelRange box;
  for (size_t axis = 0; axis < 3; ++axis) box.high[axis] = other[axis] == own[axis] ? 1 : 2;
  double weights = 0, sum = 0, counted = 0;
  for_each_voxel(box, [&](Voxel voxel) {
    for (size_t axis = 0; axis < 3; ++axis) voxel[axis] = voxel[axis] == 0 ? own[axis] : other[axis];
    weights += weight_in_reading(own, voxel);
    sum += weight_in_reading(own, voxel) * (value(voxel) - value(own));
    if (voxel != other) counted += rise_in_reading(own, voxel);
  });
  return static_cast<double>(box.count()) * (weight_in_reading(own, own) > 0 ? sum / weights : 0) - counted;
}

double PlainGrid::read_from(const Location& at, Voxel voxel) const {
  return at.has_barrier ? value(at.voxel) + rise_in_reading(at.voxel, voxel) : value(voxel);
}

/// Blends what `read` gives for `from`, and for the next voxel on the side where the position lies.
template <class Read>
double PlainGrid::blend_along(size_t axis, const Location& at, Voxel from, Read read) const {
  const double off_centre = at.fraction[axis] - 0.5;
  return blend(read(from), read(moved(from, axis, off_centre < 0 ? -1 : 1)), std::abs(off_centre));
}

double PlainGrid::concentration(Vec3 position) const {
  if (holds_means()) return value(locate(position).voxel);
  const Location at = locate(position);
  const auto on_point = [&](Voxel voxel) { return read_from(at, voxel); };
  const auto on_line = [&](Voxel voxel) { return blend_along(0, at, voxel, on_point); };
  const auto on_plane = [&](Voxel voxel) { return blend_along(1, at, voxel, on_line); };
  const double blended = blend_along(2, at, at.voxel, on_plane);
  return at.has_barrier ? std::max(0.0, blended) : blended;
}

Vec3 PlainGrid::gradient(Vec3 position) const {
  const Location at = locate(position);
  Vec3 gradient;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (rule_.spacing[axis] == 0) continue;
    const auto on_line = [&](Voxel voxel) {
      const double own = read_from(at, voxel);
      return blend(own - read_from(at, moved(voxel, axis, -1)), read_from(at, moved(voxel, axis, 1)) - own,
                   at.fraction[axis]);
    };
    const auto on_plane = [&](Voxel voxel) { return blend_along(axis == 0 ? 1 : 0, at, voxel, on_line); };
    gradient[axis] = blend_along(axis == 2 ? 1 : 2, at, at.voxel, on_plane) / rule_.spacing[axis];
  }
  return gradient;
}

void PlainGrid::deposit(Vec3 position, double amount, double uptake) {
  if (substance_ != nullptr) substance_->check_rates(amount, uptake);
  check_deposit(amount, uptake);
  const size_t at = slot(locate(position).voxel);
  if (at == not_held) return;
  deposits_[at].amounts.push_back(amount);
  deposits_[at].uptakes.push_back(uptake);
}

std::pair<double, double> PlainGrid::take_deposits(Voxel voxel) {
  const auto taken = deposits_.extract(slot(voxel));
  if (taken.empty()) return {};
  return {exact_sum(taken.mapped().amounts), exact_sum(taken.mapped().uptakes)};
}

double PlainGrid::diffused(Voxel voxel) const {
  const double own = value(voxel);
  const auto inflow = [&](size_t axis) {
    return rule_.coupling[axis] * ((value(moved(voxel, axis, -1)) + value(moved(voxel, axis, 1))) - 2 * own);
  };
  const double next = (rule_.kept * own + ((inflow(0) + inflow(1)) + inflow(2))) + sources_[slot(voxel)];
  return std::abs(next) < GridRule::negligible ? 0 : next;
}

void PlainGrid::change(const World& world, const Moment& moment) {
  for (const detail::GridChange& change : world.grid_changes) {
    if (change.grid != index_ || !moment.fires(change.trigger)) continue;
    const bool has_fixed = substance_ != nullptr && substance_->settings->fixed;
    ExactTotal in_fixed, in_others;
    for_each_voxel(voxels_changed(world, change), [&](Voxel voxel) {
      const size_t at = slot(voxel);
      if (at == not_held) return;
      const double before = values_[at];
      values_[at] = changed_value(world, change, moment.step, before, rule_.centre(voxel));
      if (has_fixed) (substance_->fixed(voxel) ? in_fixed : in_others).add(std::abs(values_[at] - before));
    });
    if (has_fixed) substance_->check_change(moment.step, in_fixed.rounded(), in_others.rounded());
  }
}

void PlainGrid::step(const World& world, const Moment& moment) {
  if (substance_ != nullptr) return change(world, moment);
  std::map<size_t, std::pair<double, double>> shares;
  for (const auto& [at, deposits] : std::exchange(deposits_, {}))
    shares[at] = {exact_sum(deposits.amounts) * rule_.share, exact_sum(deposits.uptakes) * rule_.share};
  std::vector<double> next;
  for (int sub_step = 1; sub_step <= rule_.sub_steps; ++sub_step) {
    next.clear();
    for_each_held([&](Voxel voxel) { next.push_back(diffused(voxel)); });
    values_.swap(next);
    if (sub_step == rule_.sub_steps) change(world, moment);
    for (const auto& [at, share] : shares) values_[at] = (values_[at] + share.first) / (1 + share.second);
  }
}

}  // namespace halo
