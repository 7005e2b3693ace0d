// Answers the rules that ask for their neighbours, with lists of indices.
//
// When many agents ask the same question, it is answered for a stretch of them at once, in a few tight loops.
// A list is sorted only if the order can show. Each index then gets the first bits of its agent's id in
// front, the lists are sorted as plain numbers, and the few ties are settled by the whole ids. Imported ids
// may all begin alike. Once ties have cost as much as ranking the block's agents by id, ranks are used
// instead.
#pragma once

#include <span>
#include <vector>

#include "step/surroundings.hpp"

namespace halo {

class NeighbourLists {
 public:
  NeighbourLists(const Domain& domain, const Kernels& kernels, Surroundings& surroundings)
      : domain_(domain), kernels_(kernels), surroundings_(surroundings) {}

  /// The block's agents of `kind` are about to ask, in order.
  void begin(uint32_t kind);

  /// The agents of `kind` within `range` of `agent`. Valid until another agent asks.
  detail::NeighbourList of(size_t agent, uint32_t kind, double range, detail::Order order);

  /// How many candidates have been found since the last call.
  size_t take_count() { return std::exchange(count_, 0); }

 private:
  static constexpr size_t longest_stretch = 256;

  struct Question {
    uint32_t asking_kind = 0, kind = 0;
    double range = 0;

    bool operator==(const Question&) const = default;
  };

  /// Every agent that is stepped has a turn, and turns are counted through all blocks and steps.
  class Demand {
   public:
    void note(uint64_t turn);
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
    uint64_t sorted_end_turn =
        0;  ///< lists from the last one that was asked for sorted, up to this, are in `sorted`
    uint64_t block_end_turn = 0;  ///< until which the rest holds
    const Surroundings::Gathered* others = nullptr;
    const CellIndex* index = nullptr;
    CellView view;
    size_t tie_work = 0;    ///< comparisons spent on ties in this block
    Array<uint32_t> ranks;  ///< if not empty: each of the others' place in order of id, in the highest bits
    Array<uint32_t> starts, unsorted, sorted;
  };

  Answers& answers_to(const Question& question, uint64_t turn);
  void enter_block(Answers& answers);
  void search(Answers& answers, size_t first);
  void sort(Answers& answers, uint64_t turn);
  bool is_near_periodic_wall(const Point& at) const;

  const Domain& domain_;
  Kernels kernels_;
  Surroundings& surroundings_;
  Vec3 period_ = domain_.period();
  uint32_t asking_kind_ = 0;
  uint64_t first_turn_ = 0, end_turn_ = 1;  ///< of the agents that are asking
  std::vector<Answers> answers_;
  Array<uint32_t> seeker_, keys_;
  size_t count_ = 0;
};

}  // namespace halo
