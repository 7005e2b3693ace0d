// The coordinator's record of an epoch's heirs (exchange/heirs.hpp), and the messages that they need.
// departures.hpp decides who gets an heir, and when that takes over.
//
//   awaits_plan    The next save that is planned will be its first state.
//   awaits_save    That plan has listed it, so its node's peers keep logs. Later plans wait here.
//   begun          The save is stored. The heir has been sent its Begin and those plans, and gets each new
//   one. catching_up    It listens, so the peers send it their logs and frames. taking_over    A topology has
//   given it its node's place. From here on its failure ends the epoch.
//
// Until the last stage it can be dismissed, which only takes it off the list.
#pragma once

#include <set>

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/topology.hpp"

namespace halo {

struct HandOver {
  enum class Stage : uint8_t { awaits_plan, awaits_save, begun, catching_up, taking_over };

  Heir heir;
  std::string name;  ///< of the heir's process
  Address address;
  Stage stage = Stage::awaits_plan;
  std::optional<uint64_t> reached_step;  ///< by the heir
  uint64_t lag_steps = 0;                ///< behind all nodes, when it told of that step
  std::string failure;
  wire::Begin begin;
  std::vector<Bytes> waiting_plans;
};

class HandOvers {
 public:
  /// Heirs get this id and greater ones.
  void number_from(StepperId id) { next_id_ = id; }

  const std::vector<HandOver>& all() const { return all_; }
  const HandOver* find(StepperId heir) const;
  bool any_in(HandOver::Stage stage) const { return std::ranges::count(all_, stage, &HandOver::stage) != 0; }
  /// A node that is out of the tree gets no more plans, so it would never be told to send its logs.
  bool keep_logs() const { return any_in(HandOver::Stage::awaits_save) || any_in(HandOver::Stage::begun); }
  /// That heirs have yet to restore.
  std::set<SaveId> saves_in_use() const;

  StepperId add(NodeIndex node, const Replica& heir);
  /// A list without it goes out with the next plan. That must reach the heir too.
  void dismiss(StepperId heir);
  /// `plan` orders a save, and `begin` is what every node of the epoch would begin with now. `layouts` has
  /// the plan's changes.
  void use_save(wire::Plan& plan, wire::Begin begin, const Topology& topology, const LayoutPath& layouts);
  void note_stored(const StoredState& state, Network& network);
  /// All nodes have reached `step`.
  void receive(const wire::Report& report, uint64_t step);
  void note_failure(const wire::HeirFailure& failure);
  /// Those heirs that are among the nodes, by name.
  std::map<std::string, Heir> take_over(std::span<const Replica> nodes);
  /// Forgets the heirs that have taken over.
  void finish();

  /// Whether the nodes have an older list.
  bool has_news() const { return has_news_; }
  /// Call it with every plan that goes down the tree, once that is complete but for the list.
  void pass_on(wire::Plan& plan, Network& network);

 private:
  std::vector<HandOver> all_;
  std::vector<Address> dismissed_;  ///< since the last plan
  StepperId next_id_ = first_heir_id;
  bool has_news_ = false;
};

}  // namespace halo
