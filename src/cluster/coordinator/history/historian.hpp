// Recomputes chapters of history, and saved steps, that have lost every copy of a piece.
//
// It runs epochs of its own, which announce nothing: they step from an earlier state, and store the lost
// step, or each that a chapter's outline names. The result must have the lost one's digest or checksum.
//
// A run needs neither to go on, so this waits for an idle cluster unless a client is waiting for it.
// (The step from which an active run must go on is the director's.) If the copies turn up, the work is
// dropped.
#pragma once

#include <map>

#include "cluster/coordinator/epochs/epoch.hpp"
#include "cluster/coordinator/epochs/launcher.hpp"
#include "cluster/coordinator/epochs/stall_watch.hpp"
#include "cluster/coordinator/history/draft.hpp"
#include "cluster/coordinator/upkeep/garbage_collector.hpp"

namespace halo {

class Historian {
 public:
  Historian(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
            GarbageCollector& collector, std::function<void()> changed);

  /// What to tell someone who waits for a chapter that no member has.
  struct Prospect {
    std::string text;
    bool hopeless = false;
  };
  /// Makes the run's gaps urgent, for as long as this is called now and then.
  Prospect ask_for(const RunRecord& run, int chapter);
  /// The same for the first lost chapter, or else, `with_saves`, the first lost save, if there is one.
  std::optional<Prospect> ask_for_all(const RunRecord& run, bool with_saves);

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

  std::vector<Gap> gaps_in(const RunRecord& run);
  Prospect ask_for(const RunRecord& run, const Gap& gap);
  bool may_work_on(uint64_t run) const;
  void look_for_losses();
  void launch(const RunRecord& run);
  void supervise();
  void store_chapter(const RunRecord& run);
  void replace_save(const RunRecord& run);
  void commit(const std::function<void(RunRecord&)>& mend);
  void set_waypoint(std::optional<StoredState> state);
  void fault(const std::string& reporter, const wire::Trouble& trouble);
  void put_off(const std::string& obstacle, bool hopeless);
  void end_epoch();
  void drop_draft();

  const Services& services_;
  Registry& registry_;
  Roster& roster_;
  Custodian& custodian_;
  GarbageCollector& collector_;
  std::function<void()> changed_;
  Launcher launcher_;

  std::map<std::string, Loss> losses_;  ///< by listing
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
