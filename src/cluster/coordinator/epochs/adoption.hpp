// An epoch may *adopt* the steppers of the one before it, and so repeat no step.
//
//   1. At a broken link, a damaged frame or a new coordinator, a node *holds* its stepper. It takes no more
//      frames or plans, and sends no more. A save that is under way goes on.
//   2. In the roll call it tells what it holds. The coordinator's children add their *agendas*, once: all
//      that has been planned since the last announced step. Every node has had a prefix of the furthest.
//   3. If all nodes of that agenda are there and fit to step, the new epoch takes it over, with their
//      topology. It opens at the step from which a rollback would begin.
//   4. Each node takes the plans that it has missed. It reports its steps since then once more, as fast as
//      the plans allow, and its part of the last save that was ordered. So the ledger and the readings are
//      rebuilt as in any epoch. Its peers send it the frames that it lacks (exchange/links.hpp).
//
// Nodes keep all of this since the last announced step, whatever checkpoints follow, since a new coordinator
// knows of no other. cluster/history_size.hpp bounds it.
//
// A save, and the segment that follows it, keep the number of the epoch that ordered them. So an epoch that
// adopts closes none of those before it. It writes the save's manifest, perhaps beside one that is there;
// either will do.
//
// Whatever is in doubt ends in a rollback, as does a fault that outlasts two adoptions with no step made.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"
#include "exchange/heirs.hpp"

namespace halo {

/// Whether the steppers may be sound after an epoch has ended of that.
bool spares_steppers(wire::FaultReport::Kind kind);

/// What an epoch takes over.
struct Adoption {
  wire::Adoption message;
  uint64_t origin_epoch = 0;  ///< in which the steppers began
  uint64_t plans = 0;         ///< that have been sent since
  StepperId next_heir = first_heir_id;
  Duration since_save{};  ///< the last was ordered
  bool has_save = false;  ///< the agenda's is still to be dealt with
  WorkerSet nodes;        ///< by place. Null for one that is lost, until it has an heir (casting.hpp)

  const wire::Agenda& agenda() const { return message.agenda(); }
  bool replays() const { return message.has_replay(); }
};

/// `able` are the members that could step. `last_epoch` is the metadata's. Returns null, and says `why_not`
/// if any member holds a stepper.
std::shared_ptr<Adoption> find_adoption(const RunMetadata& run, uint64_t last_epoch, const WorkerSet& able,
                                        const Source& source, std::string& why_not);

}  // namespace halo
