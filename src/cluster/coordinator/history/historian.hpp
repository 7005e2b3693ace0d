// Recomputes chapters of history that have lost every copy.
//
// It runs epochs of its own, which announce nothing: they step from a state before the chapter, and store
// each step that its outline names. The result must have the lost chapter's checksum.
//
// A run does not need its history, so this waits for an idle cluster unless a client is waiting for it.
// If the chapter turns up again, the work is dropped.
#pragma once

#include <map>

#include "cluster/coordinator/epochs/epoch.hpp"
#include "cluster/coordinator/epochs/launcher.hpp"
#include "cluster/coordinator/epochs/stall_watch.hpp"
#include "cluster/coordinator/history/draft.hpp"

namespace halo {

class Historian {
 public:
  Historian(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
            std::function<void()> changed);

  /// What to tell someone who waits for a chapter that no member has.
  struct Prospect {
    std::string text;
    bool hopeless = false;
  };
  /// Makes the run's lost chapters urgent, for as long as this is called now and then.
  Prospect ask_for(const RunRecord& run, int chapter);
  /// The same for the first of them, if there is one.
  std::optional<Prospect> ask_for_all(const RunRecord& run);

  /// Whether it needs the nodes. Then call `advance`, once they have no other epoch.
  bool has_work() const { return draft_.has_value(); }
  /// Both only while the registry is idle.
  void review();
  void advance();

  void receive(const wire::Report& report);
  /// Returns whether the trouble is of one of its epochs.
  bool troubled(const Member& member);
  void broken(const Address& peer);

 private:
  struct Loss {
    Duration due{};  ///< when to recompute it
    std::string obstacle;
    bool hopeless = false;
  };

  bool is_lost(const History::Chapter& chapter);
  bool may_work_on(uint64_t run) const;
  void look_for_losses();
  void launch(const RunRecord& run);
  void supervise();
  void store(const RunRecord& run);
  void set_waypoint(std::optional<StoredState> state);
  void fault(const std::string& reporter, const wire::Trouble& trouble);
  void put_off(const std::string& obstacle, bool hopeless);
  void end_epoch();
  void drop_draft();

  const Services& services_;
  Registry& registry_;
  Roster& roster_;
  Custodian& custodian_;
  std::function<void()> changed_;
  Launcher launcher_;

  std::map<std::string, Loss> losses_;  ///< by the chapter's blob, as the record has it
  std::map<uint64_t, Duration> asked_;  ///< when, by run
  Duration next_look_{};

  std::optional<Draft> draft_;
  std::optional<StoredState> waypoint_;  ///< the last that the draft took, until it is complete
  std::optional<StoredState> ending_;    ///< the state that completed it
  std::optional<Epoch> epoch_;
  uint64_t epoch_number_ = 0;
  Enrolments nodes_;
  std::string fatal_;
  Duration unhindered_{};  ///< when the draft last had nothing to wait for
  StallWatch stall_watch_;
  Vault::JobPtr storing_;
  std::optional<SaveResult> stored_;
};

}  // namespace halo
