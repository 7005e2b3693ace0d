#include "branch/two_trials.hpp"

#include <bit>

#include "base/checksum.hpp"
#include "output/import/import.hpp"
#include "reference/reference.hpp"

namespace halo {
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
    size_t axis = size.y > size.x ? 1 : 0;
    if (size.z > size[axis]) axis = 2;
    const auto face = (number & bit) != 0 ? &Box::low : &Box::high;
    (window.*face)[axis] = (extent.*face)[axis] = extent.centre()[axis];
  }
  return window;
}

/// Some steps of one window, by the reference. Substances stand still.
class WindowTrial {
 public:
  WindowTrial(const ModelPtr& model, const TrialStart& start, const Box& window)
      : world_(model->world), window_(window), reference_(model, start.seed, std::vector{window}) {
    reference_.generate(/*agents=*/false);
    for (const Bytes& chunk : *start.chunks) reference_.load(unpack(world_, chunk), start.step);
  }

  /// Makes a step, after which the agents outside `acting` are gone, and sums up all that has come of it.
  std::pair<Digest, uint64_t> step(const Box& acting) {
    allow_step_of(agents());
    reference_.step_within({acting});
    std::vector<double> numbers{reference_.ended() ? 1.0 : 0.0};
    std::ranges::copy(reference_.observations().numbers(), std::back_inserter(numbers));
    for (uint32_t grid = 0; grid < world_.grids.size(); ++grid) {
      for_each_voxel(voxels_in(world_, grid, window_), [&](Voxel voxel) {
        const auto [given, taken] = reference_.take_deposits(grid, voxel);
        numbers.insert(numbers.end(), {reference_.grid(grid).value(voxel), given, taken});
      });
    }
    return {reference_.digest(), checksum(std::as_bytes(std::span(numbers)))};
  }

  uint64_t agents() const { return reference_.ledger().agents; }

 private:
  const World& world_;
  Box window_;
  Reference reference_;
};

Box shrunk_where_cut(Box window, const Domain& domain, double margin) {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (window.size()[axis] < domain.box().size()[axis])
      window.low[axis] += margin, window.high[axis] -= margin;
  }
  return window;
}

/// Agents near a cut lack neighbours, and fail if they have links to those. So a failure shows nothing. With
/// `sheds` no such agent acts, but the window is soon used up.
bool differ_in_window(const ModelChange& change, const TrialStart& start, const Box& window, uint64_t steps,
                      uint64_t most_agents, bool sheds) {
  const ModelPtr one = change.with(), other = change.without();
  const auto rates = [](const auto& substance) {
    const SubstanceSettings& own = substance.settings;
    return std::tuple(own.diffusion, own.decay, own.time_step, own.wall_value);
  };
  if (!std::ranges::equal(one->world.substances, other->world.substances, {}, rates, rates)) return true;
  WindowTrial ours(one, start, window), theirs(other, start, window);
  const Domain& domain = one->domain;
  const double sight = one->world.radius + domain.slack();
  for (double margin = sight; steps > 0 && ours.agents() <= most_agents; --steps) {
    const Box acting = shrunk_where_cut(window, domain, sheds ? margin : 0);
    if (acting.empty()) break;
    if (ours.step(acting) != theirs.step(acting)) return true;
    margin += sight + 2 * domain.longest_move();
  }
  return false;
}

}  // namespace

void TwoTrials::step_towards(uint64_t last_step) {
  const uint64_t stride = ours.updates < updates_compared_singly ? 1 : steps_ / 2 + 1;
  const uint64_t next = std::min(last_step, agreement.last_state + stride);
  steps_ += stride;
  const std::optional<Digest> one = digest_unless_failed(ours, next),
                              other = digest_unless_failed(theirs, next);
  agreement.has_parted = !one || one != other;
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
    if (const std::optional<bool> shown = whole_shows_effect(change, last_step, most_updates)) return *shown;
    whole_.reset();
  }
  return windows_show_effect(change, last_step);
}

/// A model that fails on the true state counts as an effect, since the run itself will say why.
std::optional<bool> StepsToCome::whole_shows_effect(const ModelChange& change, uint64_t last_step,
                                                    uint64_t most_updates) const {
  const std::optional<std::string> answer = try_apart([&] {
    try {
      TwoTrials both(change.with(), change.without(), *whole_, room_);
      const uint64_t& step = both.agreement.last_state;
      while (step < last_step && both.ours.updates < most_updates &&
             !(both.ours.has_met_ending() && step > 2 * whole_->step)) {
        both.step_towards(last_step);
        if (both.agreement.has_parted || both.ours.has_met_ending() != both.theirs.has_met_ending() ||
            both.ours.observed != both.theirs.observed)
          return "differs";
      }
      return "same";
    } catch (const ShortOfMemory&) {
      return "untried";
    }
  });
  return answer == "untried" ? std::nullopt : std::optional(answer != "same");
}

/// The first windows go far, for an effect that is late. The others take a few steps, for one that is rare.
bool StepsToCome::windows_show_effect(const ModelChange& change, uint64_t last_step) const {
  constexpr uint64_t largest_window = uint64_t{1} << 16, least_steps = 4, bytes_beside_fields = 200;
  const World& world = model_->world;
  uint64_t agent_bytes = 0;
  for (const Schema& kind : world.kinds) agent_bytes = std::max<uint64_t>(agent_bytes, kind.bytes);
  // Each of two references has two states, beside the one that both start from.
  const uint64_t most_agents =
      std::clamp<uint64_t>(room_.most_bytes() / 5 / (agent_bytes + bytes_beside_fields), 1, largest_window);
  const uint64_t all_updates = room_.updates_in_step(state_.agents);
  const uint64_t count = std::bit_ceil(2 + 4 * all_updates / most_agents);
  const uint64_t voxels = (all_updates - std::min(all_updates, state_.agents)) / count;
  const Box extent = extent_of(state_, world);
  const Bytes globals =
      pack_globals(world, import_state(model_, run_, state_, run_->definition().seed()).globals);
  uint64_t far = updates_always_tried;
  for (uint64_t number = 0, left = updates_always_tried; number < count && left > 0; ++number) {
    const Box window = intersection(window_of(extent, number, count), model_->domain.box());
    TrialStart start{seed_, state_.id.step, 0, part_of_state(*model_, *run_, state_, window, most_agents)};
    uint64_t agents = 0;
    for (const Bytes& chunk : *start.chunks) agents += unpack(world, chunk).agents();
    start.chunks->emplace_back(ByteView(globals));
    const uint64_t in_step = std::max<uint64_t>(agents + voxels, 256);
    left -= std::min(left, agents == 0 ? in_step : least_steps * in_step);
    if (agents == 0 && number != 0) continue;
    const uint64_t steps = std::min(last_step - start.step, std::max((far /= 2) / in_step, least_steps));
    for (const bool sheds : {false, true}) {
      const std::optional<std::string> answer = try_apart([&] {
        return differ_in_window(change, start, window, steps, 2 * most_agents, sheds) ? "differs" : "same";
      });
      if (answer == "differs") return true;
      if (answer) break;
    }
  }
  return false;
}

}  // namespace halo
