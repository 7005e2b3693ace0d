#include "cluster/coordinator/upkeep/sketch_writer.hpp"

#include "cluster/coordinator/history/run_sketch.hpp"

namespace halo {
namespace {

constexpr Duration look_at_sketches_period = 5s;
constexpr Duration pause_after_refused_sketch = 60s;
constexpr size_t most_sketches_at_once = 4;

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
      Replicas targets = lacking(*run, writing.changes);
      writing.is_tried |= targets.empty();
      if (!targets.empty()) write(*run, writing, std::move(targets));
    }
    under_way += writing.job ? 1 : 0;
  }
}

/// A disk that fails is not asked, since that would keep it a suspect. One that only takes no metadata files
/// needs the sketch most.
Replicas SketchWriter::lacking(const RunMetadata& run, uint64_t changes) const {
  if (run.definition().share_machines() || run.awaits_disks()) return {};
  const std::vector<StoredSketch> sketches = index_.sketches_of(run.id());
  Replicas targets;
  for (const Site* site : index_.holders_of(parse_shard(view_of(run.model())))) {
    const auto will_do = [&](const StoredSketch& sketch) {
      return sketch.changes >= changes && std::count(sketch.holders.begin(), sketch.holders.end(), site) != 0;
    };
    if (!site->leaving && (!site->last_resort || site->lacks_metadata) &&
        std::ranges::none_of(sketches, will_do))
      targets.push_back(*site);
  }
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
