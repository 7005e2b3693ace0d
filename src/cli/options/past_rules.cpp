#include "cli/options/past_rules.hpp"

#include <unistd.h>

#include <map>

#include "agents/grid_rule.hpp"
#include "base/checksum.hpp"
#include "output/import/apart.hpp"
#include "reference/reference.hpp"
#include "reference/window.hpp"

namespace halo::cli {
namespace {

constexpr uint64_t most_steps_each_way = 1 << 13, most_calls = 1 << 17;
constexpr uint64_t fewest_subjects = 16, most_subjects = 64, most_shards = 16, most_agents_of_shard = 1 << 16;
constexpr time_t most_seconds_for_subject = 2;
constexpr size_t most_failed_subjects = 3;
/// A changed probability alters what a few agents do, and is no treatment.
constexpr size_t fewest_treated = 4;

struct Subject {
  uint32_t kind = 0;
  Id id;
  Vec3 position;
};

/// About `count` agents, as many of each kind, from all over the state.
std::vector<Subject> draw_subjects(const World& world, SavedRun& run, const Manifest& state, size_t count) {
  std::map<uint32_t, std::map<uint64_t, Subject>> kinds;  // each by a hash of the id
  for (size_t shard = 0; shard < state.shards.size(); shard += state.shards.size() / most_shards + 1) {
    ChunkStream chunks(run, {state.shards[shard]});
    Bytes bytes;
    for (uint64_t seen = 0; seen < most_agents_of_shard && !(bytes = chunks.next()).empty();) {
      const ChunkView chunk = unpack(world, bytes);
      seen += chunk.agents();
      for (uint32_t kind = 0; kind < chunk.kinds.size(); ++kind) {
        const AgentColumns& agents = chunk.kinds[kind];
        for (size_t i = 0; i < agents.count; ++i) {
          std::map<uint64_t, Subject>& drawn = kinds[kind];
          drawn[checksum(std::as_bytes(std::span(agents.ids + i, 1)))] = {kind, agents.ids[i],
                                                                          agents.position(i)};
          if (drawn.size() > count) drawn.erase(drawn.begin());
        }
      }
    }
  }
  std::vector<Subject> subjects;
  for (auto& [kind, drawn] : kinds) {
    while (drawn.size() > std::max(count / kinds.size(), fewest_treated)) drawn.erase(drawn.begin());
    for (const auto& [hash, subject] : drawn) subjects.push_back(subject);
  }
  return subjects;
}

/// For each subject, chunks with the agents that it can see and the voxels round it.
std::vector<std::vector<Bytes>> read_surroundings(const Model& model, SavedRun& run, const Manifest& state,
                                                  const std::vector<Subject>& subjects, double voxel_reach) {
  std::vector<Box> region;
  for (const Subject& subject : subjects)
    std::ranges::copy(
        cube_around(model.domain, subject.position, model.world.radius + model.domain.resolution()),
        std::back_inserter(region));
  std::vector<std::vector<Bytes>> surroundings(subjects.size());
  ChunkStream chunks(run, state.shards, region);
  for (Bytes bytes; !(bytes = chunks.next()).empty();) {
    ChunkView agents = unpack(model.world, bytes);
    agents.globals = {};
    const ChunkView voxels{.box = agents.box,
                           .kinds = std::vector<AgentColumns>(agents.kinds.size()),
                           .grids = std::exchange(agents.grids, {})};
    for (size_t i = 0; i < subjects.size(); ++i) {
      const auto keep = [&](const ChunkView& part, double reach) {
        for (const Box& box : cube_around(model.domain, subjects[i].position, reach)) {
          if (!model.domain.near(box, part.box, model.domain.resolution())) continue;
          if (Bytes kept = clip(model.world, part, box); !kept.empty())
            surroundings[i].push_back(std::move(kept));
        }
      };
      keep(agents, model.world.radius + model.domain.resolution());
      keep(voxels, voxel_reach);
    }
  }
  return surroundings;
}

/// Of the subjects, in one step.
struct StepTally {
  size_t differing = 0;                            ///< do something else in the branch than in the control
  size_t branch_changes = 0, control_changes = 0;  ///< do something else than in the step after
};

/// `start` is the index of the branch's first step.
std::optional<size_t> first_missed(const std::vector<StepTally>& steps, size_t start, size_t subjects) {
  // Something begins or ends in the branch's past, where the origin went on as before.
  for (size_t at = 0; at < start; ++at) {
    if (steps[at].branch_changes < std::clamp<size_t>(subjects / 2, 1, fewest_treated) ||
        steps[at].control_changes != 0)
      continue;
    if (steps[at].differing > steps[at + 1].differing) return at;
    if (at + 1 < start) return at + 1;
  }
  // Or the two differ only in the past, so that the branch would be its own control.
  const auto differs = [](const StepTally& step) { return step.differing != 0; };
  const size_t first = std::ranges::find_if(steps, differs) - steps.begin();
  if (first < start && std::ranges::none_of(std::span(steps).subspan(start), differs)) return first;
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> step_missed_by_rules(const ModelPtr& branch, const ModelPtr& control,
                                             SavedRun& origin, const Manifest& state,
                                             std::span<const GlobalValue> globals, uint64_t last_step) {
  const uint64_t start = state.id.step, first = start - std::min(start, most_steps_each_way);
  const uint64_t last = std::min(std::max(2 * start, last_step), start + most_steps_each_way);
  const World& world = branch->world;
  std::vector<StepTally> steps(last - first + 1);
  const std::vector<Subject> subjects = draw_subjects(
      world, origin, state, std::clamp(most_calls / steps.size(), fewest_subjects, most_subjects));
  if (subjects.empty()) return std::nullopt;
  double reach = world.radius + branch->domain.resolution();
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid)
    reach = std::max(reach, 2 * length(grid_rule(world, grid).spacing));
  const auto surroundings = read_surroundings(*branch, origin, state, subjects, reach);

  for (size_t i = 0, failed = 0; i < subjects.size() && failed < most_failed_subjects; ++i) {
    // No run has had this agent at that step. A rule that loops over `self.step() - self->born` may never
    // end.
    const auto try_both = [&](ApartOutput& output) {
      ApartOutput::show_progress(most_seconds_for_subject);
      close(STDOUT_FILENO), close(STDERR_FILENO);
      for (const ModelPtr& model : {branch, control}) {
        Reference reference(model, {origin.definition().seed()},
                            cube_around(model->domain, subjects[i].position, reach));
        reference.load({.globals = globals}, start);
        for (const Bytes& chunk : surroundings[i]) reference.load(unpack(world, chunk), start);
        const std::vector<uint64_t> outcomes =
            std::move(reference).try_rule(subjects[i].kind, subjects[i].id, first, last);
        output.write(outcomes.data(), std::span(outcomes).size_bytes());
      }
    };
    try {
      const std::string both = text_in(read_apart("a trial of the rules", try_both).get());
      const auto outcome = [&](size_t index) {
        return std::string_view(both).substr(index * sizeof(uint64_t), sizeof(uint64_t));
      };
      for (size_t at = 0, theirs = steps.size(); at + 1 < steps.size(); ++at, ++theirs) {
        steps[at].differing += outcome(at) != outcome(theirs);
        steps[at].branch_changes += outcome(at) != outcome(at + 1);
        steps[at].control_changes += outcome(theirs) != outcome(theirs + 1);
      }
    } catch (const BadInput&) {
      ++failed;
    }
  }
  const std::optional<size_t> missed = first_missed(steps, start - first, subjects.size());
  return missed ? std::optional(first + *missed) : std::nullopt;
}

}  // namespace halo::cli
