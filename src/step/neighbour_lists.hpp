// Answers the rules that ask for their neighbours, with lists in order of id.
//
// When many agents ask the same question, it is answered for a stretch of them at once, in loops whose
// ends no branch has to predict. Its lists are not sorted one by one: all the pairs of the stretch are
// counted out by the first bits of the neighbour's id, and then by who asks.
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
  std::span<const detail::Sighting> of(size_t agent, uint32_t kind, double range);

 private:
  static constexpr size_t longest_stretch = 256;

  struct Question {
    uint32_t asking_kind = 0, kind = 0;
    double range = 0;

    bool operator==(const Question&) const = default;
  };

  /// Every agent that is stepped has a turn, and turns are counted through all blocks and steps.
  struct Answers {
    Question question;
    uint64_t last_turn = 0;                 ///< in which it was asked
    double mean_gap = 0;                    ///< between such turns, of late
    double entries_each = 0;                ///< in the last stretch
    uint64_t first_turn = 0, end_turn = 0;  ///< of the stretch that is answered
    Array<uint32_t> starts;                 ///< of each list, and the end of the last
    Array<detail::Sighting> sightings;
  };

  /// One who asks, and one who may be its neighbour.
  struct Entry {
    uint32_t key;  ///< the asker's place in the stretch, a byte, and then the start of the neighbour's id
    uint32_t other;
  };

  Answers& answers_to(const Question& question, uint64_t turn);
  void answer(Answers& answers, size_t first);
  size_t search(const Question& question, const Id* ids, size_t first, size_t count);
  void rank();
  void count_out(size_t askers);
  void finish_sorting(const Id* ids);
  void sight(const Point* others, size_t first, size_t askers, Answers& answers) const;

  const Domain& domain_;
  Kernels kernels_;
  Surroundings& surroundings_;
  uint32_t asking_kind_ = 0;
  uint64_t first_turn_ = 0, end_turn_ = 1;  ///< of the agents that are asking
  std::vector<Answers> answers_;

  Array<uint32_t> seeker_, found_;
  Array<Entry> entries_, by_id_;
  Array<uint32_t> buckets_, places_;
};

}  // namespace halo
