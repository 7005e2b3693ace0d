// One step of the reference: runs each agent's rule in turn, and answers its questions.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "agents/exact_total.hpp"
#include "agents/moves.hpp"
#include "reference/reference.hpp"

namespace halo {

class Reference::Turn final : public detail::Host {
 public:
  explicit Turn(Reference& reference);

  /// Changes the agent's fields in place, which no other agent can see, and keeps all else for finish().
  void run_rule(uint32_t kind, uint32_t agent);
  /// Moves, removes and adds agents, and replaces the agent messages.
  void finish();

  std::span<const uint32_t> neighbours(size_t agent, detail::Sought sought, double range,
                                       detail::Order order) override;
  double exact_total(std::span<const double> terms) override { return exact_sum(terms); }
  uint32_t find(size_t agent, uint32_t kind, Id id) override;
  void draw(std::span<const Id> ids, uint64_t key, detail::RandomWords* words) override;
  const detail::ExactSum* pair_sums(uint32_t sum) override;
  std::span<const std::byte> inbox(size_t agent) override;
  void send(const AgentMessage& agent_message, std::span<const std::byte> fields) override;
  void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) override;
  double concentration(uint32_t grid, const Vec3& position) override;
  Vec3 gradient(uint32_t grid, const Vec3& position) override;
  void deposit(uint32_t grid, const Vec3& position, double amount, double uptake) override;
  void observe(uint32_t observable, double value) override;
  void record(size_t agent, uint32_t table, ByteView row) override;

 private:
  struct Kind {
    Bytes visible;                             ///< as the step found it
    std::vector<detail::Point> points;         ///< likewise
    std::optional<CellList> cells;             ///< made when first needed
    std::optional<Id> searched_for;            ///< whose neighbours `near` holds
    std::vector<CellList::Sighting> near;      ///< within the radius
    std::vector<std::optional<Vec3>> arrival;  ///< of each agent; nothing if it has died
    Population children;
  };

  const std::vector<CellList::Sighting>& within_radius(uint32_t kind);
  void add_terms(const detail::PairSumSpec& spec, const detail::PairTerm& term, uint32_t other_kind,
                 detail::ExactSum& total);

  Reference& reference_;
  const Model& model_;
  Vec3 period_ = model_.domain.period();
  uint64_t key_;
  std::vector<Kind> kinds_;
  std::vector<detail::Crowd> crowds_;
  Bytes sent_;

  // Of the agent whose rule is running.
  Culprit self_;
  uint32_t index_ = 0;
  Vec3 position_;
  std::deque<std::vector<uint32_t>> answers_;
  std::array<detail::ExactSum, detail::max_pair_sums> sums_;
  detail::Outcomes outcomes_;
  std::vector<uint32_t> guesses_;  ///< all unknown, so that every id is searched for
  Bytes shown_;                    ///< takes its new visible fields, which the next step works out afresh
};

/// The agent messages to `recipient` among `agent_messages`, which are sorted by recipient.
std::span<std::byte> agent_messages_to(Id recipient, std::span<std::byte> agent_messages,
                                       size_t agent_message_bytes);

}  // namespace halo
