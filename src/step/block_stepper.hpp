// One step of one block. Each thread has a BlockStepper, and with it all the scratch memory it needs.
#pragma once

#include <array>
#include <vector>

#include "agents/exact_total.hpp"
#include "agents/moves.hpp"
#include "base/activity.hpp"
#include "search/search.hpp"
#include "solver/values.hpp"
#include "step/outbox.hpp"
#include "step/page_writer.hpp"

namespace halo {

/// What is the same for all blocks in one step.
struct StepContext {
  const Transition& transition;
  const Moment& moment;
  const Values& solved;
  const SortedKinds& sorted;  ///< in the state that it makes
  bool shows = true;          ///< that state as it goes; otherwise merge_arrivals does, after its sorts
  /// Is called with each page of that state as soon as it has been made.
  std::function<void(uint32_t kind, size_t page, const SlotColumns&)> on_page;
};

class BlockStepper final : detail::Host {
 public:
  /// `shared` must outlive this.
  explicit BlockStepper(const StepRules& shared);

  /// Takes the block at `index` of Transition::from to the next state, but for the agents that will arrive.
  /// What leaves it, or is born, goes through outbox(). Throws ModelFailure.
  void step(const StepContext& step, uint32_t index, const SlotStore::Access& access, Tally& tally);

  Outbox& outbox() { return outbox_; }
  BlockGrids& grids() { return grids_; }
  Search& search() { return search_; }

 private:
  void step_agents(const BlockSet& blocks, uint32_t index, const SlotStore::Access& access);
  void step_kind(bool streams);
  void set_states(const PageSlots& page, size_t first, size_t count);
  void run_rules(AgentTable& table, size_t page, size_t count, const PageWriter& writer);
  bool has_room_for(size_t bytes);
  void end_moves(AgentTable& table, size_t first, size_t count);
  /// Ends a move that is not plain. The agent's slot is vacant unless it stays.
  bool stays_after_move(const AgentTable& table, size_t index, Vec3 from);
  /// For a page that most agents have left. Unless that gains nothing, the others become migrants too, though
  /// to their own block, and the system gets the memory of the page's private fields.
  void abandon_page(AgentTable& table, size_t first, size_t count, const SlotColumns& origins);
  void migrate(const AgentTable& table, size_t index, Vec3 from, Vec3 to);
  Slot slot_of(size_t agent) const { return first_slot_ + static_cast<Slot>(agent); }
  Culprit culprit(size_t agent) const { return {kind_, now_.ids[slot_of(agent)], state_ + 1}; }

  std::span<const uint32_t> neighbours(size_t agent, detail::Sought sought, double range,
                                       detail::Order order) override;
  void count_neighbours(std::span<const detail::SlotState>, detail::Sought sought, double range,
                        uint32_t* counts) override {
    const Doing doing(Part::neighbours, kind_);
    search_.count_neighbours(sought, range, counts);
  }
  uint32_t find(size_t agent, uint32_t kind, Id id) override;
  const detail::ExactSum* pair_sums(uint32_t sum) override {
    const Doing doing(Part::pair_sum, sum);
    return search_.pair_sums(sum);
  }
  ByteView inbox(size_t agent) override;
  double exact_total(std::span<const double> terms) override { return exact_sum(terms); }
  void draw(std::span<const Id> ids, uint64_t key, detail::RandomWords* words) override;
  void send(const AgentMessage& message, ByteView fields) override;
  void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) override;
  double concentration(uint32_t grid, const Vec3& position) override;
  Vec3 gradient(uint32_t grid, const Vec3& position) override;
  void deposit(uint32_t grid, const Vec3& position, double amount, double uptake) override;
  void observe(uint32_t observable, double value) override;
  void record(size_t agent, uint32_t table, ByteView row) override;

  const StepRules& shared_;
  const Model& model_;
  size_t agent_message_bytes_;
  Box within_walls_;  ///< targets in it meet no wall
  Search search_;
  BlockGrids grids_;
  Outbox outbox_;
  Array<PageWriter::Line> page_buffers_;

  // What is being stepped. Agent 0 of the batch has first_slot_.
  Block* block_ = nullptr;
  const StepContext* step_ = nullptr;
  Tally* tally_ = nullptr;
  uint64_t state_ = 0, key_ = 0;
  Box home_;  ///< an agent that ends its move here stays in the block
  uint32_t kind_ = 0;
  SlotColumns now_, next_;
  PlainMoves plain_;
  double longest_move_ = 0;  ///< as declared for the kind
  Slot first_slot_ = 0;
  size_t next_mailbox_ = 0;
  size_t made_bytes_ = 0;      ///< of the page's messages and children, since the last look at the memory
  bool lacks_memory_ = false;  ///< so the rest of them are dropped, and the step is given up after the page

  std::vector<detail::Crowd> crowds_;
  std::vector<const SearchSource*> sources_;
  std::vector<bool> mostly_draws_;  ///< for each kind
  Bytes record_;
  /// A page's positions before its moves, if the kind has only one generation of them.
  alignas(64) std::array<std::byte, page_slots * sizeof(Point)> origins_{};
  alignas(64) std::array<detail::SlotState, page_slots> states_{};
  std::array<const Block::Mailbox*, page_slots> mailboxes_{};  ///< of those that have messages
  detail::Outcomes outcomes_{};
};

}  // namespace halo
