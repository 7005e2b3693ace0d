#include "search/surroundings.hpp"

#include <algorithm>

namespace halo {
namespace {

using Part = Surroundings::Group::Part;

/// Each fast agent searches the kept index of every kind that it has a term with. If they outnumber such a
/// kind by more than this, it is cheaper that that kind searches for them.
constexpr size_t most_seekers_for_each_kept = 32;

}  // namespace

Surroundings::Surroundings(const SearchRules& rules) : rules_(rules), kernels_(rules.kernels) {
  for (uint32_t k = 0; k < rules.kinds.size(); ++k) kinds_.push_back({{Part::fresh, k}, {Part::anchored, k}});
  for (const detail::SubpopulationSpec& spec : rules.model.world.subpopulations)
    subpopulations_.push_back(
        {Part::subpopulation, spec.kind, static_cast<uint32_t>(subpopulations_.size())});
  for (const detail::PairSumSpec& sum : rules.model.world.pair_sums) {
    for (const detail::PairTerm& term : sum.terms) {
      for (Kind* kind : {&kinds_[term.self_kind], &kinds_[term.other_kind]}) {
        kind->fresh.usual_reach = kind->anchored.usual_reach =
            std::max(kind->fresh.usual_reach, term.range_or(rules.domain.radius()));
      }
    }
  }
}

void Surroundings::enter(const Scene& scene, KeptSearch& kept) {
  scene_ = scene;
  kept_ = &kept;
  if (kept.box != scene.box || kept.kinds.empty())
    kept = {scene.box, std::vector<KeptSearch::Kind>(kinds_.size())};
  const auto forget = [&](Group& group) {
    group.reach.reset();
    spare_indices_.splice(spare_indices_.begin(), group.indices);
  };
  for (Kind& kind : kinds_) {
    forget(kind.fresh);
    forget(kind.anchored);
    kind.keeps.reset();
  }
  std::ranges::for_each(subpopulations_, forget);
}

uint32_t Surroundings::end_slot(uint32_t k) const {
  uint32_t end = scene_.own->shown(scene_.state, k).end_slot;
  for (const SearchSource* source : scene_.others)
    end = std::max(end, source->shown(scene_.state, k).end_slot);
  for (const auto agents : {scene_.arrived, scene_.visitors}) {
    for (const auto [kind, slot] : agents) end = std::max(end, kind == k ? slot + 1 : 0);
  }
  return end;
}

bool Surroundings::keeps(uint32_t k) {
  std::optional<bool>& keeps = kinds_[k].keeps;
  if (!keeps) {
    keeps = is_worth_keeping(k);
    review_kept(k);
  }
  return *keeps;
}

bool Surroundings::is_worth_keeping(uint32_t k) const {
  const SearchSource::Shown& own = scene_.own->shown(scene_.state, k);
  return own.anchored != nullptr && std::ranges::all_of(rules_.kinds[k].partners, [&](uint32_t partner) {
           return scene_.own->shown(scene_.state, partner).fast.all().size() <=
                  most_seekers_for_each_kept * own.count;
         });
}

void Surroundings::review_kept(uint32_t k) {
  anchorings_.clear();
  bool at_anchors = true;
  const auto note = [&](const SearchSource* source) {
    const SearchSource::Shown& shown = source->shown(scene_.state, k);
    if (shown.anchoring == 0) return;
    anchorings_.push_back(shown.anchoring);
    at_anchors &= shown.anchored == nullptr || shown.anchored_in == scene_.state;
  };
  if (kinds_[k].keeps == true) {
    note(scene_.own);
    std::ranges::for_each(scene_.others, note);
  }
  kinds_[k].drift = (at_anchors ? 1 : 2) * rules_.kinds[k].skin;
  if (kept_->kinds[k].anchorings == anchorings_) return;
  kept_->kinds[k] = {anchorings_};
  std::erase_if(kept_->pairs,
                [k](const auto& kept) { return kept.first.self_kind == k || kept.first.other_kind == k; });
}

void Surroundings::gather_own(Group& group) {
  Members& members = group.members;
  const SearchSource::Shown& shown = scene_.own->shown(scene_.state, group.kind);
  if (group.part == Part::subpopulation) {
    members.slots.append(scene_.own->members(scene_.state, group.subpopulation).all());
  } else if (group.part == Part::anchored && shown.anchored_in == scene_.state) {
    members.slots.append(shown.anchored->all());
  } else if (group.part == Part::anchored) {
    append_slots(members.slots, shown.anchored->all().size(), [&](uint32_t* room) {
      return kernels_.choose_inside(members.positions, shown.anchored->all(), {{}, everywhere.high},
                                    mark::anchored, room);
    });
  } else if (shown.anchored == nullptr || keeps(group.kind)) {
    members.slots.append(shown.fast.all());
  } else {
    for (const PageSlots& page : shown.pages)
      append_slots(members.slots, page_slots,
                   [&](uint32_t* room) { return kernels_.list_slots(page, room); });
  }
}

void Surroundings::gather_listed(const Group& group, std::span<const Scene::KindSlot> agents,
                                 Members& members) const {
  const World& world = rules_.model.world;
  for (const auto [kind, slot] : agents) {
    if (kind != group.kind) continue;
    uint16_t is_member = group.part == Part::fresh ? 1 : 0;
    if (group.part == Part::subpopulation) {
      const std::byte* const visible =
          scene_.crowds[kind].visible + size_t{slot} * world.kinds[kind].visible_bytes;
      world.subpopulations[group.subpopulation].members(visible, 1, &is_member);
    }
    if ((is_member & 1) != 0) members.slots.push_back(slot);
  }
}

void Surroundings::gather_foreign(const Group& group, const Box& box, double reach, Members& members) {
  const auto take = [&](const Window& listed_in, uint32_t required_marks, const auto& list_of) {
    const size_t first = members.slots.size();
    if (required_marks == 0) gather_listed(group, scene_.visitors, members);
    // A list and its arrays are seldom in the cache. Each loop here asks for what the next one reads.
    lists_.clear();
    for (const SearchSource* source : scene_.others) {
      lists_.push_back(list_of(*source));
      detail::prefetch(lists_.back(), 0, sizeof(SlotList) + 56);
    }
    std::erase(lists_, nullptr);
    for (const SlotList* list : lists_) list->prefetch_boundary();
    for (const SlotList* list : lists_)
      list->append_near(kernels_, listed_in, members.positions.period, members.slots);
    const size_t count = members.slots.size() - first;
    members.slots.extend(CellView::overrun);
    uint32_t* const taken = members.slots.data() + first;
    members.slots.resize(first + kernels_.choose_inside(members.positions, {taken, count}, members.window,
                                                        required_marks, taken));
  };
  const uint32_t k = group.kind;
  if (group.part == Part::subpopulation) {
    take(members.window, 0,
         [&](const SearchSource& source) { return &source.members(scene_.state, group.subpopulation); });
    return;
  }
  if (group.part == Part::fresh)
    take(members.window, 0, [&](const SearchSource& source) { return &source.shown(scene_.state, k).fast; });
  if (group.part == Part::anchored || !keeps(k)) {
    take(rules_.window(box, reach + rules_.kinds[k].skin), mark::anchored,
         [&](const SearchSource& source) { return source.shown(scene_.state, k).anchored; });
  }
}

std::span<const uint32_t> Surroundings::foreign_near(const Group& group, Vec3 place) {
  near_.positions = positions(group.kind);
  near_.window = rules_.window({place, place}, rules_.domain.radius());
  near_.slots.clear();
  gather_foreign(group, {place, place}, rules_.domain.radius(), near_);
  return near_.slots;
}

const Members& Surroundings::members(Group& group, double reach) {
  Members& members = group.members;
  if (group.reach >= reach) return members;
  // A rule may ask for a longer range with every agent.
  if (reach > group.usual_reach)
    group.usual_reach = std::max(reach, std::min(1.25 * group.usual_reach, rules_.domain.radius()));
  group.reach = group.usual_reach;
  members.positions = positions(group.kind);
  members.window = rules_.window(scene_.box, group.usual_reach + drift(group));
  members.slots.clear();
  gather_own(group);
  gather_listed(group, scene_.arrived, members);
  members.own = members.slots.size();
  gather_foreign(group, scene_.box, group.usual_reach, members);
  members.find_bulk(group.usual_reach + rules_.domain.slack());
  // Anchored seekers of another kind may have drifted farther out.
  if (group.part == Part::anchored)
    members.window = rules_.window(scene_.box, group.usual_reach + 2 * rules_.widest_skin);
  return members;
}

const MemberIndex* Surroundings::suitable(std::list<MemberIndex>& indices, double reach, double range,
                                          size_t seekers) const {
  for (MemberIndex& index : indices) {
    if (index.reach < reach) continue;
    const CellIndex& cells = index.cells;
    const double safe_range = range + index.drift + rules_.domain.slack();
    if (safe_range > cells.narrow_range()) {
      if (seekers < cells.slots().size() / 32 && safe_range <= cells.wide_range()) return &index;
    } else if (range >=
                   index.shortest_range ||  // rows that are a little too wide are cheaper than another sort
               cells.side() <=
                   1.5 * CellIndex::cell_side(index.bulk, cells.slots().size(), safe_range, kernels_)) {
      index.shortest_range = std::min(index.shortest_range, range);
      return &index;
    }
  }
  return nullptr;
}

const MemberIndex& Surroundings::current_index(Group& group, double reach, double range, size_t seekers) {
  if (const MemberIndex* built = suitable(group.indices, reach, range, seekers)) return *built;
  const Members& indexed = members(group, reach);
  if (spare_indices_.empty()) spare_indices_.emplace_back();
  group.indices.splice(group.indices.end(), spare_indices_, spare_indices_.begin());
  MemberIndex& index = group.indices.back();
  index.reach = group.reach.value_or(reach);
  index.bulk = indexed.bulk.half;
  index.shortest_range = range;
  // A rule may ask for a new range with every agent; then each index must serve a band of them.
  const double band = group.indices.size() > 2 || indices(group).size() > 2 ? 1.25 : 1,
               safe_range = range + rules_.domain.slack();
  index.cells.build(indexed, safe_range,
                    band * CellIndex::cell_side(index.bulk, indexed.slots.size(), safe_range, kernels_),
                    kernels_);
  return index;
}

const MemberIndex& Surroundings::index(Group& group, double reach, size_t seekers, double seekers_drift) {
  const double range = reach + seekers_drift;
  if (group.part != Part::anchored) return current_index(group, reach, range, seekers);
  if (const MemberIndex* kept = suitable(indices(group), reach, range, seekers)) return *kept;
  const MemberIndex& built = current_index(group, reach, range + drift(group), seekers);
  indices(group).push_back({built.cells.compact_copy(), built.reach, drift(group), built.bulk, range});
  return indices(group).back();
}

}  // namespace halo
