#include "output/sample.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <set>

#include "base/workers.hpp"
#include "space/layout.hpp"

namespace halo {
namespace {

constexpr double default_side_in_radii = 12;
constexpr size_t tries_for_each_window = 50;
/// What the reference keeps for an agent besides its record, with room for its arrays to grow.
constexpr uint64_t overhead_bytes = 200;

/// The boxes of the regions at one saved step.
class Regions {
 public:
  /// Where no layout is recorded, the box round what each node saved stands in.
  Regions(SavedRun& run, const Manifest& state, const Domain& domain) : domain_(domain) {
    const std::string& layout = run.listing(state.id).ownership.layout();
    if (!layout.empty()) {
      const Layout last = Layout::parse(view_of(layout));
      for (const BoxTree::Branch& branch : last.tree.branches()) {
        if (branch.leaf()) parts_.push_back({branch.box, branch.value});
      }
      return;
    }
    for (const Shard& shard : state.shards) {
      const Box box = intersection(shard.box, domain.box());
      if (box.empty() || (!parts_.empty() && parts_.back().box == box)) continue;
      parts_.push_back({box, static_cast<NodeIndex>(parts_.size())});
    }
  }

  size_t count_near(Vec3 point, double reach) const {
    std::set<NodeIndex> owners;
    for (const Part& part : parts_) {
      if (domain_.near(part.box, {point, point}, reach)) owners.insert(part.owner);
    }
    return owners.size();
  }

  /// The corners of all boxes: first those where most regions meet, and otherwise in random order.
  std::vector<Vec3> corners(double reach, uint64_t seed) const {
    std::vector<std::pair<size_t, Vec3>> ranked;
    for (const Part& part : parts_) {
      for (unsigned corner = 0; corner < 8; ++corner) {
        Vec3 point;
        for (size_t axis = 0; axis < 3; ++axis) {
          point[axis] = ((corner >> axis & 1) == 0 ? part.box.low : part.box.high)[axis];
        }
        ranked.emplace_back(count_near(point, reach), point);
      }
    }
    std::ranges::shuffle(ranked, std::mt19937_64(seed));
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) { return one.first; });
    std::vector<Vec3> points;
    for (const auto& [regions, point] : ranked) points.push_back(point);
    return points;
  }

  /// The point, edge or face through `corner` along which the same regions meet.
  Box seam_through(Vec3 corner, double reach) const {
    Box seam = domain_.box();
    for (const Part& part : parts_) {
      if (domain_.near(part.box, {corner, corner}, reach)) seam = intersection(seam, part.box);
    }
    for (size_t axis = 0; axis < 3; ++axis) {
      if (seam.low[axis] >= seam.high[axis]) seam.low[axis] = seam.high[axis] = corner[axis];
    }
    return seam;
  }

 private:
  struct Part {
    Box box;
    NodeIndex owner;
  };

  const Domain& domain_;
  std::vector<Part> parts_;
};

/// A point of `seam` with an agent within `reach`. A corner itself is often in empty space, above a tissue.
std::optional<Vec3> inhabited_point(SavedRun& run, const Manifest& state, const Box& seam, double reach) {
  const Model& model = *run.model();
  const Vec3 around{reach, reach, reach};
  const Box near{seam.low - around, seam.high + around};
  ChunkStream chunks(run, state.shards, {near});
  for (Bytes bytes; !(bytes = chunks.next()).empty();) {
    for (const AgentColumns& agents : unpack(model.world, bytes).kinds) {
      for (size_t i = 0; i < agents.count; ++i) {
        Vec3 point = agents.position(i);
        if (!near.contains(point)) continue;
        for (size_t axis = 0; axis < 3; ++axis)
          point[axis] = std::clamp(point[axis], seam.low[axis], seam.high[axis]);
        return point;
      }
    }
  }
  return std::nullopt;
}

std::vector<Vec3> draw_centres(SavedRun& run, const Manifest& state, const Regions& regions,
                               const SampleOrder& order, double half_side) {
  const Domain& domain = run.model()->domain;
  std::vector<Vec3> centres;
  const auto taken = [&](const Box& place) {
    return std::ranges::any_of(centres, [&](Vec3 centre) {
      return domain.near(place, {centre, centre}, half_side);
    });
  };
  size_t tries = tries_for_each_window * order.windows;
  for (const Vec3 corner : regions.corners(half_side / 2, order.seed)) {
    const Box seam = regions.seam_through(corner, half_side / 2);
    if (taken(seam)) continue;
    const auto centre = state.agents == 0 ? corner : inhabited_point(run, state, seam, half_side / 2);
    if (centre) centres.push_back(*centre);
    if (centres.size() == order.windows || --tries == 0) break;
  }
  if (centres.empty()) throw BadInput("found no agents where regions met; name a window's centre with --at");
  return centres;
}

/// Null for the model's own first state.
const Manifest* earlier_state(SavedRun& run, std::optional<uint64_t> step, uint64_t before) {
  if (step.value_or(run.definition().first_step()) >= before) {
    throw BadInput(fmt::format("a sample of step {} must be recomputed from an earlier step", before));
  }
  const bool has_own_start = run.definition().import_hash().empty();
  if (!has_own_start && run.state_ids().front().step >= before) {
    throw BadInput(
        fmt::format("step {} cannot be recomputed: its run began with --import or --from, and no earlier "
                    "step is held here; "
                    "sample the run's own folder or cluster",
                    before));
  }
  if (step) return *step == 0 && has_own_start ? nullptr : &run.state(step);
  std::optional<uint64_t> latest;
  for (const SaveId& state : run.state_ids()) {
    if (state.step < before) latest = state.step;
  }
  return latest ? &run.state(latest) : nullptr;
}

uint64_t agents_that_fit(const World& world, uint64_t memory_bytes) {
  uint64_t largest = 0;
  for (const Schema& kind : world.kinds)
    largest = std::max<uint64_t>(largest, kind.bytes + kind.visible_bytes);
  return memory_bytes / (largest + overhead_bytes);
}

}  // namespace

void check_sample(SavedRun& run, const ModelPtr& rules, const SampleOrder& order,
                  const std::function<void(const SampledWindow&)>& report,
                  const std::function<void(uint64_t step, uint64_t last_step)>& progress) {
  const Manifest& later = run.state(order.to_step);
  const Manifest* earlier = earlier_state(run, order.from_step, later.id.step);
  std::mutex turn;  // the run is read, and results are reported, by one thread at a time
  const auto source_of = [&](const Manifest& state) -> ChunkSource {
    return [&](const std::vector<Box>& boxes, const auto& take) {
      const std::scoped_lock lock(turn);
      ChunkStream chunks(run, state.shards, boxes);
      for (Bytes bytes; !(bytes = chunks.next()).empty();) take(bytes);
    };
  };
  Stretch stretch{rules,
                  seed_of(run.definition()),
                  earlier == nullptr ? 0 : earlier->id.step,
                  later.id.step,
                  earlier == nullptr ? ChunkSource() : source_of(*earlier),
                  source_of(later)};

  const Model& model = *stretch.model;
  if (!model.world.readings.empty()) {
    run.for_each_saved_step([&](const SavedStep& saved) {
      for (const LedgerRow& row : saved.ledger()) {
        if (row.step() > stretch.from_step && row.step() <= stretch.to_step)
          stretch.observed[row.step()] = {row.observed().begin(), row.observed().end()};
      }
    });
  }
  const Regions regions(run, later, model.domain);
  const double half_side = order.side.value_or(default_side_in_radii * model.world.radius) / 2;
  const double full_margin =
      static_cast<double>(stretch.to_step - stretch.from_step) * influence_per_step(model);
  const double margin = order.margin.value_or(full_margin);
  const std::vector<Vec3> centres =
      order.centres.empty() ? draw_centres(run, later, regions, order, half_side) : order.centres;

  uint64_t steps_made = 0;
  progress(stretch.from_step, stretch.to_step);
  stretch.stepped = [&] {
    const std::scoped_lock lock(turn);
    progress(stretch.from_step + ++steps_made / centres.size(), stretch.to_step);
  };
  Workers workers(std::min(order.threads, centres.size()));
  const uint64_t most_agents = agents_that_fit(model.world, order.memory_bytes / workers.threads());
  workers.for_each(centres.size(), [&](size_t index, size_t /*thread*/) {
    const SampleWindow window{centres[index], half_side, margin, most_agents};
    const WindowResult result = check_window(stretch, window);
    const std::scoped_lock lock(turn);
    report({stretch.from_step, stretch.to_step, window, margin >= full_margin,
            regions.count_near(window.centre, half_side), result});
  });
}

}  // namespace halo
