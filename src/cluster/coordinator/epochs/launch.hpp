// Works out how an epoch would begin: on which nodes, from which state and in which layout.
#pragma once

#include <optional>
#include <string>

#include "balance/capacity.hpp"
#include "cluster/coordinator/epochs/ledger.hpp"
#include "cluster/coordinator/epochs/shortages.hpp"
#include "cluster/coordinator/facts/custodian.hpp"

namespace halo {

inline constexpr const char* awaiting_import =
    "waiting for the machines that hold the imported state, or for the same `halo submit` to store it again";

/// A state whose every piece is synced with the run's redundancy.
struct StoredState {
  Manifest manifest;
  uint64_t agents = 0;  ///< by the ledger
  CopyCount copies;
  Ownership ownership;
  Pages pages;               ///< of the steps since the last saved step
  bool ends_run = false;     ///< the model has chosen it as the last
  bool is_waypoint = false;  ///< it is not to be announced, so the next has its pages too
};

/// The members, and which of them are to step.
struct Crew {
  std::vector<const Member*> nodes;
  HoldersPtr holders;  ///< first those nodes, then the others, as leaving
  Redundancy redundancy;
  std::string lack;  ///< why a state could not be saved on them, if that is so
};

/// Leaves out nodes that are leaving, and those that are `set_aside`. Draining nodes step if `with_draining`,
/// and are no place for copies even then.
Crew crew_without(const Roster& roster, const RunDefinition& definition,
                  const std::function<bool(const std::string&)>& set_aside, bool with_draining = false);
/// The same, but takes those that are `set_aside` if they are needed.
Crew choose_crew(const Roster& roster, const RunDefinition& definition,
                 const std::function<bool(const std::string&)>& set_aside = {});

/// The newest state whose pieces can all be had.
struct Source {
  uint64_t step = 0;
  std::optional<Manifest> manifest;  ///< with holders; nothing if the model makes the state
  bool is_waypoint = false;
  std::vector<Piece> last_saved;  ///< of the newest save in the record that can be had
  std::string lack;               ///< why there is none at all, if that is so
};

/// `waypoint` is a state that is not in the record, or null. `is_usable` may refuse a state whose pieces all
/// have holders.
Source choose_source(Custodian& custodian, const RunRecord& run, const StoredState* waypoint,
                     const std::function<bool(Manifest&)>& is_usable = {});

/// The nodes that a running epoch is to go on with.
struct Team {
  HoldersPtr holders;  ///< first those nodes, then the other members, as leaving
  Redundancy redundancy;
  std::vector<Capacity> capacities;
  MachineSpeeds speeds;
};

/// All `names` must be members. They keep their order.
Team team_of(const std::vector<std::string>& names, const Roster& roster, const RunDefinition& definition,
             const SpeedMemory& speeds);

/// Up to `last_step`, a step is allowed only when all nodes have reached the one before.
struct SingleSteps {
  uint64_t last_step = 0;
  Duration hold{};  ///< before that step; if there is any, the state is saved first
  std::string hold_reason;
};

struct Launch {
  HoldersPtr holders;
  Redundancy redundancy;
  std::vector<Capacity> capacities;
  std::optional<MachineSpeeds> speeds;
  std::set<std::string> draining;  ///< of its nodes
  bool send_plugin = false;
  std::optional<Manifest> source;
  std::vector<Piece> last_saved;  ///< see Source
  Ledger::Opening opening;
  uint64_t may_end_after = UINT64_MAX;  ///< the run has gone on from any ending up to this step
  std::optional<SingleSteps> single_steps;
  Layout layout;
  bool only_maps = false;  ///< this and the next: see shortages.hpp
  std::optional<uint64_t> pause_step;
  bool awaits_room = false;  ///< see Epoch::awaits_room
  std::string lack;          ///< why the state does not fit, if it does not
};

Launch prepare_launch(const Model& model, const RunRecord& run, const Crew& crew, Source source,
                      const StoredState* waypoint, const SpeedMemory& speeds, const Shortages& shortages);

/// The sum of memory_budget() over the members that stay, and the leaving ones that `counts`.
double room_bytes_of(const Roster& roster, const std::function<bool(const Member&)>& counts = {});
/// Whether the run's layouts may follow its memory, and are not fixed by its options.
bool is_balanced(const RunDefinition& definition);

/// Words for the operator. Both are sums of memory_budget().
std::string memory_shortfall(double needed_bytes, double budget_bytes);

}  // namespace halo
