// Answers what a rule on lanes asks for its 16 agents, and holds back what it does until they are known to
// stay.
#pragma once

#include <exception>

#include "lanes/kernels.hpp"
#include "lanes/kind_on_lanes.hpp"

namespace halo::on_lanes {

class GroupServer final : public detail::lanes::Group {
 public:
  struct HeldAction {
    detail::lanes::Action action;
    uint32_t index;
    Bits lanes;
    std::array<double, width> first, second;
  };

  void begin_batch(const World& world, const detail::Batch& batch, const KindOnLanes& kind, const Plan& plan,
                   const Kernels& kernels, Frame& frame);
  /// `first` is the agent of the batch that is in lane 0.
  void begin_group(size_t first, bool is_trial = false) {
    is_trial_ = is_trial;
    first_ = first;
    actions_.clear();
    drawn_in_step_ = words_ready_ = 0;
    in_step_ = all_lanes;
  }
  /// Asks for these cache lines in the course of the rule: a share of them whenever it follows a link. While
  /// the memory is busy, a burst of requests would stall the core (journal/fused-step.md).
  void prefetch_gradually(std::span<const Cell> lines, size_t share) {
    wanted_lines_ = lines;
    share_of_lines_ = share;
  }
  /// Throws what the host has thrown since then, if anything.
  void end_group() {
    prefetch_wanted(SIZE_MAX);
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

  std::span<const HeldAction> actions() const { return actions_; }
  void carry_out_actions(Bits lanes);

  const Cell* ask(detail::lanes::Question question, uint32_t index) noexcept override;
  const Cell* count_neighbours(detail::Sought sought, std::optional<double> range) noexcept override;
  void act(detail::lanes::Action action, uint32_t index, const Cell* first,
           const Cell* second) noexcept override;
  const Cell* follow(const Cell& link_words, uint32_t kind, uint32_t line) noexcept override;
  /// How many agents have left the lanes for a pair sum since the last call.
  size_t take_count_of_unfit_sums() { return std::exchange(unfit_sums_, 0); }

 private:
  /// One question about neighbours, answered for the whole batch.
  struct Counts {
    detail::Sought sought;
    double range = 0;
    std::array<uint32_t, detail::batch_agents> listed{};
  };

  void prefetch_wanted(size_t most) {
    const std::span lines = wanted_lines_.first(std::min(most, wanted_lines_.size()));
    for (const Cell& line : lines) detail::prefetch(&line, 0);
    wanted_lines_ = wanted_lines_.subspan(lines.size());
  }
  Vec3 position(size_t lane) const;
  Bits take_counts_of_batch(detail::Sought sought, double range, Bits lanes, uint64_t* counts);
  const Cell* work_out(detail::lanes::Question question, uint32_t index) noexcept;
  void prepare_four_words();
  const Cell& random_words(uint32_t number);
  const Cell* draw(Bits lanes);
  void read_grid(detail::lanes::Question question, uint32_t grid, Bits lanes);

  std::array<Cell, 8> answer_{};
  const World* world_ = nullptr;
  const detail::Batch* batch_ = nullptr;
  const Plan* plan_ = nullptr;
  const Kernels* kernels_ = nullptr;
  Frame* frame_ = nullptr;
  std::vector<LinkTarget> targets_;  ///< for each of Plan::follows
  std::array<const detail::ExactSum*, detail::max_pair_sums> sums_{};
  std::vector<Counts> counts_;

  size_t first_ = 0;
  std::span<const Cell> wanted_lines_;
  size_t share_of_lines_ = 0;
  std::vector<HeldAction> actions_;
  std::exception_ptr failure_;
  /// The lanes that have made every draw so far, and so have drawn as many words.
  Bits in_step_ = all_lanes;
  uint32_t drawn_in_step_ = 0, words_ready_ = 0;
  bool is_trial_ = false;
  std::array<uint32_t, width> drawn_{};  ///< by each of the others
  std::vector<Cell> random_;             ///< the first `words_ready_` words of each lane
  size_t unfit_sums_ = 0;
};

}  // namespace halo::on_lanes
