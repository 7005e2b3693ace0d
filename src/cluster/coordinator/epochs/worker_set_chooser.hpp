// Decides which members get a part in a run's epochs.
//
// It leaves out, in this order:
//   1. those that cannot load the model, or may compute other bits (suspects/disputes.hpp);
//   2. as few as it takes for the rest to reach each other;
//   3. those that are sentenced or on trial (suspects/), those too small for their share, and spares, but for
//      as many of these as fill the run's empty places.
// If the rest are too few, or lack the memory, it takes the third kind after all, and then the second, since
// nodes whose link is broken may not need it. A worker set's *room* is the size of the state that it could
// hold if every node had an equal share: its smallest node's memory times their number.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/facts/link_graph.hpp"
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/suspects/blame.hpp"

namespace halo {

class WorkerSetChooser {
 public:
  WorkerSetChooser(const Services& services, const Registry& registry, Membership& membership,
                   const Blame& blame, LinkGraph& links)
      : services_(services),
        registry_(registry),
        membership_(membership),
        suspects_(membership.suspects()),
        blame_(blame),
        links_(links) {}

  /// See worker_set_without.
  WorkerSet choose(const RunMetadata& run, bool with_draining);
  /// The most nodes that the run has had at once, or those of the last epoch if it has had none.
  size_t places_of(const RunMetadata& run) const;
  /// Members that the last choice left out, and that may yet take one region whole if none that it chose is
  /// fit for that. Both lists have the best first.
  struct Reserves {
    std::vector<std::string> spares;
    std::vector<std::string> suspects;  ///< only for the failures of a node under another name
  };
  const Reserves& reserves() const { return reserves_; }
  bool has_broken_link(const WorkerSet& worker_set);
  /// Why the last choice left the node out. Empty if it did not, or only because it is leaving.
  std::string why_left_out(const std::string& node) const;

  /// Regions will be equal boxes, so the fullest of `old` tells how much room is needed.
  void expect_equal_boxes(const Ownership& old);
  /// Takes back one more kind of node, until the members change or `narrow` is called. False if none is left.
  bool widen();
  void narrow() { kinds_taken_back_ = 0; }
  void note_launch(const WorkerSet& worker_set);
  /// Some node of the last launch has run out of memory. Returns whether another worker set has more room.
  bool note_shortage(const RunMetadata& run);

  void forget_run();

 private:
  /// Why each node is left out, by name.
  using Reasons = std::map<std::string, std::string>;

  WorkerSet without(const Reasons& left_out, const RunDefinition& definition) const;
  Reasons with_unlinked(Reasons left_out, const RunDefinition& definition);
  void review_nodes();
  Reasons with_sentenced(Reasons unfit);
  Reasons with_spares(Reasons unfit, size_t places);
  WorkerSet choose_among_linked(const WorkerSet& linked, Reasons unfit, const RunDefinition& definition);

  const Services& services_;
  const Registry& registry_;
  Membership& membership_;
  SuspectTable& suspects_;
  const Blame& blame_;
  LinkGraph& links_;
  bool with_draining_ = false;  ///< in the last choice
  double room_needed_ = 0;
  double room_launched_ = 0;
  int kinds_taken_back_ = 0;
  uint64_t membership_version_ = 0;  ///< for which that holds
  Reasons left_out_;
  Reserves reserves_;
};

}  // namespace halo
