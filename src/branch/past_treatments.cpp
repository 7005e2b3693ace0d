#include "branch/past_treatments.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <set>

#include "agents/feedback.hpp"
#include "base/checksum.hpp"
#include "model/schema.hpp"
#include "numerics/substance_rule.hpp"

namespace halo {
namespace {

constexpr uint64_t most_steps_to_next_dose = 1 << 20;

/// All that one course gives in one step.
struct Dose {
  enum class Is : uint8_t { none, known, unknown };
  Is is = Is::none;
  uint64_t hash = 0;

  void add(std::array<double, 4> numbers, uint64_t more = 0) {
    const std::array<uint64_t, 3> parts{hash, checksum(std::as_bytes(std::span(numbers))), more};
    *this = {Is::known, checksum(std::as_bytes(std::span(parts)))};
  }
  bool is_surely(const Dose& other) const {
    return is != Is::unknown && is == other.is && hash == other.hash;
  }
};

/// The treatments of one type that go to one place: all additions, or the changes or the holds of a grid.
class Course {
 public:
  explicit Course(Moment moment) : moment_(std::move(moment)) {}
  Course(const Course&) = delete;
  virtual ~Course() = default;

  Dose dose_in(uint64_t step) {
    moment_.step = step;
    try {
      return afford(1) ? compute(moment_) : Dose{Dose::Is::unknown};
    } catch (const ModelFailure&) {
      return {Dose::Is::unknown};
    }
  }

  /// Whether it is the same in every step from 0 until `end`, as a vessel's oxygen is.
  virtual bool is_setting(uint64_t /*end*/) { return false; }
  /// What the doses are reckoned against.
  virtual Dose site() { return {}; }

 protected:
  /// Counts steps, voxels, plots and agents, so that no check takes more than some seconds.
  bool afford(uint64_t work) {
    constexpr uint64_t most_work = uint64_t{1} << 27;
    if (work > most_work - work_) return false;
    work_ += work;
    return true;
  }

 private:
  virtual Dose compute(const Moment& moment) = 0;

  Moment moment_;
  uint64_t work_ = 0;
};

class CourseOfAdditions final : public Course, detail::Nursery {
 public:
  CourseOfAdditions(const Moment& moment, const Model& model, Seed seed)
      : Course(moment), model_(model), seed_(seed) {}

 private:
  Dose compute(const Moment& moment) override {
    for (const detail::Addition& addition : model_.world.additions) {
      if (moment.fires(addition.trigger) &&
          !afford(detail::Plots{addition.box, model_.world.plot_side}.count()))
        return {Dose::Is::unknown};
    }
    dose_ = {};
    add_agents(model_, seed_, moment, {model_.domain.box()}, *this);
    return dose_;
  }

  void add(uint32_t kind, Id /*id*/, Vec3 position, const void* record) override {
    if (!afford(1)) throw ModelFailure("too many agents to compare");
    dose_.add({1.0 * kind, position.x, position.y, position.z},
              checksum({static_cast<const std::byte*>(record), model_.world.kinds[kind].bytes}));
  }

  const Model& model_;
  Seed seed_;
  Dose dose_;
};

/// Treatments of which only the steps are known: all of another source's, and changes, since what those do
/// depends on values that the grid no longer has.
class UnknownCourse final : public Course {
 public:
  UnknownCourse(const Moment& moment, std::vector<Trigger> triggers)
      : Course(moment), triggers_(std::move(triggers)) {}

 private:
  Dose compute(const Moment& moment) override {
    const auto fires = [&](const Trigger& trigger) { return moment.fires(trigger); };
    return {std::ranges::any_of(triggers_, fires) ? Dose::Is::unknown : Dose::Is::none};
  }

  std::vector<Trigger> triggers_;
};

/// A hold gives a dose in each advance in which it puts a fixed voxel at another level than `fixed` does.
class CourseOfHolds final : public Course {
 public:
  CourseOfHolds(const Moment& moment, const World& world, uint32_t grid)
      : Course(moment), world_(world), rules_(substance_rules(world)), rule_(*substance_of(rules_, grid)) {}

  bool is_setting(uint64_t end) override {
    const auto is_constant_from_start = [&](const detail::Hold& hold) {
      return hold.grid != rule_.handle.index ||
             (hold.is_constant && hold.trigger.times == 1 && hold.trigger.condition == detail::unlisted &&
              hold.trigger.delay == 0);
    };
    if (std::ranges::all_of(world_.holds, is_constant_from_start)) return true;
    const Dose first = dose_in(0);
    for (uint64_t step = 0; step < end; step += rule_.handle.every) {
      if (!dose_in(step).is_surely(first)) return false;
    }
    return true;
  }

  Dose site() override {
    if (!find_fixed_voxels()) return {Dose::Is::unknown};
    return site_;
  }

 private:
  struct Fixed {
    Voxel voxel;
    double level = 0;
  };

  Dose compute(const Moment& moment) override {
    const Holding holding = rule_.handle.advances_in(moment.step) ? rule_.holding(world_, moment) : Holding{};
    Dose dose;
    if (holding.hold == nullptr) return dose;
    const bool knows_voxels = find_fixed_voxels();
    if (holding.hold->is_constant) {
      if (const double level = rule_.held({}, holding); level != only_level_) dose.add({level});
      return dose;
    }
    if (!knows_voxels || !afford(fixed_->size())) return {Dose::Is::unknown};
    for (const auto& [voxel, usual] : *fixed_) {
      if (const double level = rule_.held(voxel, holding); level != usual)
        dose.add({level, 1.0 * voxel[0], 1.0 * voxel[1], 1.0 * voxel[2]}, 1);
    }
    return dose;
  }

  bool find_fixed_voxels() {
    const VoxelRange all{{}, rule_.grid.voxels};
    if (fixed_ || !afford(all.count())) return fixed_.has_value();
    std::vector<Fixed> found;
    for_each_voxel(all, [&](Voxel voxel) {
      if (const std::optional<double> level = rule_.fixed(voxel)) found.push_back({voxel, *level});
    });
    if (!found.empty() && std::ranges::count(found, found[0].level, &Fixed::level) == std::ssize(found))
      only_level_ = found[0].level;
    for (const auto& [voxel, level] : found)
      site_.add({level, 1.0 * voxel[0], 1.0 * voxel[1], 1.0 * voxel[2]});
    fixed_ = std::move(found);
    return true;
  }

  const World& world_;
  std::vector<SubstanceRule> rules_;
  const SubstanceRule& rule_;
  std::optional<std::vector<Fixed>> fixed_;
  Dose site_;                         ///< the fixed voxels, with their levels
  std::optional<double> only_level_;  ///< if all fixed voxels have the same
};

/// All of an arm's courses, by the words that name them to the user.
class Regimen {
 public:
  Regimen(const Arm& arm, const BranchPoint& point) {
    const World& world = arm.model->world;
    const Moment moment = Feedback(world, point.step, arm.globals).next_moment();
    std::map<std::string, std::vector<Trigger>> unknown;
    for (const detail::Addition& addition : world.additions) {
      if (arm.has_functions) {
        list<CourseOfAdditions>("world.add_agents", moment, *arm.model, point.seed);
      } else {
        unknown["world.add_agents"].push_back(addition.trigger);
      }
    }
    for (const detail::GridChange& change : world.grid_changes)
      unknown[fmt::format("world.change_grid of '{}'", world.grids[change.grid].name)].push_back(
          change.trigger);
    for (const detail::Hold& hold : world.holds) {
      const std::string name = fmt::format("world.hold of '{}'", world.grids[hold.grid].name);
      if (arm.has_functions) {
        list<CourseOfHolds>(name, moment, world, hold.grid);
      } else {
        unknown[name].push_back(hold.trigger);
      }
    }
    for (const auto& [name, triggers] : unknown) list<UnknownCourse>(name, moment, triggers);
  }

  void add_names_to(std::set<std::string>& names) const {
    for (const auto& [name, course] : courses_) names.insert(name);
  }
  Dose dose_in(const std::string& name, uint64_t step) {
    return courses_.contains(name) ? courses_[name]->dose_in(step) : Dose{};
  }
  /// Whether the two arms' doses go to the same place, so that they can be compared.
  bool has_site_of(Regimen& other, const std::string& name) {
    if (!courses_.contains(name) || !other.courses_.contains(name)) return true;
    return courses_[name]->site().is_surely(other.courses_[name]->site());
  }
  bool is_setting(const std::string& name, uint64_t end) {
    return !courses_.contains(name) || courses_[name]->is_setting(end);
  }
  /// In the steps from `first` until `end`.
  bool gives_nothing(const std::string& name, uint64_t first, uint64_t end) {
    for (uint64_t step = first; step < end && courses_.contains(name); ++step) {
      if (dose_in(name, step).is != Dose::Is::none) return false;
    }
    return true;
  }

 private:
  template <class Type>
  void list(const std::string& name, const auto&... arguments) {
    if (!courses_.contains(name)) courses_[name] = std::make_unique<Type>(arguments...);
  }

  std::map<std::string, std::unique_ptr<Course>> courses_;
};

/// Tries some values on a line through each change's box. The schedules must be the same.
bool differ_in_a_change(const Model& one, const Model& other) {
  constexpr int places = 255;
  for (size_t index = 0; index < one.world.grid_changes.size(); ++index) {
    const detail::GridChange &ours = one.world.grid_changes[index], &theirs = other.world.grid_changes[index];
    const Box box = intersection(ours.box, one.domain.box());
    for (int place = 0; place < places; ++place) {
      const Vec3 at = box.low + (place + 0.5) / places * box.size();
      for (const double value : {0.0, 1.0}) {
        if (std::islessgreater(ours.new_value(value, at), theirs.new_value(value, at))) return true;
      }
    }
  }
  return false;
}

/// A checksum of a model's own first state, or of evenly spaced plots and layers of it.
class FirstStateSum final : detail::Nursery {
 public:
  FirstStateSum(const Model& model, uint64_t seed, std::optional<uint64_t> agents) : world_(model.world) {
    constexpr uint64_t most_tried = uint64_t{1} << 26;
    for (uint64_t plot = 0; agents && plot < world_.plots().count(); plot += 1 + *agents / most_tried)
      model.rules->populate(world_, seed, plot, *this);
    const std::vector<SubstanceRule> substances = substance_rules(world_);
    for (uint32_t grid = 0; grid < world_.grids.size(); ++grid) {
      const GridRule rule = grid_rule(world_, grid);
      const SubstanceRule* substance = substance_of(substances, grid);
      if (!(substance != nullptr ? substance->settings->initial : world_.grids[grid].initial)) continue;
      const auto [x, y, z] = rule.voxels;
      const auto stride = static_cast<int32_t>(1 + VoxelRange{{}, rule.voxels}.count() / most_tried);
      for (int32_t layer = 0; layer < z; layer += stride) {
        for_each_voxel({{0, 0, layer}, {x, y, layer + 1}}, [&](Voxel voxel) {
          sum.add({substance != nullptr ? substance->initial(voxel)
                                        : initial_value(world_.grids[grid], rule, voxel)});
        });
      }
    }
  }

  Dose sum;

 private:
  void add(uint32_t kind, Id /*id*/, Vec3 position, const void* record) override {
    sum.add({1.0 * kind, position.x, position.y, position.z});
    for (const detail::Field& field : world_.kinds[kind].fields)  // which leaves out the padding
      sum.add({}, checksum({static_cast<const std::byte*>(record) + field.offset, field.bytes}));
  }

  const World& world_;
};

}  // namespace

bool differ_in_first_state(const Model& one, const Model& other, uint64_t seed,
                           std::optional<uint64_t> agents) {
  return !FirstStateSum(one, seed, agents).sum.is_surely(FirstStateSum(other, seed, agents).sum);
}

bool differ_in_schedule(const Model& one, const Model& other) {
  const auto schedule_of = [](const Model& model) {
    const stored::Schema all = schema_of(model);
    stored::Schema schedule;
    *schedule.mutable_conditions() = all.conditions();
    *schedule.mutable_additions() = all.additions();
    *schedule.mutable_grid_changes() = all.grid_changes();
    *schedule.mutable_holds() = all.holds();
    *schedule.mutable_endings() = all.endings();
    return schedule.SerializeAsString();
  };
  return schedule_of(one) != schedule_of(other);
}

bool differ_in_treatments(const ModelPtr& one, const ModelPtr& other, const BranchPoint& point) {
  if (differ_in_schedule(*one, *other) || differ_in_a_change(*one, *other)) return true;
  std::vector<GlobalValue> just_met;  // so that whatever waits for a condition is given too
  for (uint32_t index = 0; index < one->world.conditions.size(); ++index)
    just_met.push_back({.type = GlobalValue::Type::met, .index = index, .step = point.step - 1});
  Regimen ours({one, just_met}, point), theirs({other, just_met}, point);
  std::set<std::string> names;
  ours.add_names_to(names);
  const uint64_t end = std::min(point.last_step, point.step + most_steps_to_next_dose);
  for (uint64_t step = point.step - 1; step < end; ++step) {
    for (const std::string& name : names) {
      const Dose own = ours.dose_in(name, step), control = theirs.dose_in(name, step);
      if (own.is != Dose::Is::unknown && control.is != Dose::Is::unknown && !own.is_surely(control))
        return true;
    }
  }
  return false;
}

void ask_about_past(const std::string& doubt, uint64_t step) {
  throw BadInput(fmt::format(
      "{}. If the change is meant to hold only from step {} on, {}. Otherwise {}run the "
      "model without --from",
      doubt, step, give_from_here, step == 0 ? "" : "branch from an earlier step with --from-step, or "));
}

void refuse_missed_dose(const std::string& giver, uint64_t step, uint64_t first_step, bool is_certain) {
  throw BadInput(fmt::format(
      "{3}: {0} acts when self.step() is {1}, and the branch starts at step {2}. Branch from step {1} or "
      "earlier with --from-step, or give the treatment later. If the branch is meant to differ only from its "
      "first step on, {4}",
      giver, step, first_step,
      is_certain ? "this branch would not get its treatment in full"
                 : "halo cannot rule out that this branch would not get its treatment in full",
      give_from_here));
}

void refuse_past_treatment(const Arm& branch, const Arm& origin, const BranchPoint& point) {
  Regimen ours(branch, point), theirs(origin, point);
  std::set<std::string> names;
  ours.add_names_to(names), theirs.add_names_to(names);
  const uint64_t end = std::max(point.step + 1, point.last_step);
  const auto may_differ = [&](const std::string& name) {
    if (ours.is_setting(name, end) && theirs.is_setting(name, end)) return true;
    // A branch may stop a course that is under way.
    const uint64_t horizon = std::min(end, point.step + most_steps_to_next_dose);
    return ours.has_site_of(theirs, name) && ours.gives_nothing(name, 0, horizon) &&
           !theirs.gives_nothing(name, point.step, horizon);
  };
  for (uint64_t step = 0; step < point.step && !names.empty(); ++step) {
    std::erase_if(names, [&](const std::string& name) {
      const Dose own = ours.dose_in(name, step), other = theirs.dose_in(name, step);
      if (own.is_surely(other) && (own.is == Dose::Is::none || ours.has_site_of(theirs, name))) return false;
      if (may_differ(name)) return true;
      refuse_missed_dose(name, step, point.step,
                         own.is != Dose::Is::unknown && other.is != Dose::Is::unknown);
    });
  }
}

}  // namespace halo
