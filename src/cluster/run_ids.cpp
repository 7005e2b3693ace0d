#include "cluster/run_ids.hpp"

#include <algorithm>

#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/metadata.hpp"
#include "cluster/timeline.hpp"

namespace halo {
namespace {

constexpr uint64_t least_id = 100'000'000'000'000;
constexpr int most_uploads = 64;
constexpr uint64_t activations_per_generation = uint64_t{1} << 20;

void remove_id(Metadata& metadata, uint64_t id) {
  if (const auto run = std::ranges::find(metadata.runs(), id, &RunMetadata::id); run != metadata.runs().end())
    metadata.mutable_runs()->erase(run);
  if (const auto upload = std::ranges::find(metadata.uploads(), id); upload != metadata.uploads().end())
    metadata.mutable_uploads()->erase(upload);
}

}  // namespace

bool is_known(const Metadata& metadata, uint64_t id) {
  return find_run(metadata, id) != nullptr || std::ranges::count(metadata.uploads(), id) > 0 ||
         contains(metadata.forgotten(), id) || contains(metadata.abandoned_uploads(), id);
}

uint64_t reserve_run_id(Metadata& metadata, uint64_t random) {
  uint64_t id = metadata.next_run_id() != 0 ? metadata.next_run_id() : least_id + random % (8 * least_id);
  while (is_known(metadata, id)) ++id;
  metadata.set_next_run_id(id + 1);
  metadata.add_uploads(id);
  if (metadata.uploads_size() > most_uploads) abandon_upload(metadata, metadata.uploads(0));
  return id;
}

bool is_own_upload(const Metadata& metadata, uint64_t id) {
  return std::ranges::count(metadata.uploads(), id) > 0 && !contains(metadata.inherited_uploads(), id);
}

void abandon_upload(Metadata& metadata, uint64_t id) {
  remove_id(metadata, id);
  insert(contains(metadata.inherited_uploads(), id) ? *metadata.mutable_interrupted_uploads()
                                                    : *metadata.mutable_abandoned_uploads(),
         id);
}

void withdraw_upload(Metadata& metadata, uint64_t id) {
  if (find_run(metadata, id) != nullptr) return;
  erase(*metadata.mutable_inherited_uploads(), id);
  erase(*metadata.mutable_interrupted_uploads(), id);
  abandon_upload(metadata, id);
}

void make_latest(Metadata& metadata, RunMetadata run, uint64_t generation) {
  remove_id(metadata, run.id());
  // Metadata that has gone back has an earlier generation than clients have met.
  generation = std::max(generation, metadata.later_generation() + 1);
  uint64_t latest = std::max(run.activation(), generation * activations_per_generation);
  for (const RunMetadata& other : metadata.runs()) latest = std::max(latest, other.activation());
  run.set_activation(latest + 1);
  run.set_activated_on(metadata.timeline());
  for (RunMetadata& other : *metadata.mutable_runs()) other.clear_latest_at();
  mark_as_latest(metadata, run);
  *metadata.add_runs() = std::move(run);
}

void activate_run(Metadata& metadata, RunMetadata run, uint64_t generation) {
  run.set_phase(RUN_ACTIVE);
  run.clear_reason();
  note_command(metadata, run);
  make_latest(metadata, std::move(run), generation);
}

void forget_run(Metadata& metadata, uint64_t id) {
  remove_id(metadata, id);
  insert(*metadata.mutable_forgotten(), id);
}

}  // namespace halo
