#include "cluster/coordinator/upkeep/sketch_writer.hpp"

#include "cluster/coordinator/history/run_sketch.hpp"

namespace halo {
namespace {

constexpr Duration look_at_sketches_period = 5s;
constexpr Duration pause_after_refused_sketch = 60s;
constexpr size_t most_sketches_at_once = 4;
/// As many as there can be voters. There are more if those are in too few durable places, since an earlier
/// sketch stays while it is safer.
constexpr size_t copies_of_a_sketch = 5;

uint32_t safety_of(const std::vector<const Replica*>& holders) { return count_of(holders).safety({}); }

}  // namespace

bool SketchWriter::awaits_first(uint64_t run) const {
  return !(writings_.contains(run) && writings_.at(run).is_tried) && index_.sketches_of(run).empty();
}

void SketchWriter::advance() {
  const Metadata& metadata = registry_.metadata();
  const Duration now = services_.loop.now();
  const std::tuple moment(metadata.version(), index_.version_of_blobs(), now / look_at_sketches_period);
  if (std::exchange(looked_at_, moment) == moment) return;
  std::map<uint64_t, Writing> earlier = std::exchange(writings_, {});
  size_t under_way = 0;
  for (auto run = metadata.runs().rbegin(); run != metadata.runs().rend(); ++run) {
    writings_.insert(earlier.extract(run->id()));
    Writing& writing = writings_[run->id()];
    const VersionVector& needed = run->phase() == RUN_ACTIVE ? run->commanded_at() : run->versions();
    const std::string inputs = std::to_string(changes_in(needed)) + run->model() + run->imported().manifest();
    if (std::exchange(writing.inputs, inputs) != inputs) {
      writing.changes = changes_in(run->versions());
      writing.not_before = {};
    }
    if (!writing.job && now >= writing.not_before && under_way < most_sketches_at_once) {
      Replicas targets = targets_for(*run, writing.changes);
      if (targets.empty() && !std::exchange(writing.is_tried, true)) changed_();
      if (!targets.empty()) write(*run, writing, std::move(targets));
    }
    under_way += writing.job ? 1 : 0;
  }
}

/// None if the latest sketch has those `changes`, and no further place. Otherwise all that are to hold one,
/// since the new sketch will replace it.
Replicas SketchWriter::targets_for(const RunMetadata& run, uint64_t changes) const {
  if (run.definition().share_machines() || run.awaits_disks()) return {};
  // A disk that fails is asked only if it is needed, since that may keep it a suspect. One that only takes no
  // metadata files needs the sketch most.
  std::vector<const Replica*> fit, last_resorts, chosen;
  for (const Site* site : index_.holders_of(parse_shard(view_of(run.model())))) {
    if (!site->leaving) (!site->last_resort || site->lacks_metadata ? fit : last_resorts).push_back(site);
  }
  if (fit.size() < Redundancy().copies) fit.insert(fit.end(), last_resorts.begin(), last_resorts.end());
  const std::vector<StoredSketch> sketches = index_.sketches_of(run.id());
  if (!sketches.empty() && sketches[0].changes >= changes) chosen = sketches[0].holders;
  std::erase_if(chosen, [&](const Replica* holder) { return std::ranges::count(fit, holder) == 0; });
  const size_t present = chosen.size();
  while (chosen.size() < copies_of_a_sketch || safety_of(chosen) < safety_of(fit)) {
    BestPlaces best(chosen, {}, 0);
    for (const Replica* place : fit) {
      if (best.could_take(*place)) best.offer(*place);
    }
    if (best.places().empty()) break;
    chosen.push_back(best.places().front());
  }
  Replicas targets;
  if (chosen.size() == present) return targets;
  for (const Replica* place : chosen) targets.push_back(*place);
  return targets;
}

void SketchWriter::write(const RunMetadata& run, Writing& writing, Replicas targets) {
  const auto stored = [this, &writing, wanted = targets.size(),
                       ordered = services_.loop.now()](SaveResult result) {
    if (!result.failure.empty() || result.part.shards.front().replicas.size() < wanted)
      writing.not_before = services_.loop.now() + pause_after_refused_sketch;
    index_.credit(result.part.shards, ordered);
    writing.is_tried = true;
    looked_at_.reset();
    changed_();
    writing.job.reset();
  };
  writing.job =
      services_.order(&CheckpointStore::store_sketch, stored, run.id(), changes_in(run.versions()),
                      bytes_of(sketch_of(run)), std::make_shared<const Replicas>(std::move(targets)));
}

}  // namespace halo
