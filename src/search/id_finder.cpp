#include "search/id_finder.hpp"

#include <algorithm>

namespace halo {
namespace {

using detail::no_slot;

/// In ids compared: what a search costs besides, and what it costs to put an id in a table.
constexpr size_t work_of_a_search = 24, work_of_an_entry = 2;
constexpr size_t indexed_for_each_at_a_face = 16;

}  // namespace

void IdFinder::add_hint(Scene::KindSlot agent) {
  hint_for(agent.kind, surroundings_.scene().crowds[agent.kind].ids[agent.slot]) = agent.slot;
}

void IdFinder::reset() {
  has_hints_ = false;
  for (auto& both : tables_) {
    for (Table& table : both) table.work = 0, table.is_built = false;
  }
}

const MemberIndex* IdFinder::index_of(Surroundings::Group& group, const Table& table) {
  if (table.is_built) return nullptr;
  const std::list<MemberIndex>& indices = surroundings_.indices(group);
  if (indices.empty() && group.part == Surroundings::Group::Part::anchored)
    surroundings_.index(group, group.indices.empty() ? rules_.domain.radius() : group.usual_reach, 0);
  const auto widest = std::ranges::max_element(
      indices, {}, [](const MemberIndex& index) { return std::pair(index.reach, index.cells.side()); });
  return widest == indices.end() || table.work > work_of_an_entry * widest->cells.slots().size() ? nullptr
                                                                                                 : &*widest;
}

uint32_t IdFinder::find(Scene::KindSlot asker, uint32_t kind, Id id) {
  const Scene& scene = surroundings_.scene();
  if (!std::exchange(has_hints_, true)) {
    for (auto& hints : hints_) hints.fill(no_slot);
    for (const auto agents : {scene.visitors, scene.arrived}) {
      for (const Scene::KindSlot agent : agents) add_hint(agent);
    }
  }
  const uint32_t hint = hint_for(kind, id);
  add_hint(asker);
  if (hint != no_slot && scene.crowds[kind].ids[hint] == id) return hint;

  const double radius = rules_.domain.radius(), slack = rules_.domain.slack();
  const std::array groups{&surroundings_.fresh(kind), surroundings_.anchored(kind)};
  const Positions askers = surroundings_.positions(asker.kind);
  const bool asker_is_anchored = (askers.marks(asker.slot) & mark::anchored) != 0;
  // Most links join agents that move alike. Most are short, and a third of the radius holds few of the agents
  // in all of it.
  for (const double range : {radius / 3, radius}) {
    for (const bool anchored : {asker_is_anchored, !asker_is_anchored}) {
      if (groups[anchored] == nullptr) continue;
      Surroundings::Group& group = *groups[anchored];
      Table& table = tables_[kind][anchored];
      const MemberIndex* index = index_of(group, table);
      if (index != nullptr && index->cells.wide_range() < range + index->drift + slack)
        index = anchored ? &surroundings_.index(group, radius, 0) : nullptr;
      const uint32_t slot =
          index == nullptr ? look_up(id, group, table)
                           : search({asker, kind, id}, *index, range, anchored ? mark::anchored : 0, table);
      if (slot != no_slot) return slot;
      if (index == nullptr || index->reach >= range) continue;
      // An index that reached so far would cost every search of the block, for the sake of a few long links.
      const std::span beyond = surroundings_.foreign_near(group, askers.at(asker.slot));
      table.work += index->cells.slots().size() / indexed_for_each_at_a_face;
      for (const uint32_t other : beyond) {
        if (scene.crowds[kind].ids[other] == id) return other;
      }
    }
  }
  return no_slot;
}

uint32_t IdFinder::search(const Query& query, const MemberIndex& index, double range, uint32_t required_marks,
                          Table& table) {
  std::array<uint32_t, 1 + CellView::overrun> cell, code;
  index.cells.locate(surroundings_.positions(query.asker.kind), {&query.asker.slot, 1}, 1, cell.data(),
                     code.data());
  seeker_.resize(index.cells.slots().size() + CellView::overrun);
  found_.resize(seeker_.size());
  Candidates near{seeker_.data(), found_.data()};
  rules_.kernels.search_across(index.cells.view(range + index.drift + rules_.domain.slack()),
                               {cell.data(), code.data(), &query.asker.slot, 1}, 0, 1, near);
  table.work += work_of_a_search + near.count;
  const Id* const ids = surroundings_.scene().crowds[query.kind].ids;
  for (const uint32_t slot : std::span(near.found, near.count)) {
    if (ids[slot] == query.id &&
        (surroundings_.positions(query.kind).marks(slot) & required_marks) == required_marks)
      return slot;
  }
  return no_slot;
}

uint32_t IdFinder::look_up(Id id, Surroundings::Group& group, Table& table) {
  const auto id_at = [&, ids = surroundings_.scene().crowds[group.kind].ids](uint32_t place) {
    return ids[table.slots[place]];
  };
  if (!table.is_built) {
    table.slots.clear();
    const double usual_reach = group.usual_reach;
    table.slots.append(surroundings_.members(group, rules_.domain.radius()).slots);
    group.usual_reach = usual_reach;  // the indices of later blocks need not reach so far
    table.places.build(table.slots.size(), id_at);
    table.is_built = true;
  }
  const uint32_t place = table.places.find(id, id_at);
  return place == IdTable::absent ? no_slot : table.slots[place];
}

}  // namespace halo
