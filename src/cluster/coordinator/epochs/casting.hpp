// Decides whether an epoch can adopt the survivors' steppers although some nodes are lost, and who then
// computes the lost regions again (exchange/replay.hpp).
//
// Each lost node's index and place go to an *heir*: the node itself if it has come back, or else a member
// that has no region. The survivors with the most to spare each host one stand-in. Every survivor must have
// its logs and testimonies since the step at which the epoch opens.
//
// The survivors may take wrong frames from an heir whose replay is never confirmed. So no further epoch
// adopts them until a later state is stored, and a second fault in that time ends in a rollback.
#pragma once

#include "cluster/coordinator/epochs/adoption.hpp"

namespace halo {

class Epoch;

class Casting {
 public:
  /// Only valid during the call that it is given to.
  struct Facts {
    const Model& model;
    const RunMetadata& run;
    const Source& source;
    const Membership& membership;
    const std::vector<const Member*>& candidates;  ///< for heirs, the best first; may have survivors too
  };

  /// Notes where the work lay, and how far the save had come.
  void note_end(const Epoch& epoch);
  void forget_run() { *this = {}; }

  /// `adoption` has null for the nodes that do not go on. Completes it, or says why it cannot.
  std::string cast(Adoption& adoption, const Facts& facts);
  /// After it has failed: whether it lacked only an heir, and it may yet be worth waiting for one.
  bool awaits_heir(Duration now);
  /// An epoch begins.
  void stop_waiting() { awaits_since_.reset(); }

 private:
  bool may_have_manifest(const Adoption& adoption, uint64_t run) const;
  Layout cells_for(const Box& region, const std::vector<const Member*>& hosts, const Facts& facts) const;

  Loads loads_;
  std::optional<SaveId>
      unfinished_;  ///< a save that this coordinator has ordered, and has written no manifest for
  Duration time_for_heir_{};
  std::optional<Duration> awaits_since_;
};

}  // namespace halo
