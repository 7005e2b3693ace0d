// Answers all that a block's rules ask about the agents round them. Agents are named by their slots, and read
// in place. Each thread has one Search, and all work is done when a rule first asks.
//
//   SearchSource   what a block shows of a state: who is anchored, who is fast, and who is near a face
//   Scene          the sources round one block
//   KeptSearch     a block's indices and pairs of anchored agents
#pragma once

#include <optional>

#include "search/id_finder.hpp"
#include "search/neighbour_lists.hpp"
#include "search/pair_sums.hpp"

namespace halo {

class Search {
 public:
  explicit Search(const SearchRules& rules);
  Search(const Search&) = delete;

  void enter(const Scene& scene, KeptSearch& kept);
  /// These agents are about to ask, mostly in order.
  void begin_page(uint32_t kind, const PageSlots& stepped);

  /// One for each slot of the page.
  const detail::ExactSum* pair_sums(uint32_t sum) { return pair_sums_.of(sum, kind_, first_slot_); }
  // These two are as in detail::Host, for the agent in `slot`.
  std::span<const uint32_t> neighbours(uint32_t slot, detail::Sought sought, double range,
                                       detail::Order order) {
    const std::span slots = lists_.of(slot, sought, range, order);
    if (audit_) audit_->check_list({kind_, slot}, sought, range, order, slots);
    return slots;
  }
  /// For each agent of the page, by its place there.
  void count_neighbours(detail::Sought sought, double range, uint32_t* counts) {
    lists_.count_all(sought, range, counts);
  }
  uint32_t find(uint32_t slot, uint32_t kind, Id id);

  /// How many candidates have been tested since the last call.
  size_t take_count() { return pair_sums_.take_count() + lists_.take_count(); }

  /// Puts the slots of some agents in `box` in the order of an index, in which neighbours lie near each
  /// other.
  void sort_by_place(const detail::Crowd& crowd, const Box& box, std::span<uint32_t> slots);

 private:
  const SearchRules& rules_;
  std::optional<SearchAudit> audit_;
  Surroundings surroundings_;
  PairSums pair_sums_;
  NeighbourLists lists_;
  IdFinder finder_;
  uint32_t kind_ = 0, first_slot_ = 0;
  Members unsorted_;
  CellIndex sorted_;
};

}  // namespace halo
