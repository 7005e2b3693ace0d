#include "cluster/upgrades.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/release.hpp"
#include "cluster/metadata.hpp"
#include "cluster/metadata_file.hpp"
#include "recording/segments.hpp"

namespace halo {
namespace {

/// A run that was killed may have recorded steps that it never saved. The new plug-in computes those again.
void drop_rows_from(RunMetadata& run, uint64_t step) {
  if (run.recording().end_step() <= step) return;
  if (run.recording().first_step() >= step) return run.clear_recording();
  set_segments(*run.mutable_recording(), segments_in(run.recording(), run.id(), 0, step));
  run.mutable_recording()->set_end_step(step);
}

}  // namespace

const std::string& release_of_step(const RunDefinition& run, uint64_t step) {
  const auto later = std::ranges::upper_bound(run.upgrades(), step, {}, &Upgrade::first_step);
  return later == run.upgrades().begin() ? run.engine_version() : (later - 1)->release();
}

bool awaits_upgrade(const RunDefinition& run) {
  const std::string& release = release_of_step(run, UINT64_MAX);
  return !release.empty() && release != halo_version;
}

std::string words_for_awaited_upgrade(const RunMetadata& run) {
  return fmt::format(
      "the run's plug-in is for halo {}, until `halo migrate CLUSTER_FILE --run {}` builds it again",
      release_of_step(run.definition(), UINT64_MAX), run.id());
}

std::optional<uint64_t> last_step_before_upgrade(const RunDefinition& run) {
  if (run.upgrades().empty() || run.upgrades().rbegin()->first_step() == 0) return std::nullopt;
  return run.upgrades().rbegin()->first_step() - 1;
}

bool is_of_earlier_release(const RunDefinition& run, uint64_t step) {
  return awaits_upgrade(run) || step <= last_step_before_upgrade(run);
}

void note_upgrade(RunMetadata& run, const std::string& release) {
  if (release != halo_version || !awaits_upgrade(run.definition())) return;
  Upgrade& upgrade = *run.mutable_definition()->add_upgrades();
  upgrade.set_first_step(progress_of(run));
  upgrade.set_release(release);
  upgrade.set_earlier_model_hash(run.definition().model_hash());
  upgrade.set_earlier_compiler(run.definition().compiler());
  drop_rows_from(run, upgrade.first_step());
}

void copy_model(RunMetadata& run, const RunMetadata& other) {
  RunDefinition& own = *run.mutable_definition();
  const RunDefinition& given = other.definition();
  if (given.upgrades_size() > own.upgrades_size()) drop_rows_from(run, progress_of(run));
  run.set_model(other.model());
  own.set_model_hash(given.model_hash());
  own.set_compiler(given.compiler());
  *own.mutable_upgrades() = given.upgrades();
  if (!given.has_salt()) return;
  own.set_salt(given.salt());
  own.set_first_salted_step(given.first_salted_step());
}

void take_later_model(RunMetadata& run, const RunMetadata& other) {
  RunDefinition& own = *run.mutable_definition();
  const int known = own.upgrades_size();
  if (other.definition().upgrades_size() <= known) return;
  const bool gets_salt = !own.has_salt() && other.definition().salt() != 0;
  copy_model(run, other);
  // The earlier plug-in has computed all that this history has saved.
  for (int index = known; index < own.upgrades_size(); ++index)
    own.mutable_upgrades(index)->set_first_step(progress_of(run));
  if (gets_salt) own.set_first_salted_step(progress_of(run));
}

}  // namespace halo
