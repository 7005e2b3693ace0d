#include "cli/local/two_trials.hpp"

#include <bit>

#include "output/import/import.hpp"

namespace halo::cli {
namespace {

std::optional<Digest> digest_unless_failed(Trial& trial, uint64_t step) try {
  return trial.step_to(step);
} catch (const ShortOfMemory&) {
  throw;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

/// Of the part of the world in which the state has anything.
Box extent_of(const Manifest& state, const World& world) {
  Box extent{world.size, {}};
  for (const Shard& shard : state.shards) {
    for (size_t axis = 0; axis < 3; ++axis) {
      extent.low[axis] = std::max(0.0, std::min(extent.low[axis], shard.box.low[axis]));
      extent.high[axis] = std::min(world.size[axis], std::max(extent.high[axis], shard.box.high[axis]));
    }
  }
  return extent;
}

/// One of `count` boxes that fill all space, and share `extent` equally. `count` is a power of two. Boxes
/// with near numbers lie far apart.
Box window_of(Box extent, uint64_t number, uint64_t count) {
  Box window = everywhere;
  for (uint64_t bit = 1; bit < count; bit *= 2) {
    const Vec3 size = extent.size();
    const size_t axis = std::ranges::max({0, 1, 2}, {}, [&](size_t one) { return size[one]; });
    const auto face = (number & bit) != 0 ? &Box::low : &Box::high;
    (window.*face)[axis] = (extent.*face)[axis] = extent.centre()[axis];
  }
  return window;
}

}  // namespace

void TwoTrials::step_towards(uint64_t last_step) {
  const uint64_t stride = ours.updates < updates_compared_singly ? 1 : steps_ / 2 + 1;
  const uint64_t next = std::min(last_step, agreement.last_state + stride);
  steps_ += stride;
  const std::optional<Digest> one = digest_unless_failed(ours, next),
                              other = digest_unless_failed(theirs, next);
  have_both_failed = !one && !other;
  agreement.has_parted = have_both_failed || one != other;
  if (!agreement.has_parted) agreement.last_state = next;
}

StepsToCome::StepsToCome(std::shared_ptr<SavedRun> run, const Manifest& state, ModelPtr model, Seed seed,
                         const TrialRoom& room)
    : run_(std::move(run)), state_(state), model_(std::move(model)), seed_(seed), room_(room) {
  if (!room.holds(3)) return;
  whole_ = start_at(run_, state, model_);
  whole_->seed = seed;
}

bool StepsToCome::show_effect(const ModelChange& change, uint64_t last_step, uint64_t most_updates) {
  if (whole_) {
    // If the true state makes a model fail, the run itself will say why.
    const Seen seen = compare(change, *whole_, last_step, most_updates);
    if (seen != Seen::too_little_memory) return seen != Seen::no_effect;
    whole_.reset();
  }
  return windows_show_effect(change, last_step, std::min(most_updates, 16 * updates_always_tried));
}

StepsToCome::Seen StepsToCome::compare(const ModelChange& change, const TrialStart& start, uint64_t last_step,
                                       uint64_t most_updates) const {
  const auto step_both = [&] {
    TwoTrials both(change.with(), change.without(), start, room_);
    const uint64_t& step = both.agreement.last_state;
    while (step < last_step && both.ours.updates < most_updates &&
           !(both.ours.has_met_ending() && step > 2 * start.step)) {
      both.step_towards(last_step);
      if (both.have_both_failed) return Seen::failure;
      if (both.agreement.has_parted || both.ours.has_met_ending() != both.theirs.has_met_ending() ||
          (change.counts_observables && both.ours.observed != both.theirs.observed))
        return Seen::effect;
    }
    return Seen::no_effect;
  };
  const std::optional<std::string> answer = try_apart([&] {
    try {
      return std::string{static_cast<char>(step_both())};
    } catch (const ShortOfMemory&) {
      return std::string{static_cast<char>(Seen::too_little_memory)};
    }
  });
  return answer ? static_cast<Seen>(answer->front()) : Seen::failure;
}

/// The first windows go far, for an effect that is late. The others take a few steps, for one that is rare.
bool StepsToCome::windows_show_effect(const ModelChange& change, uint64_t last_step,
                                      uint64_t most_updates) const {
  constexpr uint64_t least_agents = 64, largest_window = uint64_t{1} << 19, least_steps = 4;
  const uint64_t most_agents = std::min({room_.agents_in_each_of(3) / 2, state_.agents / 2, largest_window});
  if (most_agents < least_agents) return false;
  const uint64_t count = std::bit_ceil(4 * state_.agents / most_agents);
  const Box extent = extent_of(state_, model_->world);
  const Import import = import_state(model_, run_, state_, run_->definition().seed());
  for (uint64_t number = 0, left = most_updates; number < count && left > 0; ++number) {
    TrialStart start{seed_, state_.id.step, import.meter_reach,
                     part_of_state(*model_, *run_, state_, window_of(extent, number, count), most_agents)};
    uint64_t agents = 0;
    for (const Bytes& chunk : *start.chunks) agents += unpack(model_->world, chunk).agents();
    if (agents == 0) continue;
    start.chunks->push_back(pack_globals(model_->world, import.globals));
    const uint64_t in_step = room_.updates_in_step(agents);
    const uint64_t updates =
        in_step * std::min(last_step - start.step, std::max(left / 2 / in_step, least_steps));
    if (compare(change, start, last_step, std::max(updates, left / 2)) == Seen::effect) return true;
    left -= std::min(left, updates);
  }
  return false;
}

}  // namespace halo::cli
