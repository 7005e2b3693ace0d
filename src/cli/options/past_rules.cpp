#include "cli/options/past_rules.hpp"

#include <fmt/format.h>

#include <halo/clock.hpp>
#include <regex>

#include "agents/feedback.hpp"
#include "cli/local/trial.hpp"
#include "cluster/identity.hpp"
#include "model/description.hpp"
#include "model/isolation.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "output/late_salt.hpp"
#include "output/observables.hpp"

namespace halo::cli {
namespace {

// Of agents and voxels, over all steps of a trial.
constexpr uint64_t updates_compared_singly = uint64_t{1} << 22;
constexpr uint64_t updates_always_tried = uint64_t{1} << 24;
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

/// How far two models, or a model and the origin, are known to make the same states.
struct Agreement {
  uint64_t last_state = 0;
  bool has_parted = false;  ///< some later state is known to differ
};

/// Steps two models side by side. Their states are compared in every step while that is cheap.
class TwoTrials {
 public:
  TwoTrials(const ModelPtr& one, const ModelPtr& other, const TrialStart& start, const TrialRoom& room)
      : ours(one, start, room, 2), theirs(other, start, room, 2), agreement{start.step} {}

  /// Goes some way towards `last_step`. A model that fails there has parted from the other.
  void step_towards(uint64_t last_step) {
    const uint64_t stride = ours.updates < updates_compared_singly ? 1 : steps_ / 2 + 1;
    const uint64_t next = std::min(last_step, agreement.last_state + stride);
    steps_ += stride;
    try {
      agreement.has_parted = ours.step_to(next) != theirs.step_to(next);
    } catch (const std::runtime_error&) {
      agreement.has_parted = true;
    }
    if (!agreement.has_parted) agreement.last_state = next;
  }

  bool differ_in_anything() const {
    return agreement.has_parted || ours.observed != theirs.observed ||
           ours.has_met_ending() != theirs.has_met_ending();
  }

  Trial ours, theirs;
  Agreement agreement;

 private:
  uint64_t steps_ = 0;
};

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

  /// Whether the branch's model makes the origin's past. `control` stands for the origin's model, and is null
  /// if that is not at hand. Call this apart.
  Agreement agreement_with(const ModelPtr& control) const {
    if (!own_start_) return {};
    const bool is_given = !branching_.origin->definition().import_hash().empty();
    const bool can_compare = control && room_.holds(2 + int{is_given}),
               has_step_0 = first_ && first_->step == 0;
    if ((!can_compare || !has_step_0 || updates_ > updates_compared_singly) &&
        arrives(has_step_0 ? *first_ : *own_start_))
      return {end_};
    if (!can_compare) return {};
    if (has_step_0) return side_by_side(control, *first_);
    if (const std::optional<TrialStart> first = retraced_first_state(*control))
      return side_by_side(control, *first);
    // The model's own first state is not the true one, so it can show a dose, but not rule one out.
    const Agreement guess = side_by_side(control, *own_start_);
    return guess.has_parted ? guess : Agreement{};
  }

 private:
  Agreement side_by_side(const ModelPtr& control, const TrialStart& start) const {
    TwoTrials both(branching_.own.model, control, start, room_);
    while (both.agreement.last_state < end_ && !both.agreement.has_parted) both.step_towards(end_);
    return both.agreement;
  }

  /// For an origin that is itself a branch: its first state, if its root arrives there even with the values
  /// in which the new branch differs from `control`.
  std::optional<TrialStart> retraced_first_state(const Model& control) const try {
    const RunDefinition& origin = branching_.origin->definition();
    if (!root_ || origin.first_step() == 0) return std::nullopt;
    Settings settings(root_->settings().begin(), root_->settings().end());
    for (size_t index = 0; const detail::Parameter& own : branching_.own.model->parameters) {
      if (value_text(own) != value_text(control.parameters.at(index++))) settings[own.name] = value_text(own);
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

  /// Whether the branch's model comes from step 0 to the branch's first state. That takes only one trial.
  bool arrives(const TrialStart& start) const try {
    const Arm& own = branching_.own;
    Trial trial(own.model, start, room_);
    trial.most_updates = updates_ + updates_always_tried;
    Digest digest = trial.step_to(end_);
    digest += digest_of(own.model->world, {.globals = own.globals});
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

Agreement agreement_apart(const PastOfBranch& past, const std::function<ModelPtr()>& control) {
  const std::optional<std::string> answer = try_apart([&] {
    const Agreement found = past.agreement_with(control());
    return fmt::format("{:d}{}", found.has_parted, found.last_state);
  });
  return answer ? Agreement{std::stoull(answer->substr(1)), answer->front() == '1'} : Agreement{};
}

/// For rules that read no clock. Such a rule can still give a dose by an agent's own state, as by its age.
/// What tells that from a process is that it is over: it has acted, and would not act in the branch.
class SpentParameters {
 public:
  SpentParameters(const Branching& branching, const TrialRoom& room)
      : branching_(branching),
        room_(room),
        start_(start_at(branching.origin, branching.state, branching.own.model)) {
    const RunDefinition& run = branching.run.definition;
    start_.seed = {run.seed(), salt_after(branching.origin->definition(), branching.state).value_or(0)};
  }

  /// Each is tried by itself, since another that does act would hide it.
  void refuse_if_spent(const std::string& name, const std::string& old_value, EventPrinter& printer) {
    const Bytes& old_model = branching_.origin->stored_model();
    const auto control = [&] {
      Settings settings = settings_of(branching_.run.definition);
      settings[name] = old_value;
      return load_model(branching_.run.plugin, settings, datasets_in(old_model));
    };
    const uint64_t step = start_.step;
    if (may_act(control, step + step / 8 + 1, UINT64_MAX)) return;  // as most do, which spares the past
    if (!past_) tell_of_long_trial(past_.emplace(branching_, room_), printer);
    const Agreement past = agreement_apart(*past_, control);
    // A slow process gets as long to show again as it has had, even in a short branch.
    if (!past.has_parted || may_act(control, std::max(branching_.run.definition.steps(), 2 * step + 1),
                                    16 * updates_always_tried + 2 * past_->updates()))
      return;
    refuse_missed_dose(fmt::format("the new '{}' is not seen to change anything in the branch, and", name),
                       past.last_state, step);
  }

 private:
  /// False only if the branch and its control are seen to be the same up to that step, or for those updates.
  bool may_act(const std::function<ModelPtr()>& control, uint64_t last_step, uint64_t most_updates) const {
    return try_apart([&] {
             TwoTrials both(branching_.own.model, control(), start_, room_);
             const uint64_t& step = both.agreement.last_state;
             while (step < last_step && both.ours.updates < most_updates && !both.differ_in_anything() &&
                    !(both.ours.has_met_ending() && step > 2 * start_.step))
               both.step_towards(last_step);
             return both.differ_in_anything() ? "differs" : "same";
           }) != "same";
  }

  const Branching& branching_;
  const TrialRoom& room_;
  TrialStart start_;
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
  const bool may_try = !declares_outside_calls(run.plugin);  // Its rules might write to a file.
  if (may_have_read_clock(run.plugin, branching.own, step) ||
      (branching.is_edited && may_have_read_clock(origin.stored_model(), branching.control, step))) {
    Agreement known;
    if (may_try) {
      const PastOfBranch past(branching, room);
      tell_of_long_trial(past, printer);
      known = agreement_apart(
          past, [&] { return branching.control.has_functions ? branching.control.model : nullptr; });
    }
    if (known.last_state < step)
      refuse_missed_dose("a rule reads the clock, and perhaps", known.last_state, step, /*is_certain=*/false);
    return;
  }
  const Settings changed = changed_values(RunIdentity(origin.stored_model(), origin.definition()),
                                          RunIdentity(run.plugin, run.definition));
  if (changed.empty() || !may_try || !room.holds(3)) return;
  SpentParameters parameters(branching, room);
  for (const auto& [name, old_value] : changed) parameters.refuse_if_spent(name, old_value, printer);
}

}  // namespace halo::cli
