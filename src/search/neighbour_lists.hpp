// Answers the rules that ask for their neighbours, with lists of slots.
//
// When many agents ask the same question, it is answered for a stretch of them at once, in a few tight loops.
// A list is sorted only if the order can show. Each entry's number then gets the first bits of its agent's id
// in front, the lists are sorted as plain numbers, and the few ties are settled by the whole ids. Imported
// ids may all begin alike. Once ties have cost as much as ranking the block's agents by id, ranks are used
// instead.
#pragma once

#include <span>
#include <vector>

#include "search/slot_map.hpp"
#include "search/surroundings.hpp"

namespace halo {

class NeighbourLists {
 public:
  NeighbourLists(const SearchRules& rules, Surroundings& surroundings)
      : world_(rules.model.world),
        domain_(rules.domain),
        kernels_(rules.kernels),
        surroundings_(surroundings) {}

  /// The surroundings are now another block's.
  void reset() { ++block_; }
  /// These agents are about to ask, mostly in order.
  void begin(uint32_t kind, const PageSlots& page);

  /// The agents within `range` of the one in `slot`. Valid until another agent asks.
  std::span<const uint32_t> of(uint32_t slot, detail::Sought sought, double range, detail::Order order);
  /// The size of that list for each agent of the page, by its place there.
  void count_all(detail::Sought sought, double range, uint32_t* counts);

  /// How many candidates have been found since the last call.
  size_t take_count() { return std::exchange(count_, 0); }

 private:
  struct Question {
    uint32_t asking_kind = 0;
    detail::Sought sought;
    double range = 0;

    bool operator==(const Question&) const = default;
  };

  /// Every agent that is stepped has a turn, and turns are counted through all blocks and steps.
  class Demand {
   public:
    void note(uint64_t turn);
    void note_all() { mean_gap_ = 1; }
    uint64_t last_turn() const { return last_turn_; }
    /// Between the turns in which it was asked, of late.
    double mean_gap() const { return mean_gap_; }

   private:
    static constexpr double longest_gap = 32;
    uint64_t last_turn_ = 0;
    double mean_gap_ = longest_gap;
  };

  /// For a stretch of turns. Unsorted and sorted lists have the same starts.
  struct Answers {
    Question question;
    Demand asked, asked_sorted;
    double entries_each = 0;  ///< in the last stretch
    uint64_t first_turn = 0, end_turn = 0;
    uint64_t sorted_first_turn = 0, sorted_end_turn = 0;    ///< of the lists in `sorted`
    uint64_t located_first_turn = 0, located_end_turn = 0;  ///< of `cells` and `codes`
    /// Of the asking agents, in each index.
    std::array<std::array<uint32_t, page_slots + CellView::overrun>, 2> cells{}, codes{};

    uint64_t block = 0;  ///< for which the rest holds
    std::vector<const CellIndex*> indices;
    std::vector<ListSearch> searches;  ///< for each of those
    size_t tie_work = 0;               ///< comparisons spent on ties in this block
    size_t keeping_cost = 0;           ///< in this block
    bool is_ranked = false;
    SlotMap<uint32_t> ranks;  ///< each indexed agent's place in order of id, in the highest bits
    Array<uint32_t> starts, unsorted, sorted;

    size_t indexed() const;
  };

  void list_askers();
  Answers& answers_to(const Question& question, uint64_t turn);
  void enter_block(Answers& answers);
  /// Sets the seekers of its searches to `count` agents from `first` on.
  void locate(Answers& answers, size_t first, size_t count);
  void search(Answers& answers, size_t first);
  bool search_together(Answers& answers, size_t first, Candidates& out);
  void prefetch_candidates(const Answers& answers, size_t count, uint64_t turn) const;
  void prefetch_neighbours(const Answers& answers) const;
  void sort(Answers& answers, uint64_t turn);
  void rank(Answers& answers);

  const World& world_;
  const Domain& domain_;
  const SearchKernels& kernels_;
  Surroundings& surroundings_;
  Vec3 period_ = domain_.period();
  uint64_t block_ = 1;
  uint32_t asking_kind_ = 0;
  PageSlots page_;
  Array<uint32_t> askers_;  ///< the slots of page_, once one has asked
  std::array<uint8_t, page_slots> asker_of_slot_{};
  uint64_t first_turn_ = 0, end_turn_ = 1;  ///< of the agents that are asking
  std::vector<Answers> answers_;
  Array<uint32_t> seeker_, keys_, loose_seekers_, loose_found_;
  size_t count_ = 0;
};

}  // namespace halo
