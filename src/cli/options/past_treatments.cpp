#include "cli/options/past_treatments.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/feedback.hpp"
#include "agents/model_call.hpp"
#include "agents/substance_rule.hpp"
#include "base/bytes.hpp"
#include "base/checksum.hpp"

namespace halo::cli {
namespace {

/// Of the voxels, plots or agents by which two treatments are compared.
constexpr uint64_t most_samples = uint64_t{1} << 18;

struct Treatment {
  enum class Type : uint8_t { addition, change, hold };
  Type type;
  uint32_t index = 0;  ///< among the world's of its type
  std::string name;
  Trigger trigger;
  Box box;
  std::string substance;  ///< of a hold
};

std::vector<Treatment> treatments_of(const World& world) {
  std::vector<Treatment> all;
  for (uint32_t index = 0; const detail::Addition& addition : world.additions)
    all.push_back({Treatment::Type::addition, index++, "world.add_agents", addition.trigger, addition.box});
  for (uint32_t index = 0; const detail::GridChange& change : world.grid_changes) {
    all.push_back({Treatment::Type::change, index++,
                   fmt::format("world.change_grid of '{}'", world.grids[change.grid].name), change.trigger,
                   change.box});
  }
  for (uint32_t index = 0; const detail::Hold& hold : world.holds) {
    all.push_back({Treatment::Type::hold,
                   index++,
                   fmt::format("world.hold of '{}'", world.grids[hold.grid].name),
                   hold.trigger,
                   {},
                   world.grids[hold.grid].name});
  }
  return all;
}

/// Odd, so that the samples do not all lie in the same few columns.
uint64_t stride_for(uint64_t count) { return count / most_samples | 1; }

void for_each_sample(const VoxelRange& range, const std::function<void(Voxel)>& visit) {
  for (uint64_t number = 0; number < range.count(); number += stride_for(range.count())) {
    Voxel voxel = range.low;
    for (uint64_t axis = 0, rest = number; axis < 3; ++axis) {
      const uint64_t length = range.high[axis] - range.low[axis];
      voxel[axis] += static_cast<int32_t>(rest % length);
      rest /= length;
    }
    visit(voxel);
  }
}

/// A trial is not what the run would ask, so it may fail where the run would not.
void attempt(std::vector<double>& results, const std::function<void()>& trial) {
  try {
    trial();
  } catch (const std::exception&) {
    results.push_back(-1);
  }
}

/// What a treatment's function gives in some trials.
class Effect final : detail::Nursery {
 public:
  Effect(const Model& model, const Treatment& treatment) : model_(model), world_(model.world) {
    if (treatment.type == Treatment::Type::addition) try_addition(treatment.index);
    if (treatment.type == Treatment::Type::change) try_change(world_.grid_changes[treatment.index]);
    if (treatment.type == Treatment::Type::hold) try_hold(world_.holds[treatment.index]);
  }

  bool operator==(const Effect& other) const { return results_ == other.results_; }
  /// For an addition or a change: whether it leaves all as it is, like a dose of 0.
  bool is_nothing() const { return is_nothing_; }

 private:
  void add(uint32_t kind, Id /*id*/, Vec3 position, const void* record) override {
    is_nothing_ = false;
    const uint64_t fields = checksum({static_cast<const std::byte*>(record), world_.kinds[kind].bytes});
    results_.insert(results_.end(), {1.0 * kind, position.x, position.y, position.z, double(fields >> 11)});
  }

  void try_addition(uint32_t index) {
    const uint64_t plots = detail::Plots{world_.additions[index].box, world_.plot_side}.count();
    for (uint64_t plot = 0; plot < plots && results_.size() < most_samples; plot += stride_for(plots)) {
      attempt(results_, [&] {
        const ModelCall call(model_, 1, plot);
        model_.rules->add_agents(world_, index, 0, 0, plot, *this);
      });
    }
  }

  void try_change(const detail::GridChange& change) {
    const GridRule rule = grid_rule(world_, change.grid);
    for_each_sample(voxels_changed(world_, change), [&](Voxel voxel) {
      for (const double value : {0.0, 1.0, 1e9}) {
        attempt(results_,
                [&] { results_.push_back(changed_value(world_, change, 0, value, rule.centre(voxel))); });
        is_nothing_ &= results_.back() == value;
      }
    });
  }

  void try_hold(const detail::Hold& hold) {
    const std::vector<SubstanceRule> rules = substance_rules(world_);
    const SubstanceRule& rule = *substance_of(rules, hold.grid);
    for_each_sample({{}, rule.grid.voxels}, [&](Voxel voxel) {
      attempt(results_, [&] {
        if (!rule.fixed(voxel)) return;
        for (const uint64_t steps : {0, 1, 30}) results_.push_back(rule.held(voxel, {&hold, 0, steps}));
      });
    });
  }

  const Model& model_;
  const World& world_;
  std::vector<double> results_;
  bool is_nothing_ = true;
};

/// The values that a run gives some fixed voxels of a substance, in some advances from `moment` until `end`.
std::vector<double> levels_of(const World& world, const std::string& substance, Moment moment, uint64_t end,
                              bool has_holds = true) {
  constexpr uint64_t most_voxels = 16;
  std::vector<double> levels;
  moment.met_in.resize(world.conditions.size(), Trigger::never);
  for (const SubstanceRule& rule : substance_rules(world)) {
    if (rule.settings->name != substance) continue;
    std::vector<Voxel> fixed;
    for_each_sample({{}, rule.grid.voxels}, [&](Voxel voxel) {
      if (rule.fixed(voxel)) fixed.push_back(voxel);
    });
    const uint64_t every = rule.handle.every, stride = stride_for((end - moment.step) / every * most_voxels);
    for (moment.step = round_up(moment.step, every); moment.step < end; moment.step += stride * every) {
      attempt(levels, [&] {
        const Holding holding = has_holds ? rule.holding(world, moment) : Holding{};
        for (size_t i = 0; i < fixed.size(); i += fixed.size() / most_voxels | 1)
          levels.push_back(holding.hold ? rule.held(fixed[i], holding) : rule.fixed(fixed[i]).value_or(0));
      });
    }
  }
  return levels;
}

class Comparison {
 public:
  explicit Comparison(const BranchPoint& branch)
      : branch_(branch),
        own_(treatments_of(branch.model.world)),
        origins_(treatments_of(branch.origin)),
        met_in_(Feedback(branch.model.world, branch.step, branch.globals).next_moment().met_in) {
    met_in_.resize(std::max(met_in_.size(), branch.origin.conditions.size()), Trigger::never);
  }

  /// One by which the branch would already have given something that the origin has not given. A hold that
  /// has been in force since step 0 is a setting of the world, and no dose.
  const Treatment* missed_dose() {
    for (const Treatment& ours : own_) {
      const std::optional<uint64_t> fired = last_firing(ours.trigger, branch_.step);
      if (!fired || !differs_before(ours, branch_.step)) continue;
      const auto levels = [&](bool has_holds) {
        return levels_of(branch_.model.world, ours.substance, {.step = *fired, .met_in = met_in_},
                         branch_.step, has_holds);
      };
      if (ours.type == Treatment::Type::hold ? (fired != 0 || is_over(ours)) && levels(true) != levels(false)
                                             : !Effect(branch_.model, ours).is_nothing())
        return &ours;
    }
    return nullptr;
  }

  /// One in which the branch's past would have differed from the origin's, or null.
  const Treatment* missed() {
    for (const Treatment& ours : own_) {
      if (!fires_no_more(ours)) continue;
      if (is_over(ours) ? is_new(ours) : levels_differ(ours, 0, branch_.step)) return &ours;
    }
    for (const Treatment& theirs : origins_) {
      if (fires_no_more(theirs) && is_dropped(theirs)) return &theirs;
    }
    return nullptr;
  }

  bool differs_from_now_on() {
    const auto differs = [&](const Treatment& treatment, bool is_ours) {
      if (!fires_no_more(treatment)) return is_ours ? is_new(treatment) : is_dropped(treatment);
      return treatment.type == Treatment::Type::hold &&
             levels_differ(treatment, branch_.step, std::max(branch_.step, branch_.last_step));
    };
    return std::ranges::any_of(own_, [&](const Treatment& ours) { return differs(ours, true); }) ||
           std::ranges::any_of(origins_, [&](const Treatment& theirs) { return differs(theirs, false); });
  }

  /// The last step so far in which the trigger fired.
  std::optional<uint64_t> last_firing(const Trigger& trigger, uint64_t before) const {
    const std::optional<uint64_t> since = trigger.steps_since(before - 1, met_in_.data());
    return since ? std::optional(before - 1 - *since) : std::nullopt;
  }

  std::optional<uint64_t> first_firing(Trigger trigger) const {
    trigger.times = std::min<uint64_t>(trigger.times, 1);
    return last_firing(trigger, Trigger::never);
  }

 private:
  bool fires_no_more(const Treatment& treatment) const {
    return last_firing(treatment.trigger, Trigger::never).value_or(Trigger::never) < branch_.step;
  }

  /// A hold lasts until another of its substance begins.
  bool is_over(const Treatment& treatment) const {
    const auto replaces = [&](const Treatment& other) {
      return other.name == treatment.name &&
             last_firing(other.trigger, branch_.step + 1) > last_firing(treatment.trigger, branch_.step);
    };
    return fires_no_more(treatment) &&
           (treatment.type != Treatment::Type::hold || std::ranges::any_of(own_, replaces));
  }

  bool is_new(const Treatment& treatment) {
    // What an edited function gave is not known. To branch one step too late is the likely mistake.
    if (branch_.is_source_edited && is_over(treatment) &&
        last_firing(treatment.trigger, branch_.step) == branch_.step - 1)
      return true;
    return differs_before(treatment, end_of_comparison(treatment));
  }

  /// In its effect, or in the steps before `end` in which it fires.
  bool differs_before(const Treatment& treatment, uint64_t end) {
    const auto matches = [&](const Treatment& other) { return is_scheduled_alike(treatment, other, end); };
    if (std::ranges::none_of(origins_, matches)) return true;
    if (!branch_.load_control) return false;
    const Effect effect(branch_.model, treatment);
    return std::ranges::none_of(treatments_of(control().world), [&](const Treatment& other) {
      return matches(other) && Effect(control(), other) == effect;
    });
  }

  /// Only by a parameter. Another source need not repeat what led to its first state.
  bool is_dropped(const Treatment& theirs) const {
    return !branch_.is_source_edited && std::ranges::none_of(own_, [&](const Treatment& ours) {
      return is_scheduled_alike(ours, theirs, end_of_comparison(ours));
    });
  }

  /// Those of the hold's substance, in the steps from `first` until `end`. False if the origin's are unknown.
  bool levels_differ(const Treatment& hold, uint64_t first, uint64_t end) {
    const bool had_holds = std::ranges::count(origins_, hold.name, &Treatment::name) != 0;
    if (had_holds && !branch_.load_control) return false;
    const Moment moment{.step = first, .met_in = met_in_};
    const World& world = branch_.model.world;
    return levels_of(world, hold.substance, moment, end) !=
           levels_of(branch_.load_control ? control().world : world, hold.substance, moment, end, had_holds);
  }

  /// If ours fires no more, only the past counts: a branch may cut a course of doses short.
  uint64_t end_of_comparison(const Treatment& ours) const {
    return fires_no_more(ours) ? branch_.step : Trigger::never;
  }

  bool is_scheduled_alike(const Treatment& ours, const Treatment& other, uint64_t end) const {
    const Trigger &a = ours.trigger, &b = other.trigger;
    if (ours.name != other.name || ours.box != other.box || a.delay != b.delay ||
        (a.condition == detail::unlisted) != (b.condition == detail::unlisted))
      return false;
    Trigger theirs = b;
    theirs.condition = a.condition;  // another source may number its conditions differently
    const std::optional<uint64_t> last = last_firing(a, end);
    return last == last_firing(theirs, end) && (a.period == b.period || last <= first_firing(a));
  }

  const Model& control() {
    if (!control_) control_ = branch_.load_control();
    return *control_;
  }

  const BranchPoint& branch_;
  std::vector<Treatment> own_, origins_;
  std::vector<uint64_t> met_in_;
  ModelPtr control_;
};

}  // namespace

void refuse_past_treatment(const BranchPoint& branch) {
  if (branch.step == 0) return;
  const auto refuse = [&](const std::string& name, uint64_t step) {
    throw BadInput(fmt::format(
        "this branch would not get its treatment in full: {0} acts when self.step() is {1}, and the branch "
        "starts at "
        "step {2}. Branch from step {1} or earlier with --from-step, or give the treatment later. If the "
        "branch is meant to differ only from its first step on, give --past-treatments",
        name, step, branch.step));
  };
  Comparison comparison(branch);
  const Treatment* const dose = comparison.missed_dose();
  const Treatment* const missed = dose != nullptr ? dose : comparison.missed();
  if (dose != nullptr || (missed != nullptr && !comparison.differs_from_now_on()))
    refuse(missed->name, comparison.first_firing(missed->trigger).value_or(0));
  if (const auto step = branch.try_rules ? branch.try_rules() : std::nullopt) refuse("a rule", *step);
}

}  // namespace halo::cli
