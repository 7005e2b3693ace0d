#include "cli/options/past_rules.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <halo/clock.hpp>
#include <regex>

#include "model/description.hpp"
#include "model/isolation.hpp"
#include "output/import/apart.hpp"
#include "reference/reference.hpp"

namespace halo::cli {
namespace {

/// Of agents and voxels, over all steps. The reference takes up to about a minute for them.
constexpr uint64_t most_replayed_updates = uint64_t{1} << 24;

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

/// As far as the run's own ledger tells. It only spares a replay that would be given up.
uint64_t updates_through(SavedRun& run, uint64_t step) {
  uint64_t updates = 0;
  const auto add = [&](const SavedStep& saved) {
    for (const LedgerRow& row : saved.ledger()) updates += row.step() <= step ? row.agents() : 0;
  };
  try {
    run.for_each_saved_step(add, step);
  } catch (const std::runtime_error&) {
    return 0;
  }
  return updates;
}

/// The origin's steps, computed again with the branch's model.
class PastReplay {
 public:
  PastReplay(const Arm& branch, const Arm& control, SavedRun& origin, const Manifest& state)
      : branch_(branch), control_(control), seed_(seed_of(origin.definition())), state_(state) {
    for (const GridSettings& grid : branch.model->world.grids) voxels_ += VoxelRange{{}, grid.voxels}.count();
    is_possible_ = state.agents < most_replayed_updates && voxels_ < most_replayed_updates / state.id.step &&
                   updates_through(origin, state.id.step) < most_replayed_updates;
    // A run that began at a later step may continue one that began with the model's own state.
    has_true_start_ = origin.definition().first_step() == 0;
    if (is_possible_ && has_true_start_ && !origin.definition().import_hash().empty()) read_import(origin);
  }

  /// How many of the origin's steps are known to be those that the branch's model makes.
  uint64_t shared_steps() const {
    if (!is_possible_) return 0;
    // No run has had this model in these steps, so it may crash or never end.
    const auto work = [this](ApartOutput& output) {
      close(STDOUT_FILENO), close(STDERR_FILENO);
      const uint64_t steps = replay();
      output.write(&steps, sizeof steps);
    };
    try {
      return load<uint64_t>(view_of(text_in(read_apart("the branch's past", work).get())).data());
    } catch (const std::runtime_error&) {
      return 0;
    }
  }

 private:
  void read_import(SavedRun& origin) {
    try {
      const Manifest& first = origin.state(0);
      is_possible_ = first.agents < most_replayed_updates;
      import_.emplace();
      ChunkStream chunks(origin, first.shards);
      for (Bytes chunk; is_possible_ && !(chunk = chunks.next()).empty();)
        import_->push_back(std::exchange(chunk, {}));
    } catch (const std::runtime_error&) {
      is_possible_ = false;  // An archive has only one state.
    }
  }

  void begin(Reference& run, const World& world) const {
    run.generate(/*agents=*/!import_, most_replayed_updates);
    if (!import_) return;
    for (const Bytes& chunk : *import_) run.load(unpack(world, chunk));
  }

  /// With the global values that the branch takes over.
  Digest digest_of_state(const Reference& run) const {
    ChunkView state = run.state();
    state.globals = branch_.globals;
    return digest_of(branch_.model->world, state);
  }

  uint64_t replay() const {
    ApartOutput::show_progress();
    Reference ours(branch_.model, seed_);
    begin(ours, branch_.model->world);
    ours.meet_conditions_as_in(branch_.globals);  // They stay met in a branch, whatever its thresholds.
    std::optional<Reference> theirs;              // tells the step at which the two part
    if (control_.has_functions && has_true_start_)
      begin(theirs.emplace(control_.model, seed_), control_.model->world);
    for (uint64_t step = 0, updates = 0; step < state_.id.step; ++step) {
      ApartOutput::show_progress();
      updates += ours.ledger().agents + voxels_;
      if (updates > most_replayed_updates) return theirs ? step : 0;
      ours.step();
      if (!theirs) continue;
      theirs->step();
      if (digest_of_state(ours) != digest_of_state(*theirs)) return step;
    }
    return theirs || digest_of_state(ours) == state_.digest ? state_.id.step : 0;
  }

  const Arm &branch_, &control_;
  Seed seed_;
  const Manifest& state_;
  uint64_t voxels_ = 0;
  bool is_possible_ = false, has_true_start_ = false;
  std::optional<std::vector<Bytes>> import_;
};

}  // namespace

void refuse_past_rules(ByteView plugin, const Arm& branch, const Arm& control, SavedRun& origin,
                       const Manifest& state, bool is_edited) {
  const uint64_t step = state.id.step;
  if (!may_have_read_clock(plugin, branch, step) &&
      !(is_edited && may_have_read_clock(origin.stored_model(), control, step)))
    return;
  // The rules of a model that calls outside might write to a file.
  const uint64_t shared =
      declares_outside_calls(plugin) ? 0 : PastReplay(branch, control, origin, state).shared_steps();
  if (shared < step)
    refuse_missed_dose("a rule reads the clock, and perhaps", shared, step, /*is_certain=*/false);
}

}  // namespace halo::cli
