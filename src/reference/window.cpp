#include "reference/window.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "agents/moves.hpp"
#include "reference/reference.hpp"

namespace halo {
namespace {

/// Every agent, agent message and voxel in a window: a digest of each, by a name that a person can use.
class Contents {
 public:
  Contents(const World& world, std::vector<Box> boxes) : world_(world), boxes_(std::move(boxes)) {}

  void add(const ChunkView& chunk) {
    for (size_t kind = 0; kind < chunk.kinds.size(); ++kind) add_agents(kind, chunk.kinds[kind]);
    for (size_t at = 0; at < chunk.agent_messages.size(); at += world_.agent_message_bytes()) {
      add_agent_message(chunk.agent_messages.subspan(at, world_.agent_message_bytes()));
    }
    for (const GlobalValue& global : chunk.globals) note(name_of(world_, global), {.globals = {&global, 1}});
    for (const GridPart& part : chunk.grids) {
      const auto [low, high] = part.range;
      const ptrdiff_t row = high[0] - low[0], plane = row * (high[1] - low[1]);
      add_voxels(part.grid, part.range, [&, low = low](Voxel at) {
        return part.values[(at[0] - low[0]) + (at[1] - low[1]) * row + (at[2] - low[2]) * plane];
      });
    }
  }

  void add_voxels(uint32_t grid, const VoxelRange& among, const std::function<double(Voxel)>& value_at) {
    for (const Box& box : boxes_) {
      for_each_voxel(intersection(among, voxels_in(world_, grid, box)), [&](Voxel at) {
        const double value = value_at(at);
        note(fmt::format("voxel ({}, {}, {}) of grid '{}'", at[0], at[1], at[2], world_.grids[grid].name),
             {.grids = {{grid, {at, {at[0] + 1, at[1] + 1, at[2] + 1}}, &value}}});
        ++counts.voxels;
      });
    }
  }

  std::string first_difference_from(const Contents& expected) const {
    for (const auto& [name, digest] : expected.items_) {
      const auto found = items_.find(name);
      if (found == items_.end()) return name + " is missing from the saved window";
      if (found->second != digest) return name + " differs from the reference's";
    }
    for (const auto& [name, digest] : items_) {
      if (!expected.items_.contains(name)) return name + " should not be in the saved window";
    }
    return {};
  }

  WindowResult counts;

 private:
  /// Adds, so that a duplicate shows too.
  void note(const std::string& name, const ChunkView& item) { items_[name] += digest_of(world_, item); }

  void add_agents(size_t kind, const AgentColumns& agents) {
    const Schema& schema = world_.kinds[kind];
    ChunkView one{.kinds = std::vector<AgentColumns>(world_.kinds.size())};
    for (size_t i = 0; i < agents.count; ++i) {
      if (!any_contains(boxes_, agents.position(i))) continue;
      one.kinds[kind] = {
          1, agents.ids + i, agents.x + i, agents.y + i, agents.z + i, agents.records + i * schema.bytes};
      note(fmt::format("agent {} ({})", to_string(agents.ids[i]), schema.name), one);
      ++counts.agents;
    }
  }

  void add_agent_message(ByteView bytes) {
    const auto agent_message = load<AgentMessage>(bytes.data());
    if (!any_contains(boxes_, agent_message.place)) return;
    note(fmt::format("message {} from {} to {}", agent_message.sequence, to_string(agent_message.from),
                     to_string(agent_message.to)),
         {.agent_messages = bytes});
    ++counts.agent_messages;
  }

  const World& world_;
  std::vector<Box> boxes_;
  std::map<std::string, Digest> items_;
};

double longest_side(const GridRule& rule) {
  return std::max({rule.spacing.x, rule.spacing.y, rule.spacing.z});
}

/// How far from its agent a rule reads: to a neighbour, or to the centre of the next voxel.
double sight(const Model& model) {
  double farthest = model.world.radius;
  for (uint32_t grid = 0; grid < model.world.grids.size(); ++grid) {
    farthest = std::max(farthest, 1.5 * longest_side(grid_rule(model.world, grid)));
  }
  return farthest + model.domain.slack();
}

/// The boxes, and the place where global values are filed.
std::vector<Box> and_globals(const World& world, std::vector<Box> boxes) {
  if (!world.readings.empty() && !any_contains(boxes, {})) boxes.push_back(origin_box);
  return boxes;
}

[[noreturn]] void refuse_to_sample(const World& world, std::string_view advice) {
  throw BadInput(fmt::format(
      "substance '{}' is solved over the whole world at once, so a window cannot be recomputed by itself; {}",
      world.substances[0].settings.name, advice));
}

void check_size(const World& world, const Reference& reference, const SampleWindow& window) {
  if (reference.ledger().agents <= window.most_agents) return;
  if (!world.substances.empty())
    refuse_to_sample(world,
                     "the world does not fit in memory, so compare the digests of two layouts instead");
  throw BadInput(fmt::format(
      "a window with a margin of {:g} holds more than {} agents; check fewer steps, or narrow the margin",
      window.margin, window.most_agents));
}

Contents recompute(const Stretch& stretch, const SampleWindow& window, uint64_t& updates) {
  const Model& model = *stretch.model;
  const auto grown_by = [&](double margin) {
    return cube_around(model.domain, window.centre, window.half_side + margin);
  };
  Reference reference(stretch.model, stretch.seed, grown_by(window.margin));
  reference.generate(!stretch.earlier, window.most_agents);
  reference.load({}, stretch.from_step);  // the part may be empty
  if (stretch.earlier) {
    stretch.earlier(and_globals(model.world, grown_by(window.margin)), [&](ByteView chunk) {
      reference.load(unpack(model.world, chunk), stretch.from_step);
      check_size(model.world, reference, window);
    });
  }
  for (uint64_t left = stretch.to_step - stretch.from_step; left > 0; --left) {
    check_size(model.world, reference, window);
    const double sees_all = static_cast<double>(left) * influence_per_step(model) - sight(model);
    std::span<const double> observed;
    if (!model.world.readings.empty()) {
      const auto row = stretch.observed.find(stretch.to_step - left + 1);
      if (row == stretch.observed.end())
        throw Corrupt("the ledger lacks a row that the model's readings need");
      observed = row->second;
    }
    reference.step_within(grown_by(std::min(sees_all, window.margin)), observed);
    updates += reference.ledger().agents;
    stretch.stepped();
  }

  Contents contents(model.world, grown_by(0));
  ChunkView state = reference.state();
  state.grids.clear();
  contents.add(state);
  for (uint32_t grid = 0; grid < model.world.grids.size(); ++grid) {
    contents.add_voxels(grid, {{}, model.world.grids[grid].voxels},
                        [&](Voxel at) { return reference.grid(grid).value(at); });
  }
  return contents;
}

}  // namespace

double influence_per_step(const Model& model) {
  const World& world = model.world;
  if (!world.substances.empty()) return std::numeric_limits<double>::infinity();
  // How far from its agent a rule has an effect. An agent message goes to a neighbour, which then moves.
  double effect = model.domain.longest_move() + (world.messages.empty() ? 0 : world.radius);
  // A deposit spreads by a voxel in each sub-step but the first. With a rule's sight, that also covers
  // diffusion.
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) {
    const GridRule rule = grid_rule(world, grid);
    effect = std::max(effect, (rule.sub_steps - 0.5) * longest_side(rule));
  }
  return sight(model) + effect + 4 * model.domain.slack();
}

std::vector<Box> cube_around(const Domain& domain, Vec3 centre, double reach) {
  std::vector<Box> boxes{domain.box()};
  for (size_t axis = 0; axis < 3; ++axis) {
    const double low = centre[axis] - reach, high = centre[axis] + reach;
    const double period = domain.period()[axis];
    if (domain.periodic(axis) && 2 * reach + domain.slack() >= period) continue;
    std::vector<Box> clipped;
    for (const Box& box : boxes) {
      for (const double shift :
           domain.periodic(axis) ? std::vector{-period, 0.0, period} : std::vector{0.0}) {
        Box part = box;
        part.low[axis] = std::max(box.low[axis], low + shift);
        part.high[axis] = std::min(box.high[axis], high + shift);
        if (!part.empty()) clipped.push_back(part);
      }
    }
    boxes = std::move(clipped);
  }
  return boxes;
}

WindowResult check_window(const Stretch& stretch, const SampleWindow& window) {
  HALO_CHECK(stretch.from_step < stretch.to_step);
  const World& world = stretch.model->world;
  if (!world.substances.empty() && std::isfinite(window.margin))
    refuse_to_sample(world, "leave out --margin to recompute the whole world");
  const std::vector<Box> boxes = cube_around(stretch.model->domain, window.centre, window.half_side);
  Contents saved(world, boxes);
  stretch.later(and_globals(world, boxes), [&](ByteView chunk) { saved.add(unpack(world, chunk)); });
  WindowResult result = saved.counts;
  result.difference = saved.first_difference_from(recompute(stretch, window, result.updates));
  return result;
}

}  // namespace halo
