#include "search/audit.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace halo {

void SearchAudit::enter(const Scene& scene) {
  scene_ = scene;
  noted_.clear();
  for (std::vector<Agent>& agents : agents_) agents.clear();
  const auto add = [&](Scene::KindSlot agent, bool is_own) {
    if (!rules_.kinds[agent.kind].is_seen) return;
    const bool shown_slot_is_vacant =
        (rules_.positions(scene.crowds[agent.kind]).marks(agent.slot) & detail::vacant_mark) != 0;
    HALO_CHECK(!shown_slot_is_vacant);
    const Vec3 at = position(agent);
    HALO_CHECK(!is_own || scene.box.contains(at));
    if (rules_.domain.near(scene.box, {at, at}, rules_.domain.radius()))
      agents_[agent.kind].push_back({at, agent.slot, is_own});
  };
  for (const Scene::KindSlot agent : scene.arrived) add(agent, true);
  for (const Scene::KindSlot agent : scene.visitors) add(agent, false);
  for (uint32_t kind = 0; kind < agents_.size(); ++kind) {
    const auto add_shown = [&](const SearchSource* source) {
      for (const PageSlots& page : source->shown(scene.state, kind).pages)
        page.for_each([&](uint32_t i) { add({kind, page.first + i}, source == scene.own); });
    };
    add_shown(scene.own);
    std::ranges::for_each(scene.others, add_shown);
    const auto id_of = [&](const Agent& agent) { return scene.crowds[kind].ids[agent.slot]; };
    std::ranges::sort(agents_[kind], std::less(), id_of);
    const bool agent_is_shown_twice =
        std::ranges::adjacent_find(agents_[kind], {}, id_of) != agents_[kind].end();
    HALO_CHECK(!agent_is_shown_twice);
    std::ranges::sort(agents_[kind], {}, [](const Agent& agent) { return agent.position.x; });
  }
}

const std::byte* SearchAudit::visible(Scene::KindSlot agent) const {
  return scene_.crowds[agent.kind].visible +
         size_t{agent.slot} * rules_.model.world.kinds[agent.kind].visible_bytes;
}

double SearchAudit::extent(Scene::KindSlot agent) const {
  float extent = 0;
  rules_.model.world.extents[agent.kind](visible(agent), 1, &extent);
  return std::isnan(extent) ? INFINITY : std::max(extent, 0.0F);
}

std::vector<uint32_t> SearchAudit::neighbours(Scene::KindSlot asker, uint32_t kind, double range) const {
  const Domain& domain = rules_.domain;
  const std::vector<Agent>& agents = agents_[kind];
  const Vec3 from = position(asker);
  const double reach = range + domain.slack();
  std::vector<uint32_t> slots;
  for (const double x : {from.x - domain.period().x, from.x, from.x + domain.period().x}) {
    auto other = std::ranges::partition_point(
        agents, [&](const Agent& agent) { return agent.position.x < x - reach; });
    for (; other != agents.end() && other->position.x <= x + reach; ++other) {
      const Vec3 offset = domain.offset(from, other->position);
      if (dot(offset, offset) < range * range && (kind != asker.kind || other->slot != asker.slot))
        slots.push_back(other->slot);
    }
  }
  std::ranges::sort(slots);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
  return slots;
}

void SearchAudit::note_pairs(const detail::PairSumSpec& sum, const detail::PairTerm& term,
                             const PairColumns& pairs) {
  const double range = term.range_or(rules_.domain.radius());
  for (size_t i = 0; i < pairs.count; ++i) {
    const Vec3 offset = rules_.domain.offset(position({term.self_kind, pairs.self[i]}),
                                             position({term.other_kind, pairs.other[i]}));
    HALO_CHECK(dot(offset, offset) < range * range);
    for (size_t axis = 0; axis < 3; ++axis)
      HALO_CHECK(term.takes_floats ? pairs.float_offsets[axis][i] == narrow(offset)[axis]
                                   : pairs.offsets[axis][i] == offset[axis]);
    noted_[{&term, term.self_kind, pairs.self[i] / page_slots}].pairs.emplace_back(pairs.self[i],
                                                                                   pairs.other[i]);
    if (sum.antisymmetric)
      noted_[{&term, term.other_kind, pairs.other[i] / page_slots}].pairs.emplace_back(pairs.other[i],
                                                                                       pairs.self[i]);
  }
}

void SearchAudit::check_sums(const detail::PairSumSpec& sum, uint32_t kind, uint32_t first_slot) {
  for (const detail::PairTerm& term : sum.terms) {
    if (term.self_kind == kind || (sum.antisymmetric && term.other_kind == kind))
      check_term(term, kind, first_slot / page_slots);
  }
}

void SearchAudit::check_term(const detail::PairTerm& term, uint32_t kind, uint32_t page) {
  auto& [pairs, checked] = noted_[{&term, kind, page}];
  if (std::exchange(checked, pairs.size()) == pairs.size()) return;
  const uint32_t other_kind = term.self_kind + term.other_kind - kind;
  std::ranges::sort(pairs);
  for (const Agent& agent : agents_[kind]) {
    if (!agent.is_own || agent.slot / page_slots != page) continue;
    auto noted = std::ranges::lower_bound(pairs, std::pair(agent.slot, 0U));
    for (const uint32_t other :
         neighbours({kind, agent.slot}, other_kind, term.range_or(rules_.domain.radius()))) {
      if (noted != pairs.end() && *noted == std::pair(agent.slot, other)) {
        ++noted;
        continue;
      }
      const double distance = length(rules_.domain.offset(agent.position, position({other_kind, other})));
      const bool pair_was_missed =
          !term.in_contact ||
          distance < (1 + 0x1p-20) * (extent({kind, agent.slot}) + extent({other_kind, other}));
      HALO_CHECK(!pair_was_missed);
    }
    const bool pair_is_extra = noted != pairs.end() && noted->first == agent.slot;
    HALO_CHECK(!pair_is_extra);
  }
}

void SearchAudit::check_list(Scene::KindSlot asker, detail::Sought sought, double range, detail::Order order,
                             std::span<const uint32_t> slots) const {
  std::vector<uint32_t> expected = neighbours(asker, sought.kind, range), listed(slots.begin(), slots.end());
  std::erase_if(expected, [&](uint32_t slot) {
    uint16_t is_member = 1;
    if (sought.subpopulation != detail::Sought::whole_kind)
      rules_.model.world.subpopulations[sought.subpopulation].members(visible({sought.kind, slot}), 1,
                                                                      &is_member);
    return is_member == 0;
  });
  const auto id_of = [&](uint32_t slot) { return scene_.crowds[sought.kind].ids[slot]; };
  HALO_CHECK(order == detail::Order::any || std::ranges::is_sorted(listed, std::less(), id_of));
  std::ranges::sort(listed);
  HALO_CHECK(listed == expected);
}

void SearchAudit::check_find(Scene::KindSlot asker, uint32_t kind, Id id, uint32_t found) const {
  const Id* const ids = scene_.crowds[kind].ids;
  HALO_CHECK(found == detail::no_slot || ids[found] == id);
  for (const uint32_t slot : neighbours(asker, kind, rules_.domain.radius()))
    HALO_CHECK(ids[slot] != id || slot == found);
}

}  // namespace halo
