#include "cli/options/past_treatments.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/feedback.hpp"
#include "agents/model_call.hpp"
#include "agents/substance_rule.hpp"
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
    all.push_back({Treatment::Type::hold, index++,
                   fmt::format("world.hold of '{}'", world.grids[hold.grid].name), hold.trigger});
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

/// What a treatment's function gives in some trials.
class Effect final : detail::Nursery {
 public:
  Effect(const Model& model, const Treatment& treatment) : model_(model), world_(model.world) {
    if (treatment.type == Treatment::Type::addition) try_addition(treatment.index);
    if (treatment.type == Treatment::Type::change) try_change(world_.grid_changes[treatment.index]);
    if (treatment.type == Treatment::Type::hold) try_hold(world_.holds[treatment.index]);
  }

  bool operator==(const Effect& other) const { return results_ == other.results_; }

 private:
  void add(uint32_t kind, Id /*id*/, Vec3 position, const void* record) override {
    const uint64_t fields = checksum({static_cast<const std::byte*>(record), world_.kinds[kind].bytes});
    results_.insert(results_.end(), {1.0 * kind, position.x, position.y, position.z, double(fields >> 11)});
  }

  /// A trial is not what the run would ask, so it may fail where the run would not.
  void attempt(const std::function<void()>& trial) {
    try {
      trial();
    } catch (const std::exception&) {
      results_.push_back(-1);
    }
  }

  void try_addition(uint32_t index) {
    const uint64_t plots = detail::Plots{world_.additions[index].box, world_.plot_side}.count();
    for (uint64_t plot = 0; plot < plots && results_.size() < most_samples; plot += stride_for(plots)) {
      attempt([&] {
        const ModelCall call(model_, 1, plot);
        model_.rules->add_agents(world_, index, 0, 0, plot, *this);
      });
    }
  }

  void try_change(const detail::GridChange& change) {
    const GridRule rule = grid_rule(world_, change.grid);
    for_each_sample(voxels_changed(world_, change), [&](Voxel voxel) {
      for (const double value : {0.0, 1.0, 1e9})
        attempt([&] { results_.push_back(changed_value(world_, change, 0, value, rule.centre(voxel))); });
    });
  }

  void try_hold(const detail::Hold& hold) {
    const std::vector<SubstanceRule> rules = substance_rules(world_);
    const SubstanceRule& rule = *substance_of(rules, hold.grid);
    for_each_sample({{}, rule.grid.voxels}, [&](Voxel voxel) {
      attempt([&] {
        if (!rule.fixed(voxel)) return;
        for (const uint64_t steps : {0, 1, 30}) results_.push_back(rule.held(voxel, {&hold, 0, steps}));
      });
    });
  }

  const Model& model_;
  const World& world_;
  std::vector<double> results_;
};

class Comparison {
 public:
  explicit Comparison(const BranchPoint& branch)
      : branch_(branch),
        own_(treatments_of(branch.model.world)),
        met_in_(Feedback(branch.model.world, branch.step, branch.globals).next_moment().met_in) {}

  const std::vector<Treatment>& own() const { return own_; }

  /// The last step so far in which the trigger fired.
  std::optional<uint64_t> last_firing(const Trigger& trigger, uint64_t before) const {
    const std::optional<uint64_t> since = trigger.steps_since(before - 1, met_in_.data());
    return since ? std::optional(before - 1 - *since) : std::nullopt;
  }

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
    // A hold that has begun is new only by its level. Otherwise the end of a past infusion would count.
    const bool has_begun = fires_no_more(treatment) && !is_over(treatment);
    const auto matches = [&](const Treatment& other) {
      return other.name == treatment.name && (has_begun || is_scheduled_alike(treatment, other));
    };
    if (!has_begun && std::ranges::none_of(treatments_of(branch_.origin), matches)) return true;
    // What an edited function gave is not known. To branch one step too late is the likely mistake.
    if (branch_.is_source_edited && is_over(treatment) &&
        last_firing(treatment.trigger, branch_.step) == branch_.step - 1)
      return true;
    if (!branch_.load_control) return false;
    if (!control_) control_ = branch_.load_control();
    const Effect effect(branch_.model, treatment);
    return std::ranges::none_of(treatments_of(control_->world), [&](const Treatment& other) {
      return matches(other) && Effect(*control_, other) == effect;
    });
  }

 private:
  /// If ours is over, only the past counts: a branch may cut a course of doses short.
  bool is_scheduled_alike(const Treatment& ours, const Treatment& other) const {
    const Trigger &a = ours.trigger, &b = other.trigger;
    if (ours.box != other.box || a.delay != b.delay || a.period != b.period ||
        (a.condition == detail::unlisted) != (b.condition == detail::unlisted))
      return false;
    Trigger theirs = a;  // another source may number its conditions differently
    theirs.times = b.times;
    const uint64_t before = is_over(ours) ? branch_.step : Trigger::never;
    return last_firing(a, before) == last_firing(theirs, before);
  }

  const BranchPoint& branch_;
  std::vector<Treatment> own_;
  std::vector<uint64_t> met_in_;
  ModelPtr control_;
};

}  // namespace

void refuse_past_treatment(const BranchPoint& branch) {
  if (branch.step == 0) return;
  Comparison comparison(branch);
  const auto find_new = [&](bool is_over) {
    return std::ranges::find_if(comparison.own(), [&](const Treatment& treatment) {
      return comparison.is_over(treatment) == is_over && comparison.is_new(treatment);
    });
  };
  const auto past = find_new(true);
  if (past == comparison.own().end() || find_new(false) != comparison.own().end()) return;
  const uint64_t step = comparison.last_firing(past->trigger, branch.step).value_or(0);
  throw BadInput(
      fmt::format("this branch would not get its treatment: {} acts when self.step() is {}, and the branch "
                  "starts at step "
                  "{}. Branch from step {} or earlier with --from-step, or give the treatment later. If the "
                  "branch is meant "
                  "to differ only in other ways, give --past-treatments",
                  past->name, step, branch.step, step));
}

}  // namespace halo::cli
