// Brings a state within reach of the nodes that are to restore it, when links are broken.
//
// Any of those nodes may need any piece. So a piece is *within reach* if one of its holders has a sound link
// to each of them. Any other piece is first copied to a member that has such links, and reaches a holder too.
// The coordinator reaches every member, so there is one unless its disk takes nothing.
// A node that damages what it sends is out of reach too, unless it is one of those that restore.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/facts/link_graph.hpp"

namespace halo {

class Relay {
 public:
  Relay(const Services& services, const Roster& roster, Custodian& custodian, LinkGraph& links,
        std::function<void()> changed)
      : services_(services),
        roster_(roster),
        custodian_(custodian),
        links_(links),
        changed_(std::move(changed)) {}

  void shun(std::set<std::string> damaging_nodes) { damaging_nodes_ = std::move(damaging_nodes); }
  /// Takes the holders that are out of reach off the pieces, and returns whether each still has one.
  bool narrow(Manifest& state, const Crew& crew);
  /// Copies some of the pieces that are out of reach, unless it is doing so or has just failed.
  void copy_some(const Manifest& state, const Crew& crew);
  /// Whether copying has failed for so long that another state should be tried.
  bool is_hopeless() const;
  void reset();

 private:
  MemberSet out_of_reach(const Crew& crew);
  bool is_in(const MemberSet& set, const std::string& name) {
    return set[links_.index_of(*roster_.find(name))];
  }
  void take(RepairResult result);

  const Services& services_;
  const Roster& roster_;
  Custodian& custodian_;
  LinkGraph& links_;
  std::function<void()> changed_;

  std::set<std::string> damaging_nodes_;
  Vault::JobPtr copying_;
  Duration copying_since_{};
  size_t failures_ = 0;
  std::optional<Duration> failing_since_;
  Duration not_before_{};
};

}  // namespace halo
