#include "agents/feedback.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "agents/grid_rule.hpp"
#include "agents/model_call.hpp"
#include "agents/plots_near.hpp"
#include "agents/thrown.hpp"
#include "base/error.hpp"
#include "base/memory_credit.hpp"

namespace halo {

bool Moment::ends_run(const World& world) const {
  return std::ranges::any_of(world.endings, [&](const Trigger& trigger) { return fires(trigger); });
}

double Moment::longest_move(const World& world, uint32_t kind) const {
  double longest = world.longest_move;
  for (const detail::LongMove& move : world.long_moves) {
    if (move.kind == kind && fires(move.trigger)) longest = std::max(longest, move.distance);
  }
  return longest;
}

Feedback::Feedback(const World& world, uint64_t state, std::span<const GlobalValue> values)
    : world_(world),
      state_(state),
      next_step_(state),
      observed_(world.observables.size()),
      met_in_(world.conditions.size(), Trigger::never) {
  for (const GlobalValue& value : values) {
    if (value.step >= state) continue;
    if (value.type == GlobalValue::Type::met) {
      met_in_[value.index] = value.step;
    } else {
      observed_[value.index].push_back(value);
    }
  }
  for (std::deque<GlobalValue>& series : observed_) std::ranges::sort(series, {}, &GlobalValue::step);
}

void Feedback::observe(std::span<const double> numbers) {
  size_t at = 0;
  for (uint32_t index = 0; index < observed_.size(); ++index) {
    uint64_t longest_lag = 0;
    for (const detail::ReadingSpec& reading : world_.readings) {
      if (reading.observable == index) longest_lag = std::max<uint64_t>(longest_lag, reading.lag);
    }
    if (at >= numbers.size()) throw Corrupt("a row of the ledger is of another model");
    std::deque<GlobalValue>& series = observed_[index];
    series.push_back({GlobalValue::Type::observed, index, state_, numbers[at]});
    while (!series.empty() && series.front().step + longest_lag <= state_) series.pop_front();
    at += std::max(world_.observables[index].bins, 1);
  }
  ++state_;
}

std::vector<GlobalValue> Feedback::values() const {
  std::vector<GlobalValue> values;
  for (const std::deque<GlobalValue>& series : observed_)
    values.insert(values.end(), series.begin(), series.end());
  for (uint32_t index = 0; index < met_in_.size(); ++index) {
    if (met_in_[index] < state_) values.push_back({GlobalValue::Type::met, index, met_in_[index]});
  }
  return values;
}

uint64_t Feedback::horizon() const {
  uint64_t horizon = UINT64_MAX;
  for (const detail::ReadingSpec& reading : world_.readings)
    horizon = std::min(horizon, state_ + reading.lag);
  return horizon;
}

const GlobalValue* Feedback::find(const detail::ReadingSpec& reading) const {
  const std::deque<GlobalValue>& series = observed_[reading.observable];
  const uint64_t step = next_step_ - reading.lag;  // in the first steps it wraps round, and is not found
  const auto found = std::ranges::lower_bound(series, step, {}, &GlobalValue::step);
  return found != series.end() && found->step == step ? &*found : nullptr;
}

Moment Feedback::next_moment() {
  HALO_CHECK(state_ <= next_step_ && next_step_ < horizon());
  Moment moment{next_step_};
  for (const detail::ReadingSpec& reading : world_.readings) {
    const GlobalValue* observed = find(reading);
    moment.readings.push_back(observed != nullptr ? observed->value : reading.at_first);
  }
  const auto holds = [&](const Condition::Comparison& comparison) {
    const GlobalValue* observed = find(world_.readings[comparison.reading.index]);
    return observed != nullptr && comparison.holds_for(observed->value);
  };
  for (size_t index = 0; index < met_in_.size(); ++index) {
    if (met_in_[index] == Trigger::never && std::ranges::all_of(world_.conditions[index].comparisons, holds))
      met_in_[index] = next_step_;
  }
  moment.met_in = met_in_;
  ++next_step_;
  return moment;
}

bool is_last_state(const World& world, uint64_t state, std::span<const GlobalValue> values) {
  if (state == 0) return false;
  Moment moment{.step = state - 1, .met_in = std::vector(world.conditions.size(), Trigger::never)};
  for (const GlobalValue& value : values) {
    if (value.type == GlobalValue::Type::met) moment.met_in[value.index] = value.step;
  }
  return moment.ends_run(world);
}

std::string name_of(const World& world, const GlobalValue& global) {
  if (global.type == GlobalValue::Type::met)
    return fmt::format("that condition {} was met in step {}", global.index, global.step);
  return fmt::format("the value of '{}' in step {}", world.observables[global.index].name, global.step);
}

void add_agents(const Model& model, Seed seed, const Moment& moment, const std::vector<Box>& boxes,
                detail::Nursery& nursery) {
  const World& world = model.world;
  const auto fill = [&](uint32_t addition, uint64_t plot) {
    MemoryCredit::claim(0);
    try {
      const ModelCall call(model, moment.step + 1, plot);
      model.rules->add_agents(world, addition, seed.value, seed.salted(moment.step), plot, nursery);
      check_float_mode();
    } catch (const std::bad_alloc&) {
      throw;
    } catch (...) {
      throw ModelFailure(
          fmt::format("step {}: adding agents threw in plot {}: {}", moment.step + 1, plot, thrown_text()));
    }
  };
  for (uint32_t index = 0; index < world.additions.size(); ++index) {
    if (!moment.fires(world.additions[index].trigger)) continue;
    std::vector<PlotsNear> filled;
    for (const Box& box : boxes) {
      PlotsNear plots(model.domain, {world.additions[index].box, world.plot_side}, box);
      for (uint64_t place = 0; place < plots.size(); ++place) {
        const uint64_t plot = plots[place];
        if (std::ranges::none_of(filled, [&](const PlotsNear& some) { return some.contains(plot); }))
          fill(index, plot);
      }
      filled.push_back(std::move(plots));
    }
  }
}

VoxelRange voxels_changed(const World& world, const detail::GridChange& change) {
  Box closed = change.box;
  for (size_t axis = 0; axis < 3; ++axis) closed.high[axis] = std::nextafter(closed.high[axis], INFINITY);
  return voxels_in(world, change.grid, closed);
}

double changed_value(const World& world, const detail::GridChange& change, uint64_t step, double value,
                     Vec3 centre) {
  const auto failure = [&](std::string_view what) {
    return ModelFailure(fmt::format("step {}: the change of grid '{}' at ({:g}, {:g}, {:g}) {}", step + 1,
                                    world.grids[change.grid].name, centre.x, centre.y, centre.z, what));
  };
  try {
    const ModelCall call(world.grids[change.grid], step + 1, centre);
    value = change.new_value(value, centre);
    check_float_mode();
  } catch (...) {
    throw failure(fmt::format("threw: {}", thrown_text()));
  }
  if (!std::isfinite(value)) throw failure("gave a value that is NaN or infinite");
  if (value < 0 && belongs_to_substance(world, change.grid))
    throw failure("gave a negative concentration; use std::max(0.0, ...)");
  return value;
}

}  // namespace halo
