#include "cli/renewal.hpp"

#include <fmt/format.h>

#include "cli/options/model_options.hpp"
#include "model/compile.hpp"
#include "model/description.hpp"
#include "reference/reference.hpp"

namespace halo::cli {
namespace {

/// Of agents and voxels. The reference takes some seconds for them.
constexpr uint64_t most_updates_tried = 5'000'000;

/// The first that was computed. If the history is lost, the last stands in.
std::optional<SavedStep> first_saved_step(SavedRun& run) {
  std::optional<SavedStep> first;
  try {
    run.for_each_saved_step([&](const SavedStep& saved) {
      if (!first && saved.step() > run.definition().first_step()) first = saved;
    });
  } catch (const std::runtime_error&) {
    if (!first) first = run.metadata().last_saved();
  }
  return first;
}

/// Why nothing shows that `renewed` computes what the run's own plug-in did. Empty if something does.
std::string doubt_about(SavedRun& run, ByteView renewed) try {
  const RunDefinition& definition = run.definition();
  const std::optional<SaveId> import = import_of(run.metadata());
  if (!import && !definition.import_hash().empty()) return "its first state is not here, to try the model on";
  uint64_t voxels = 0;
  for (const GridSettings& grid : run.model()->world.grids)
    voxels += static_cast<uint64_t>(grid.voxels[0]) * grid.voxels[1] * grid.voxels[2];
  const std::optional<SavedStep> first = first_saved_step(run);
  if (!first) return "";
  const uint64_t updates = (first->step() - definition.first_step()) * (first->agents() + voxels);
  if (updates > most_updates_tried) return "its steps are too large to try the model on";

  const ModelPtr model = load_plain_build(renewed, settings_of(definition));
  Reference reference(model, seed_of(definition));
  reference.generate(!import, most_updates_tried);
  if (import) {
    ChunkStream chunks(run, run.listing(*import).manifest.shards);
    for (Bytes chunk; !(chunk = chunks.next()).empty();)
      reference.load(unpack(model->world, chunk), import->step);
  }
  while (reference.ledger().step < first->step() && reference.ledger().agents <= most_updates_tried)
    reference.step();
  if (reference.digest().hex() == first->digest()) return "";
  return fmt::format("the model now gives another step {}, as it may also after a fix in CHANGELOG.md",
                     first->step());
} catch (const std::runtime_error& error) {
  return fmt::format("its first steps cannot be computed again: {}", error.what());
}

}  // namespace

void adopt_model(SavedRun& run, Bytes renewed, const Renewal& renewal) {
  const stored::Source then = description_of_run(run.stored_model()).source(),
                       now = description_of_run(renewed).source();
  if (!renewal.other_compiler) refuse_other_compiler(then, now);
  const bool may_lack_options =
      then.shipped().empty() && then.units().empty() && now.shipped().empty() && !now.units().empty();
  if (const std::string doubt = may_lack_options && !is_compiler_chosen() ? doubt_about(run, renewed) : "";
      !doubt.empty()) {
    throw BadInput(fmt::format(
        "the run has no record of its compiler's options, and {}. If this is its source, state the options "
        "that it was built with, such as -include or -D. If there were none: HALO_CXX={}",
        doubt, now.compiler_command()));
  }
  run.amend(std::move(renewed));
}

}  // namespace halo::cli
