#include "branch/past_rules.hpp"

#include <fmt/format.h>

#include <cmath>
#include <halo/clock.hpp>
#include <regex>

#include "agents/feedback.hpp"
#include "branch/past_triggers.hpp"
#include "branch/two_trials.hpp"
#include "cluster/identity.hpp"
#include "model/description.hpp"
#include "model/isolation.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "model/plain_build.hpp"
#include "output/import/import.hpp"
#include "output/late_salt.hpp"
#include "output/observables.hpp"
#include "output/tables/table.hpp"
#include "reference/reference.hpp"

namespace halo {
namespace {

/// Of agents and voxels. It counts work and not time, so that a fast machine and a slow one agree.
constexpr uint64_t most_updates_of_a_proof = 50'000'000;

/// For a plug-in without marks. Only a source that names none of the accessors is known not to call them.
bool may_name_clock(const stored::Source& source) {
  static const std::regex accessor(R"(\b(step\s*\(\s*\)|every\s*\(|(fires|has_fired|steps_since)\b))");
  return source.units().empty() || std::ranges::any_of(source.files(), [](const stored::File& file) {
           return std::regex_search(file.content(), accessor);
         });
}

/// Whether a rule may have seen the step's number, or a trigger that had fired, before `step`.
bool may_have_read_clock(ByteView plugin, const Arm& arm, uint64_t step) {
  constexpr uint32_t first_results_with_marks = 2;
  if (const stored::Description model = description_of_run(plugin);
      model.release().results() < first_results_with_marks)
    return may_name_clock(model.source());
  const auto has = [&](std::string_view mark) {
    return text_of(plugin_in(plugin)).find(mark) != std::string::npos;
  };
  if (has(HALO_READS_STEP)) return true;
  if (!has(HALO_READS_TRIGGER)) return false;
  const Moment moment = Feedback(arm.model->world, step, arm.globals).next_moment();
  const auto is_past = [&](uint64_t met_in) { return met_in < step; };
  return has(HALO_NAMES_STEP) || std::ranges::any_of(moment.met_in, is_past);
}

/// Whether the two make the same of what the origin's model has put into its step 0. After the import of a
/// file, that is at most its grids.
bool begin_alike(const Branching& branching, const Model& one, const Model& other) {
  const RunDefinition& origin = branching.origin->definition();
  const bool is_imported = origin.ancestry().beginning() == Ancestry::IMPORTED_FILE;
  return !differ_in_first_state(one, other, origin.seed(),
                                is_imported ? std::nullopt : std::optional(branching.state.agents));
}

/// The steps before a branch, to be computed again.
class PastOfBranch {
 public:
  PastOfBranch(const Branching& branching, const TrialRoom& room)
      : branching_(branching), room_(room), end_(branching.state.id.step) {
    SavedRun& origin = *branching.origin;
    count_updates(origin);
    if (declares_outside_calls(branching.run.plugin)) {
      obstacle_ = "the model declares outside calls, so halo runs no step of it on trial";
    } else if (updates_ > most_updates_of_a_proof) {
      obstacle_ = fmt::format(
          "to compute the past again would take {} million updates, and halo spends at most {} million on "
          "that",
          (updates_ + 999'999) / 1'000'000, most_updates_of_a_proof / 1'000'000);
    } else if (!room.holds(end_ == 0 ? 3 : 1)) {  // The reference makes a first state, and takes more.
      obstacle_ = "the past does not fit in this machine's memory";
    }
    if (!obstacle_.empty()) return;
    own_start_.emplace(TrialStart{seed_of(origin.definition())});
    first_ = beginning_of(branching.origin, branching.own.model);
    root_ = root_of(origin);
  }

  uint64_t updates() const { return own_start_ ? updates_ : 0; }
  /// Why the past cannot be computed here at all. Empty if it can.
  const std::string& obstacle() const { return obstacle_; }
  /// For a trial that has shown neither likeness nor difference.
  std::string why_unknown() const {
    return obstacle_.empty() ? "it cannot compute the origin's past again" : obstacle_;
  }

  /// Whether `own` comes from its own first state to the branch's. A first state that the origin was given
  /// will not do: the origin's code has filled its gaps, or has made all of it. Call this apart.
  bool is_made_by(const ModelPtr& own) const { return own_start_ && arrives(own, *own_start_); }

  /// Whether `own`, which has the branch's code, makes the origin's past. `control` stands for the origin's
  /// model, and is null if that is not at hand. Call this apart.
  Agreement agreement_with(const ModelPtr& own, const ModelPtr& control) const {
    // The origin's values have made a state that it was given, or have filled its gaps. So that state is a
    // start for `own` only if its values would have done the same.
    const bool is_given = !branching_.origin->definition().import_hash().empty();
    if (is_given && control && !begin_alike(branching_, *own, *control)) return {0, true};
    if (!own_start_) return {};
    const bool can_compare = control && room_.holds(2 + int{is_given}),
               has_step_0 = first_ && first_->step == 0 && (control || !is_given);
    if ((!can_compare || !has_step_0 || updates_ > updates_compared_singly) &&
        arrives(own, has_step_0 ? *first_ : *own_start_))
      return {end_};
    if (!can_compare) return {};
    if (has_step_0) return side_by_side(own, control, *first_);
    if (const std::optional<TrialStart> first = retraced_first_state(*own, *control))
      return side_by_side(own, control, *first);
    // A part of the past can show a dose, but not rule one out. So can the model's own first state.
    for (const std::optional<TrialStart>* start : {&first_, &own_start_}) {
      if (!*start) continue;
      const Agreement found = side_by_side(own, control, **start, /*is_origins=*/start == &first_);
      if (found.has_parted) return found;
    }
    return {};
  }

 private:
  /// `is_origins` says that `control` comes from `start` to the branch's first state.
  Agreement side_by_side(const ModelPtr& own, const ModelPtr& control, const TrialStart& start,
                         bool is_origins = true) const {
    TwoTrials both(own, control, start, room_);
    while (both.agreement.last_state < end_ && !both.agreement.has_parted) both.step_towards(end_);
    if (!is_origins || both.agreement.has_parted || start.step == end_) return both.agreement;
    const uint64_t step = first_step_with_other_feedback(both.ours);
    return {step, step != end_};
  }

  /// Equal agents and grids can hide a treatment that is still to come: a trigger may fire long after its
  /// condition was met, and a reading lags. `trial` is at the branch's step, which is the answer if it
  /// agrees.
  uint64_t first_step_with_other_feedback(const Trial& trial) const {
    uint64_t first = end_;
    const auto look_up = [&](const std::vector<GlobalValue>& these, const std::vector<GlobalValue>& others) {
      for (const GlobalValue& value : these) {
        const auto other = std::ranges::find_if(others, [&](const GlobalValue& one) {
          return one.type == value.type && one.index == value.index && one.step == value.step;
        });
        // A branch may read what its origin did not keep, and then gets the reading's `at_first`.
        const bool differs =
            other == others.end()
                ? value.type == GlobalValue::Type::met
                : other->value != value.value && !(std::isnan(other->value) && std::isnan(value.value));
        if (differs) first = std::min(first, value.step);
      }
    };
    const std::vector<GlobalValue> ours = trial.globals();
    look_up(ours, branching_.own.globals);
    look_up(branching_.own.globals, ours);
    return first;
  }

  /// For an origin that is itself a branch: its first state, if its root arrives there even with the values
  /// in which `own` differs from `control`.
  std::optional<TrialStart> retraced_first_state(const Model& own, const Model& control) const try {
    const RunDefinition& origin = branching_.origin->definition();
    if (!root_ || origin.first_step() == 0) return std::nullopt;
    Settings settings(root_->settings().begin(), root_->settings().end());
    for (const detail::Parameter& ours : own.parameters) {
      const auto theirs = std::ranges::find(control.parameters, ours.name, &detail::Parameter::name);
      if (theirs == control.parameters.end() || value_text(ours) != value_text(*theirs))
        settings[ours.name] = value_text(ours);
    }
    const ModelPtr model =
        load_model(branching_.run.plugin, settings, datasets_in(branching_.origin->stored_model()));
    const TrialStart start{.seed = root_->seed()};
    Trial trial(model, start, room_, 2);
    trial.most_updates = updates_ + updates_always_tried;
    std::vector<Bytes> chunks;
    Digest digest = trial.step_to(
        origin.first_step(), [&](const ChunkView& chunk) { chunks.push_back(pack(model->world, chunk)); });
    const std::vector<GlobalValue> globals = trial.globals();
    digest += digest_of(model->world, {.globals = globals});
    if (digest.hex() != origin.import_hash()) return std::nullopt;
    chunks.push_back(pack_globals(model->world, globals));
    return TrialStart{seed_of(origin), origin.first_step(), origin.meter_reach(), std::move(chunks)};
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }

  void count_updates(SavedRun& origin) {
    const auto add = [&](const SavedStep& saved) {
      for (const LedgerRow& row : saved.ledger()) {
        if (row.step() <= end_) updates_ += room_.updates_in_step(row.agents());
      }
    };
    try {
      add(past_in(origin.stored_model()));
      origin.for_each_saved_step(add, end_);
    } catch (const std::runtime_error&) {
      updates_ = end_ * room_.updates_in_step(branching_.state.agents);
    }
    updates_ = std::max(updates_, room_.updates_in_step(branching_.state.agents));
  }

  /// Whether `own` comes from step 0 to the branch's first state. That takes only one trial.
  bool arrives(const ModelPtr& own, const TrialStart& start) const try {
    const World& saved = branching_.control.model->world;
    Digest digest = digest_of(saved, {.globals = branching_.control.globals});
    const auto add = [&](ChunkView chunk) {
      chunk.globals = {};
      digest += digest_as_saved(saved, own->world, chunk);
    };
    if (end_ == 0) {  // A trial shows only the states that it has stepped to.
      allow_step_of(updates_);
      Reference first(own, start.seed);
      first.generate(/*agents=*/true, branching_.state.agents);
      add(first.state());
    } else {
      Trial trial(own, start, room_);
      trial.most_updates = updates_ + updates_always_tried;
      trial.step_to(end_, add);
      if (first_step_with_other_feedback(trial) != end_) return false;
    }
    return digest == branching_.state.digest;
  } catch (const std::runtime_error&) {
    return false;
  }

  const Branching& branching_;
  const TrialRoom& room_;
  uint64_t end_, updates_ = 0;
  std::string obstacle_;
  std::optional<TrialStart> own_start_;  ///< nothing if there is an obstacle
  std::optional<TrialStart> first_;      ///< the origin's, if it is held
  std::optional<stored::Root> root_;
};

void tell_of_long_trial(const PastOfBranch& past, EventPrinter& printer) {
  if (past.updates() < updates_always_tried) return;
  printer.note(
      "Computing the steps before the branch again, to be sure that it misses no treatment. "
      "--from-here leaves that out.");
}

Agreement agreement_apart(const PastOfBranch& past, const ModelChange& change) {
  const std::optional<std::string> answer = try_apart([&] {
    const Agreement found = past.agreement_with(change.with(), change.without());
    return fmt::format("{:d}{}", found.has_parted, found.last_state);
  });
  return answer ? Agreement{std::stoull(answer->substr(1)), answer->front() == '1'} : Agreement{};
}

bool holds_apart(const std::function<bool()>& claim) {
  return try_apart([&] { return claim() ? "yes" : "no"; }) == "yes";
}

/// An edit may be many changes, of which one that acts in the branch hides another that is over. So no
/// effect in the branch counts for it. `edited` loads the branch's model.
void require_origins_past(const Branching& branching, const TrialRoom& room,
                          const std::function<ModelPtr()>& edited, EventPrinter& printer) {
  const PastOfBranch past(branching, room);
  tell_of_long_trial(past, printer);
  if (holds_apart([&] { return past.is_made_by(edited()); })) return;
  const uint64_t step = branching.state.id.step;
  const std::string why =
      !past.obstacle().empty() ? past.obstacle()
      : step == 0              ? "its own first state is not the origin's, which this branch would take"
                  : fmt::format("run from step 0, it does not arrive at the origin's step {}", step);
  ask_about_past(fmt::format("the model has been edited, and halo cannot rule out that the edit is meant for "
                             "what came before the branch: {}",
                             why),
                 step);
}

/// For new values of a model whose rules may have acted by the clock.
void require_same_steps(const Branching& branching, const TrialRoom& room, EventPrinter& printer) {
  const PastOfBranch past(branching, room);
  tell_of_long_trial(past, printer);
  const auto control = [&] { return branching.control.has_functions ? branching.control.model : nullptr; };
  const Agreement known = agreement_apart(past, {[&] { return branching.own.model; }, control});
  const uint64_t step = branching.state.id.step;
  if (known.last_state == step) return;
  if (known.has_parted) {
    ask_about_past(
        fmt::format(
            "the new values would have changed the past, perhaps as early as when self.step() is {}. "
            "A rule reads the clock, so halo cannot rule out that they are for a dose that is over, in which "
            "case the branch would not get its treatment",
            known.last_state),
        step);
  }
  ask_about_past(fmt::format("a rule reads the clock, and halo cannot rule out that the new values are for a "
                             "dose that is over: {}",
                             past.why_unknown()),
                 step);
}

/// For rules that read no clock. Such a rule can still give a dose by an agent's own state, as by its age.
/// What tells that from a process is that it is over: it has acted, and would not act in the branch.
///
/// Each change is tried by itself, since another that does act would hide it.
class SpentChanges {
 public:
  /// `old_values` are the origin's, of the parameters that have changed.
  SpentChanges(const Branching& branching, const TrialRoom& room, Settings old_values, EventPrinter& printer)
      : branching_(branching),
        room_(room),
        printer_(printer),
        old_values_(std::move(old_values)),
        step_(branching.state.id.step),
        may_try_(!declares_outside_calls(branching.run.plugin)) {
    if (!branching.is_edited) return;
    // If the edited model no longer takes an old value, the new one is a part of the edit.
    std::erase_if(old_values_, [&](const Settings::value_type& old) {
      return !holds_apart([&] { return loader({old})() != nullptr; });
    });
  }

  /// Two idle ones can hide each other, as two factors of a dose do that are both 0. So each is tried again
  /// with the old values of the idle ones before it.
  void check_parameters() {
    Settings idle;
    for (const Settings::value_type& old : old_values_) {
      if (!is_idle_but_not_spent(old.first, {[&] { return branching_.own.model; }, loader({old})})) continue;
      const auto with_new_value = loader(idle);
      idle.insert(old);
      if (idle.size() > 1) is_idle_but_not_spent(old.first, {with_new_value, loader(idle)});
    }
  }

  /// The branch's code, with the origin's values.
  std::function<ModelPtr()> edit_alone() const { return loader(old_values_); }

 private:
  /// False if the change of that parameter is seen to act, and throws BadInput if it may be spent.
  bool is_idle_but_not_spent(const std::string& name, const ModelChange& change) {
    const std::string what = fmt::format("the new '{}'", name);
    if (step_ == 0) return is_idle_but_not_in_first_state(what, change);
    if (acts_soon(change)) return false;  // as most do, which spares the past
    const Agreement past = agreement_in_past(change);
    if (past.last_state == step_ || (!past.has_parted && shapes_treatment(change))) return true;
    if (acts_later(change)) return false;
    if (!past.has_parted && is_only_switched_off(name)) return true;
    const std::string idle = what + " is not seen to change anything in the branch, and";
    if (past.has_parted) refuse_missed_dose(idle, past.last_state, step_);
    ask_about_past(fmt::format("{} halo cannot rule out that it is for a dose that is over: {}", idle,
                               past_->why_unknown()),
                   step_);
  }

  /// The same for a branch from step 0, whose whole past is the making of that state.
  bool is_idle_but_not_in_first_state(const std::string& what, const ModelChange& change) {
    if (holds_apart([&] { return begin_alike(branching_, *change.with(), *change.without()); })) return true;
    if (acts_later(change)) return false;
    ask_about_past(
        what + " is seen to change only the model's own first state, and this branch would take its origin's",
        0);
  }

  Datasets old_datasets() const { return datasets_in(branching_.origin->stored_model()); }

  /// For the branch's model, with these values in place of its own.
  std::function<ModelPtr()> loader(Settings values) const {
    values.merge(settings_of(branching_.run.definition));
    return [this, values] { return load_model(branching_.run.plugin, values, old_datasets()); };
  }

  bool acts(const ModelChange& change, uint64_t last_step, uint64_t most_updates) {
    if (may_try_ && !to_come_) {
      const Seed seed{branching_.run.definition.seed(),
                      salt_after(branching_.origin->definition(), branching_.state).value_or(0)};
      to_come_.emplace(branching_.origin, branching_.state, branching_.own.model, seed, room_);
    }
    return may_try_ && to_come_->show_effect(change, last_step, most_updates);
  }

  /// One window that goes far costs less than all that go a short way.
  bool acts_soon(const ModelChange& change) {
    return acts(change, room_.holds(3) ? step_ + step_ / 8 + 1 : last_step(), most_updates_of_a_proof / 4);
  }

  /// A slow process gets as long to show again as it has had, even in a short branch.
  bool acts_later(const ModelChange& change) { return acts(change, last_step(), most_updates_of_a_proof); }

  uint64_t last_step() const { return std::max(branching_.run.definition.steps(), 2 * step_ + 1); }

  Agreement agreement_in_past(const ModelChange& change) {
    if (!past_) tell_of_long_trial(past_.emplace(branching_, room_), printer_);
    return agreement_apart(*past_, change);
  }

  bool shapes_treatment(const ModelChange& change) const {
    const BranchPoint point{seed_of(branching_.run.definition), step_, last_step()};
    return holds_apart([&] { return differ_in_treatments(change.with(), change.without(), point); });
  }

  /// As the duration is in an arm without a dose: it acts with the origin's other values, or it sets the
  /// schedule of a treatment once some parameter that is 0 is not.
  bool is_only_switched_off(const std::string& name) {
    Settings others = old_values_;
    others.erase(name);
    if (const ModelChange alone{loader(others), loader(old_values_)};
        !others.empty() && (shapes_treatment(alone) || acts_later(alone)))
      return true;
    return std::ranges::any_of(branching_.own.model->parameters, [&](const detail::Parameter& other) {
      using enum detail::Parameter::Type;
      if (other.name == name || other.value != 0 ||
          (other.type != real && other.type != integer && other.type != flag))
        return false;
      const Settings::value_type on{
          other.name, other.type == flag ? "true" : fmt::to_string(std::min(1.0, other.range.highest))};
      return holds_apart([&] {
        return differ_in_schedule(*loader({on})(), *loader({on, {name, old_values_.at(name)}})());
      });
    });
  }

  const Branching& branching_;
  const TrialRoom& room_;
  EventPrinter& printer_;
  Settings old_values_;
  uint64_t step_;
  bool may_try_;  ///< not if its rules might write to a file
  std::optional<StepsToCome> to_come_;
  std::optional<PastOfBranch> past_;
};

}  // namespace

std::optional<stored::Root> root_of(SavedRun& run) {
  if (!run.definition().import_hash().empty()) {
    const stored::Description description = description_of_run(run.stored_model());
    return description.has_root() ? std::optional(description.root()) : std::nullopt;
  }
  stored::Root root;
  root.set_seed(run.definition().seed());
  *root.mutable_settings() = run.definition().settings();
  return root;
}

bool has_same_machine_code(ByteView one, ByteView other) {
  const auto is_same = [&](const char* name) {
    return std::ranges::equal(section_in(one, name).value_or(Bytes()),
                              section_in(other, name).value_or(Bytes()));
  };
  return section_in(one, ".text") &&
         std::ranges::all_of(std::array{".text", ".rodata", ".data", ".data.rel.ro", ".rela.dyn", ".dynstr"},
                             is_same);
}

void refuse_past_rules(const Branching& branching, EventPrinter& printer) {
  const Submission& run = branching.run;
  SavedRun& origin = *branching.origin;
  const uint64_t step = branching.state.id.step;
  refuse_past_triggers(branching.own, branching.control, origin, step);
  const TrialRoom room(run.model->world, branching.state.agents, branching.share);
  if (step != 0 &&
      (may_have_read_clock(run.plugin, branching.own, step) ||
       (branching.is_edited && may_have_read_clock(origin.stored_model(), branching.control, step)))) {
    if (!branching.is_edited) return require_same_steps(branching, room, printer);
    return require_origins_past(
        branching, room, [&] { return branching.own.model; }, printer);
  }
  const Settings changed = changed_values(RunIdentity(origin.stored_model(), origin.definition()),
                                          RunIdentity(run.plugin, run.definition));
  SpentChanges changes(branching, room, changed, printer);
  if (branching.is_edited) require_origins_past(branching, room, changes.edit_alone(), printer);
  changes.check_parameters();
}

}  // namespace halo
