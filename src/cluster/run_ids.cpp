#include "cluster/run_ids.hpp"

#include <algorithm>

#include "cluster/branch.hpp"
#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/record.hpp"

namespace halo {
namespace {

constexpr uint64_t least_id = 100'000'000'000;
constexpr int most_uploads = 64;
constexpr uint64_t activations_per_generation = uint64_t{1} << 20;

void remove_id(Record& record, uint64_t id) {
  if (const auto run = std::ranges::find(record.runs(), id, &RunRecord::id); run != record.runs().end())
    record.mutable_runs()->erase(run);
  if (const auto upload = std::ranges::find(record.uploads(), id); upload != record.uploads().end())
    record.mutable_uploads()->erase(upload);
}

}  // namespace

bool is_known(const Record& record, uint64_t id) {
  return find_run(record, id) != nullptr || std::ranges::count(record.uploads(), id) > 0 ||
         contains(record.forgotten(), id) || contains(record.abandoned_uploads(), id);
}

uint64_t reserve_run_id(Record& record, uint64_t random) {
  uint64_t id = record.next_run_id() != 0 ? record.next_run_id() : least_id + random % (8 * least_id);
  while (is_known(record, id)) ++id;
  record.set_next_run_id(id + 1);
  record.add_uploads(id);
  if (record.uploads_size() > most_uploads) abandon_upload(record, record.uploads(0));
  return id;
}

bool is_own_upload(const Record& record, uint64_t id) {
  return std::ranges::count(record.uploads(), id) > 0 && !contains(record.inherited_uploads(), id);
}

void abandon_upload(Record& record, uint64_t id) {
  remove_id(record, id);
  if (!contains(record.inherited_uploads(), id)) insert(*record.mutable_abandoned_uploads(), id);
}

void withdraw_upload(Record& record, uint64_t id) {
  if (find_run(record, id) != nullptr) return;
  erase(*record.mutable_inherited_uploads(), id);
  abandon_upload(record, id);
}

void make_latest(Record& record, RunRecord run, uint64_t generation) {
  remove_id(record, run.id());
  // A record that has gone back has an earlier generation than clients have met.
  generation = std::max(generation, record.later_generation() + 1);
  uint64_t latest = std::max(run.activation(), generation * activations_per_generation);
  for (const RunRecord& other : record.runs()) latest = std::max(latest, other.activation());
  run.set_activation(latest + 1);
  run.set_activated_on(record.branch());
  for (RunRecord& other : *record.mutable_runs()) other.clear_latest_at();
  mark_as_latest(record, run);
  *record.add_runs() = std::move(run);
}

void activate_run(Record& record, RunRecord run, uint64_t generation) {
  run.set_phase(RUN_ACTIVE);
  run.clear_reason();
  note_command(record, run);
  make_latest(record, std::move(run), generation);
}

void forget_run(Record& record, uint64_t id) {
  remove_id(record, id);
  insert(*record.mutable_forgotten(), id);
}

}  // namespace halo
