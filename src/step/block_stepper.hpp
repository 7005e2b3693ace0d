// One step of one block. Each thread has a BlockStepper, and with it all the scratch memory it needs.
#pragma once

#include <array>
#include <vector>

#include "agents/exact_total.hpp"
#include "agents/moves.hpp"
#include "solver/values.hpp"
#include "step/neighbour_lists.hpp"
#include "step/outbox.hpp"
#include "step/pair_sums.hpp"

namespace halo {

class BlockStepper final : detail::Host {
 public:
  /// `shared` must outlive this.
  BlockStepper(const StepRules& shared, const Kernels& kernels);

  /// Takes the block at `index` of transition.from to the next state, but for the agents that will arrive.
  /// What leaves it goes through outbox(). Throws ModelFailure.
  void step(const Transition& transition, uint32_t index, const Moment& moment, const Values& solved,
            Tally& tally);

  /// Makes the boundary layer of a block that is at `state` without having been stepped to it.
  void publish_all(const BlockSet::Entry& entry, uint64_t state);

  Outbox& outbox() { return outbox_; }
  BlockGrids& grids() { return grids_; }

 private:
  static constexpr size_t batch_agents = detail::batch_agents;
  /// In place of a zone, for an agent that has died or left. It has all the bits that any zone has.
  static constexpr uint8_t gone = 63;

  /// What a kind's rule has been seen to do. No result depends on it.
  struct Habits {
    bool follows_links = false;  ///< it has called find
    bool links_own_kind = false;
    bool mostly_draws = false;  ///< in the last batch, enough to make drawing for all at once the cheaper
  };

  void step_agents(std::span<const BlockSet::BoundaryLayerZone> near_boundary_layers);
  void step_kind();
  const uint8_t* mark_agent_messages(size_t count);
  std::byte* room_for_visible();
  void run_rules(size_t count);
  void move_inside_block(size_t count, uint8_t* zones);
  uint8_t move_with_care(size_t agent);
  void publish(BoundaryLayerWriter& boundary_layer, const Id* ids, const std::byte* visible, size_t count,
               const uint8_t* zones);
  void remove_gone(uint32_t kind);
  Culprit culprit(size_t agent) const;

  detail::NeighbourList neighbours(size_t agent, uint32_t kind, double range, detail::Order order) override;
  double exact_total(std::span<const double> terms) override { return exact_sum(terms); }
  bool find(size_t agent, uint32_t kind, Id id, detail::Sighting& found) override;
  const detail::Crowd& crowd(uint32_t kind) override;
  const detail::ExactSum* pair_sums(uint32_t sum) override;
  ByteView inbox(size_t agent) override;
  void send(const AgentMessage& agent_message, ByteView fields) override;
  void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) override;
  double concentration(uint32_t grid, const Vec3& position) override;
  Vec3 gradient(uint32_t grid, const Vec3& position) override;
  void deposit(uint32_t grid, const Vec3& position, double amount, double uptake) override;
  void observe(uint32_t observable, double value) override;

  const StepRules& shared_;
  const Model& model_;
  Kernels kernels_;
  Seed seed_;
  size_t agent_message_bytes_;
  double plainly_near_;
  Surroundings surroundings_;
  PairSums pair_sums_;
  NeighbourLists lists_;
  BlockGrids grids_;
  Outbox outbox_;
  SpareTables spare_tables_;
  GhostPlaces ghost_places_;

  // What is being stepped. Agent 0 of the batch is agent first_ of the block's kind_.
  Block* block_ = nullptr;
  const Moment* moment_ = nullptr;
  const Values* solved_ = nullptr;
  Tally* tally_ = nullptr;
  uint64_t state_ = 0, key_ = 0;
  uint32_t kind_ = 0;
  size_t first_ = 0;
  size_t next_mailbox_ = 0;
  uint32_t read_zones_ = 0;
  Box home_;  ///< an agent that ends its move here stays in the block
  Box plain_targets_;
  double longest_move_ = 0;  ///< as declared for the kind

  std::vector<Array<uint8_t>> zones_;  ///< for each kind and agent, where it is after its move
  std::vector<Bytes> batch_visible_;   ///< for each kind, with its padding zero
  std::vector<uint32_t> kind_order_;
  std::vector<Habits> habits_;  ///< for each kind
  std::array<uint8_t, batch_agents> has_agent_messages_;
  std::array<const Block::Mailbox*, batch_agents> mailboxes_;  ///< of those that have agent messages
  alignas(64) std::array<detail::RandomWords, batch_agents> random_;
  std::array<detail::Guesses, batch_agents> idle_guesses_{};  ///< until a kind is seen to follow links
  detail::Outcomes outcomes_;
};

}  // namespace halo
