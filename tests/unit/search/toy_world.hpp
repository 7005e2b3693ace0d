// The least that the search needs round it: agents of two kinds in the slots of some blocks, which move, are
// born, die and are sorted as a test says.
#pragma once

#include <deque>
#include <random>

#include "search/search.hpp"

namespace halo {

struct ToyFields {
  float extent = 0;
  uint32_t is_special = 0;
};

inline const ToyFields& toy_fields(const std::byte* visible, size_t slot) {
  return reinterpret_cast<const ToyFields*>(visible)[slot];
}

/// Not odd, so it shows which agent was `self`.
inline Vector<int32_t> toy_term(Vec3 offset, bool in_contact, const ToyFields& self, const ToyFields& other,
                                Id self_id) {
  if (in_contact && !(length(offset) < self.extent + other.extent)) return {detail::no_term, 0, 0};
  if (self_id.low % 1000 == 0) return {detail::bad_term, 0, 0};
  return {static_cast<int32_t>(0x1p30 * offset.x), static_cast<int32_t>(0x1p29 * (offset.y + offset.z)),
          static_cast<int32_t>(self_id.low >> 40)};
}

inline detail::PairTerm make_toy_term(uint32_t self_kind, uint32_t other_kind, std::optional<double> range,
                                      bool floats, bool in_contact) {
  const auto evaluate = [=](const detail::PairBatch& batch, Simd) {
    for (size_t i = 0; i < batch.count; ++i) {
      const Vec3 offset = floats ? widen(detail::offset_in_batch<float>(batch, i))
                                 : detail::offset_in_batch<double>(batch, i);
      const Vector<int32_t> term =
          toy_term(offset, in_contact, toy_fields(batch.selves.visible, batch.self[i]),
                   toy_fields(batch.others.visible, batch.other[i]), batch.selves.ids[batch.self[i]]);
      batch.x[i] = term.x;
      batch.y[i] = term.y;
      batch.z[i] = term.z;
    }
  };
  return {.self_kind = self_kind,
          .other_kind = other_kind,
          .range = range,
          .takes_floats = floats,
          .in_contact = in_contact,
          .evaluate = evaluate};
}

/// The radius is 1.
inline Model toy_model(Vec3 size, Wall walls, int fixed_point_bits) {
  World world;
  world.size = size;
  world.walls = walls;
  world.fixed_point_bits = fixed_point_bits;
  world.kinds.assign(2, {.visible_bytes = sizeof(ToyFields)});
  world.extents.assign(2, {[](const std::byte* visible, const uint32_t*, size_t count, float* extents) {
                         for (size_t i = 0; i < count; ++i) extents[i] = toy_fields(visible, i).extent;
                       }});
  world.subpopulations.push_back({0, [](const std::byte* visible, size_t count, uint16_t* bits) {
                                    std::fill_n(bits, (count + 15) / 16, 0);
                                    for (size_t i = 0; i < count; ++i)
                                      bits[i / 16] |= toy_fields(visible, i).is_special << i % 16;
                                  }});
  world.pair_sums.push_back({1,
                             true,
                             {make_toy_term(0, 0, 0.7, true, true), make_toy_term(1, 0, 0.9, false, true),
                              make_toy_term(1, 1, std::nullopt, false, false)}});
  world.pair_sums.push_back(
      {1, false, {make_toy_term(0, 0, 0.8, true, false), make_toy_term(0, 1, 0.75, true, false)}});
  return {.world = world, .domain = Domain(world)};
}

class ToyWorld {
 public:
  struct Agent {
    uint32_t kind = 0;
    Id id;
    Vec3 position;
    ToyFields fields;
    bool is_dead = false;

    size_t block = SIZE_MAX;
    uint32_t slot = 0;
  };
  struct Block {
    Box box;
    SearchSource source;
    KeptSearch kept;
    std::array<uint32_t, 2> next_slot{};
    std::array<std::map<uint32_t, PageSlots>, 2> stepped, shown;
    std::vector<Scene::KindSlot> arrived;
  };

  ToyWorld(const SearchRules& rules, std::array<int, 3> blocks_along) : search(rules), rules_(rules) {
    const Vec3 size = rules.domain.box().size();
    for (int i = 0; i < blocks_along[0] * blocks_along[1] * blocks_along[2]; ++i) {
      Box box;
      for (int axis = 0, rest = i; axis < 3; rest /= blocks_along[axis++]) {
        box.low[axis] = size[axis] * (1.0 * (rest % blocks_along[axis]) / blocks_along[axis]);
        box.high[axis] = size[axis] * ((1.0 + rest % blocks_along[axis]) / blocks_along[axis]);
      }
      blocks.push_back({box, SearchSource(rules)});
    }
  }

  /// Makes the next state of `agents`. Newborns and migrants are arrivals, unless their kind is sorted.
  void show(std::array<bool, 2> sorted) {
    ++state_;
    std::erase_if(agents, [](const Agent& agent) { return agent.is_dead; });
    for (uint32_t kind = 0; kind < 2; ++kind) clear(kind, sorted[kind]);
    for (Agent& agent : agents) place(agent, sorted[agent.kind]);
    for (uint32_t kind = 0; kind < 2; ++kind) {
      crowds[kind] = {kinds_[kind].ids.data(), positions(kind, state_),
                      reinterpret_cast<const std::byte*>(kinds_[kind].fields.data())};
    }
    for (Block& block : blocks) {
      block.source.begin(state_, block.box);
      for (uint32_t kind = 0; kind < 2; ++kind) {
        if (sorted[kind]) block.source.restart(kind);
        for (const auto& [first, page] : block.shown[kind])
          block.source.add(kind, crowds[kind], positions(kind, state_ - 1), page);
      }
      block.source.end();
    }
  }

  /// Calls step(kind, page) for each page of the block.
  void step(Block& block, const auto& step_page) {
    std::vector<const SearchSource*> others;
    std::vector<Scene::KindSlot> visitors;
    for (const Block& other : blocks) {
      if (&other == &block || !rules_.domain.near(block.box, other.box, 1)) continue;
      others.push_back(&other.source);
      visitors.insert(visitors.end(), other.arrived.begin(), other.arrived.end());
    }
    search.enter({state_, block.box, crowds, &block.source, others, block.arrived, visitors}, block.kept);
    for (uint32_t kind = 0; kind < 2; ++kind) {
      for (const auto& [first, page] : block.stepped[kind]) {
        search.begin_page(kind, page);
        step_page(kind, page);
      }
    }
  }

  const Agent& in_slot(uint32_t kind, uint32_t slot) const { return *kinds_[kind].agents.at(slot); }

  std::vector<Agent> agents;
  std::deque<Block> blocks;
  std::array<detail::Crowd, 2> crowds;
  Search search;

 private:
  struct Kind {
    uint32_t end_slot = 0;
    std::vector<const Agent*> agents;
    std::vector<Id> ids;
    std::vector<ToyFields> fields;
    std::array<std::vector<Point>, 2> points;
    std::array<std::vector<FixedPoint>, 2> fixed_points;
  };
  static constexpr Point no_point{NAN, NAN, NAN, detail::vacant_mark};
  static constexpr FixedPoint no_fixed_point{0, 0, 0, detail::vacant_mark};

  const void* positions(uint32_t kind, uint64_t state) const {
    if (rules_.domain.resolution() == 0) return kinds_[kind].points[state % 2].data();
    return kinds_[kind].fixed_points[state % 2].data();
  }

  void clear(uint32_t kind, bool sorted) {
    std::ranges::fill(kinds_[kind].points[state_ % 2], no_point);
    for (FixedPoint& point : kinds_[kind].fixed_points[state_ % 2]) point.marks = detail::vacant_mark;
    if (sorted) kinds_[kind].end_slot = 0;
    for (Block& block : blocks) {
      block.arrived.clear();
      block.stepped[kind] = block.shown[kind] = {};
      if (sorted) block.next_slot[kind] = 0;
    }
  }

  uint32_t take_slot(uint32_t k, Block& block) {
    Kind& kind = kinds_[k];
    if (block.next_slot[k] % page_slots == 0) {
      block.next_slot[k] = std::exchange(kind.end_slot, kind.end_slot + page_slots);
      const size_t size = std::max<size_t>(kind.end_slot, kind.ids.size());
      kind.agents.resize(size), kind.ids.resize(size), kind.fields.resize(size);
      for (std::vector<Point>& points : kind.points) points.resize(size, no_point);
      for (std::vector<FixedPoint>& points : kind.fixed_points) points.resize(size, no_fixed_point);
    }
    return block.next_slot[k]++;
  }

  void place(Agent& agent, bool sorted) {
    const Vec3 at = agent.position = *rules_.domain.place(agent.position);
    const bool is_new = agent.block == SIZE_MAX || !blocks[agent.block].box.contains(at);
    if (is_new)
      agent.block = std::ranges::find_if(blocks, [&](const Block& block) { return block.box.contains(at); }) -
                    blocks.begin();
    Block& block = blocks[agent.block];
    if (is_new || sorted) agent.slot = take_slot(agent.kind, block);
    const uint32_t slot = agent.slot, first = slot / page_slots * page_slots;
    block.stepped[agent.kind].try_emplace(first, PageSlots{first}).first->second.add(slot);
    if (is_new && !sorted) {
      block.arrived.push_back({agent.kind, slot});
    } else {
      block.shown[agent.kind].try_emplace(first, PageSlots{first}).first->second.add(slot);
    }
    Kind& kind = kinds_[agent.kind];
    kind.agents[slot] = &agent;
    kind.ids[slot] = agent.id;
    kind.fields[slot] = agent.fields;
    const double resolution = rules_.domain.resolution();
    const auto units = [&](double length) { return static_cast<uint32_t>(length / resolution); };
    if (resolution == 0) kind.points[state_ % 2][slot] = {at.x, at.y, at.z};
    if (resolution != 0) kind.fixed_points[state_ % 2][slot] = {units(at.x), units(at.y), units(at.z)};
  }

  const SearchRules& rules_;
  uint64_t state_ = 0;
  std::array<Kind, 2> kinds_;
};

}  // namespace halo
