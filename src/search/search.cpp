#include "search/search.hpp"

namespace halo {

Search::Search(const SearchRules& rules)
    : rules_(rules),
      audit_(rules.audits ? std::optional<SearchAudit>(rules) : std::nullopt),
      surroundings_(rules),
      pair_sums_(rules, surroundings_, audit_ ? &*audit_ : nullptr),
      lists_(rules, surroundings_),
      finder_(rules, surroundings_) {}

void Search::enter(const Scene& scene, KeptSearch& kept) {
  if (audit_) audit_->enter(scene);
  surroundings_.enter(scene, kept);
  pair_sums_.reset();
  lists_.reset();
  finder_.reset();
}

void Search::begin_page(uint32_t kind, const PageSlots& stepped) {
  kind_ = kind;
  first_slot_ = stepped.first;
  lists_.begin(kind, stepped);
}

uint32_t Search::find(uint32_t slot, uint32_t kind, Id id) {
  const uint32_t found = finder_.find({kind_, slot}, kind, id);
  if (audit_) audit_->check_find({kind_, slot}, kind, id, found);
  return found;
}

void Search::sort_by_place(const detail::Crowd& crowd, const Box& box, std::span<uint32_t> slots) {
  const double range = rules_.domain.radius() / 2;
  unsorted_.positions = rules_.positions(crowd);
  unsorted_.slots.clear();
  unsorted_.slots.append(slots);
  unsorted_.own = slots.size();
  unsorted_.window = rules_.window(box, 0);
  unsorted_.find_bulk(range);
  sorted_.build(unsorted_, range,
                CellIndex::cell_side(unsorted_.bulk.half, slots.size(), range, rules_.kernels),
                rules_.kernels);
  std::ranges::copy(sorted_.slots(), slots.begin());
}

}  // namespace halo
