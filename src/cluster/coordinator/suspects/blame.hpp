// Decides whom to suspect for the faults since the last saved step. Evidence in, entries of the SuspectTable
// out: it has no clock and does no I/O.
//
// A lost node is accused, and so are both ends of a link that breaks. For a fault that no node, link or disk
// explains, the run is tried without other nodes each time. A round has these *trials*:
//   1. without those whose absence has helped before, if any;
//   2. without the node that the fault names, or else the one that saw it;
//   3. to 5. without each third of the machines;
//   6. with all.
// If a few nodes are seen to damage their messages, a trial without all of those comes in between. The nodes
// without which a step is saved are sentenced. The coordinator is the suspect after a round of faults that it
// may have caused, or as soon as it has fallen out with most other nodes.
#pragma once

#include <set>

#include "cluster/coordinator/suspects/suspect_table.hpp"
#include "cluster/wire.pb.h"

namespace halo {

class Blame {
 public:
  using Names = std::set<std::string>;
  static constexpr uint32_t trials_in_a_round = 6;

  /// What is known of a fault once all members have left its epoch.
  struct Evidence {
    wire::FaultReport::Kind kind = wire::FaultReport::PASSING;
    std::string reporter;
    std::optional<std::string> accused = {};  ///< the member that the report names
    std::vector<std::string> lost = {};
    bool in_restore = false;
    bool has_bad_disk = false;                         ///< on any member
    Names damaging = {};                               ///< have sent damaged messages in that epoch
    std::map<std::string, std::string> machines = {};  ///< of the members that are not retired, by name
  };
  struct Finding {
    std::map<std::string, Duration> sentences;  ///< by node
    bool needs_link_test = false;               ///< and then `judge_link`
    bool is_damaged = false;                    ///< the damaged messages may explain it
    bool is_unexplained = false;                ///< it counts towards the failure of the run
  };

  Blame(SuspectTable& suspects, std::string coordinator)
      : suspects_(suspects), coordinator_(std::move(coordinator)) {}

  Finding judge(const Evidence& fault, Duration now, Duration step_time = {});
  /// `is_shown` is whether the test has found the link between the reporter and the accused broken.
  Finding judge_link(const Evidence& fault, bool is_shown, Duration now);
  /// The test has also found the link between the coordinator and this member broken.
  void note_unreached(const std::string& member) { streak_.estranged.insert(member); }
  /// An epoch begins. `steps` says whether a node is in it.
  void note_launch(const std::function<bool(const std::string&)>& steps);
  /// Checkpoints follow a fault within seconds, so one says nothing for the coordinator until faults have
  /// ceased.
  void note_save(Duration now, bool is_checkpoint = false);
  void forget_run();

  /// The nodes that the next epoch is to do without.
  const Names& trial() const { return streak_.trial; }
  /// Those seen to damage their messages. None if they are most, since the damage may then be done elsewhere.
  Names few_damaging_nodes() const { return do_most_damage() ? Names() : streak_.damaging; }
  /// Faults that come at once are not tried at full speed.
  Duration not_before() const { return not_before_; }
  /// A node that has restarted, or is gone, was not lost by the coordinator's fault: only one that
  /// `has_returned` was. Each coordinator gets as many tries as all before it had, `earlier_faults`, since
  /// its table is lost with it.
  bool suspects_coordinator(const std::function<bool(const std::string&)>& has_returned,
                            int64_t earlier_faults) const;

 private:
  /// All of this begins anew at a saved step.
  struct Streak {
    uint32_t faults = 0, faults_without_loss = 0, trials = 0;
    Names trial, damaging;
    Names estranged;  ///< the members whose link to the coordinator has failed
    size_t members = 0;
    Duration last_fault{};
    bool needs_damaging = false;  ///< the last epoch could not do without them
    /// The faults that the coordinator may have caused, each with the nodes that were lost.
    std::vector<std::vector<std::string>> doubtful;
  };

  bool do_most_damage() const { return 2 * streak_.damaging.size() > streak_.members; }
  void search_for_cause(const Evidence& fault, Finding& finding);
  void begin_next_trial(const Evidence& fault);

  SuspectTable& suspects_;
  std::string coordinator_;
  Streak streak_;
  Names convicts_;  ///< the nodes of the last trial that saved a step
  Duration not_before_{};
};

}  // namespace halo
