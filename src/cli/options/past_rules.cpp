#include "cli/options/past_rules.hpp"

#include <fmt/format.h>

#include <halo/clock.hpp>
#include <regex>

#include "agents/feedback.hpp"
#include "cli/local/two_trials.hpp"
#include "cluster/identity.hpp"
#include "model/description.hpp"
#include "model/isolation.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "model/plain_build.hpp"
#include "model/resolve.hpp"
#include "output/import/import.hpp"
#include "output/late_salt.hpp"
#include "output/observables.hpp"
#include "output/tables/table.hpp"

namespace halo::cli {
namespace {

constexpr uint64_t most_updates_of_a_cluster = uint64_t{1} << 32;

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

/// The steps before a branch, to be computed again.
class PastOfBranch {
 public:
  PastOfBranch(const Branching& branching, const TrialRoom& room)
      : branching_(branching), room_(room), end_(branching.state.id.step) {
    SavedRun& origin = *branching.origin;
    count_updates(origin);
    // What one machine has computed, one machine can compute again.
    if (!room.holds(1) || (updates_ > most_updates_of_a_cluster && !origin.definition().share_machines()))
      return;
    own_start_.emplace(TrialStart{seed_of(origin.definition())});
    first_ = beginning_of(branching.origin, branching.own.model);
    root_ = root_of(origin);
    // Conditions stay met in a branch, whatever its thresholds.
    own_start_->foretold = branching.own.globals;
    if (first_) first_->foretold = branching.own.globals;
  }

  uint64_t updates() const { return own_start_ ? updates_ : 0; }

  /// Whether `own`, which has the branch's code, makes the origin's past. `control` stands for the origin's
  /// model, and is null if that is not at hand. Call this apart.
  Agreement agreement_with(const ModelPtr& own, const ModelPtr& control) const {
    if (!own_start_) return {};
    const bool is_given = !branching_.origin->definition().import_hash().empty();
    const bool can_compare = control && room_.holds(2 + int{is_given}),
               has_step_0 = first_ && first_->step == 0;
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
      if (const Agreement found = side_by_side(own, control, **start); found.has_parted) return found;
    }
    return {};
  }

 private:
  Agreement side_by_side(const ModelPtr& own, const ModelPtr& control, const TrialStart& start) const {
    TwoTrials both(own, control, start, room_);
    while (both.agreement.last_state < end_ && !both.agreement.has_parted) both.step_towards(end_);
    return both.agreement;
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
    const TrialStart start{.seed = root_->seed(), .foretold = branching_.own.globals};
    Trial trial(model, start, room_, 2);
    trial.most_updates = updates_ + updates_always_tried;
    std::vector<Bytes> chunks;
    Digest digest = trial.step_to(
        origin.first_step(), [&](const ChunkView& chunk) { chunks.push_back(pack(model->world, chunk)); });
    const std::vector<GlobalValue> globals = trial.globals();
    digest += digest_of(model->world, {.globals = globals});
    if (digest.hex() != origin.import_hash()) return std::nullopt;
    chunks.push_back(pack_globals(model->world, globals));
    return TrialStart{seed_of(origin), origin.first_step(), origin.meter_reach(), std::move(chunks),
                      start.foretold};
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
  }

  /// Whether `own` comes from step 0 to the branch's first state. That takes only one trial.
  bool arrives(const ModelPtr& own, const TrialStart& start) const try {
    const World& saved = branching_.control.model->world;
    Trial trial(own, start, room_);
    trial.most_updates = updates_ + updates_always_tried;
    Digest digest = digest_of(saved, {.globals = branching_.control.globals});
    trial.step_to(end_, [&](const ChunkView& chunk) { digest += digest_as_saved(saved, own->world, chunk); });
    return digest == branching_.state.digest;
  } catch (const std::runtime_error&) {
    return false;
  }

  const Branching& branching_;
  const TrialRoom& room_;
  uint64_t end_, updates_ = 0;
  std::optional<TrialStart> own_start_;  ///< nothing if the past is too large to try
  std::optional<TrialStart> first_;      ///< the origin's, if it is held
  std::optional<stored::Root> root_;
};

void tell_of_long_trial(const PastOfBranch& past, EventPrinter& printer) {
  if (past.updates() < 16 * updates_always_tried) return;
  printer.note(
      "Computing the steps before the branch again, to be sure that it misses no treatment. "
      "--past-treatments leaves that out.");
}

Agreement agreement_apart(const PastOfBranch& past, const ModelChange& change) {
  const std::optional<std::string> answer = try_apart([&] {
    const Agreement found = past.agreement_with(change.with(), change.without());
    return fmt::format("{:d}{}", found.has_parted, found.last_state);
  });
  return answer ? Agreement{std::stoull(answer->substr(1)), answer->front() == '1'} : Agreement{};
}

/// Whether two plug-ins are one program, as after an edit of a comment.
bool has_same_machine_code(ByteView one, ByteView other) {
  return std::ranges::all_of(std::array{".text", ".rodata", ".data", ".data.rel.ro", ".rela.dyn", ".dynstr"},
                             [&](const char* name) {
                               return std::ranges::equal(section_in(one, name).value_or(Bytes()),
                                                         section_in(other, name).value_or(Bytes()));
                             });
}

/// The origin's plug-in, if that can stand beside the branch's in a trial. To name a model is how a user
/// avoids running a stranger's, so it must be halo's own, or one that this user has built.
std::optional<Bytes> plugin_before_edit(const Branching& branching) {
  const Bytes& model = branching.origin->stored_model();
  const stored::Description description = description_of_run(model);
  const auto key = [](const GlobalValue& value) { return std::tuple(value.type, value.index, value.step); };
  if (!difference_in_shape(branching.control.model->world, branching.own.model->world).empty() ||
      !std::ranges::equal(branching.control.globals, branching.own.globals, {}, key, key))
    return std::nullopt;
  if (const std::string& name = description.source().shipped();
      std::ranges::count(shipped_models(), name) != 0)
    return read_file(resolve_model(name).plugin);
  if (!is_for_this_release(description) || declares_outside_calls(model) || !is_in_cache(plugin_in(model)))
    return std::nullopt;
  return Bytes(plugin_in(model));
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
        step_(branching.state.id.step) {
    if (declares_outside_calls(branching.run.plugin)) return;
    const Seed seed{branching.run.definition.seed(),
                    salt_after(branching.origin->definition(), branching.state).value_or(0)};
    to_come_.emplace(branching.origin, branching.state, branching.own.model, seed, room);
  }

  /// Two idle ones can hide each other, as two factors of a dose do that are both 0. So each is tried again
  /// with the old values of the idle ones before it.
  void check_parameters() {
    Settings idle;
    for (const Settings::value_type& old : old_values_) {
      const auto check = [&](const ModelChange& change) {
        return is_idle_but_not_spent(fmt::format("the new '{}'", old.first), change,
                                     [&] { return is_only_switched_off(old.first); });
      };
      if (!check({[&] { return branching_.own.model; }, loader({old})})) continue;
      const auto with_new_value = loader(idle);
      idle.insert(old);
      if (idle.size() > 1) check({with_new_value, loader(idle)});
    }
  }

  /// It is tried with the origin's values.
  void check_edit() {
    const std::optional<Bytes> plugin = plugin_before_edit(branching_);
    if (!plugin) {
      const Agreement past = agreement_in_past({loader(old_values_), [] { return nullptr; }});
      if (past.last_state == step_) return;
      refuse_missed_dose("the origin's code is not at hand to compare the edit with, which perhaps",
                         past.last_state, step_, /*is_certain=*/false);
    }
    const auto before = [&] {
      return load_model(*plugin, settings_of(branching_.origin->definition()), old_datasets());
    };
    is_idle_but_not_spent("the edit", {loader(old_values_), before, /*counts_observables=*/false}, [&] {
      return acts_soon({loader(old_values_), before});
    });
  }

 private:
  /// False if the change is seen to act, and throws BadInput if it may be spent. `has_other_use` is asked
  /// only if the past cannot tell.
  bool is_idle_but_not_spent(const std::string& what, const ModelChange& change,
                             const std::function<bool()>& has_other_use) {
    if (acts_soon(change)) return false;  // as most do, which spares the past
    const Agreement past = agreement_in_past(change);
    if (past.last_state == step_ || (!past.has_parted && shapes_treatment(change))) return true;
    if (acts_later(change)) return false;
    if (!past.has_parted && has_other_use()) return true;
    refuse_missed_dose(
        fmt::format("{} is not seen to change anything in the branch, {}", what,
                    past.has_parted ? "and" : "whose past cannot be computed again here. Perhaps it"),
        past.last_state, step_, past.has_parted);
  }

  Datasets old_datasets() const { return datasets_in(branching_.origin->stored_model()); }

  /// For the branch's model, with these values in place of its own.
  std::function<ModelPtr()> loader(Settings values) const {
    values.merge(settings_of(branching_.run.definition));
    return [this, values] { return load_model(branching_.run.plugin, values, old_datasets()); };
  }

  bool acts_soon(const ModelChange& change) {
    return to_come_ && to_come_->show_effect(change, step_ + step_ / 8 + 1, UINT64_MAX);
  }

  /// A slow process gets as long to show again as it has had, even in a short branch.
  bool acts_later(const ModelChange& change) {
    return to_come_ &&
           to_come_->show_effect(change, last_step(), 16 * updates_always_tried + 2 * past_->updates());
  }

  uint64_t last_step() const { return std::max(branching_.run.definition.steps(), 2 * step_ + 1); }

  Agreement agreement_in_past(const ModelChange& change) {
    if (!to_come_) return {};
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

  static bool holds_apart(const std::function<bool()>& claim) {
    return try_apart([&] { return claim() ? "yes" : "no"; }) == "yes";
  }

  const Branching& branching_;
  const TrialRoom& room_;
  EventPrinter& printer_;
  Settings old_values_;
  uint64_t step_;
  std::optional<StepsToCome> to_come_;  ///< nothing if the model may not be tried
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

void refuse_past_rules(const Branching& branching, EventPrinter& printer) {
  const Submission& run = branching.run;
  SavedRun& origin = *branching.origin;
  const uint64_t step = branching.state.id.step;
  const TrialRoom room(run.model->world, branching.state.agents, branching.share);
  if (may_have_read_clock(run.plugin, branching.own, step) ||
      (branching.is_edited && may_have_read_clock(origin.stored_model(), branching.control, step))) {
    Agreement known;
    if (!declares_outside_calls(run.plugin)) {  // Its rules might write to a file.
      const PastOfBranch past(branching, room);
      tell_of_long_trial(past, printer);
      const auto control = [&] {
        return branching.control.has_functions ? branching.control.model : nullptr;
      };
      known = agreement_apart(past, {[&] { return branching.own.model; }, control});
    }
    if (known.last_state < step)
      refuse_missed_dose("a rule reads the clock, and perhaps", known.last_state, step, /*is_certain=*/false);
    return;
  }
  const Settings changed = changed_values(RunIdentity(origin.stored_model(), origin.definition()),
                                          RunIdentity(run.plugin, run.definition));
  const bool has_edit =
      branching.is_edited && !has_same_machine_code(plugin_in(origin.stored_model()), plugin_in(run.plugin));
  if (changed.empty() && !has_edit) return;
  SpentChanges changes(branching, room, changed, printer);
  changes.check_parameters();
  if (has_edit) changes.check_edit();
}

}  // namespace halo::cli
