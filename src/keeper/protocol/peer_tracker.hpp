// What the leader knows of the few nodes that it writes to: voters, members and some spares.
#pragma once

#include <map>
#include <vector>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

class PeerTracker {
 public:
  /// `cleared_empty_disks` is as in Campaign.
  PeerTracker(Context& context, std::set<uint64_t> cleared_empty_disks)
      : context_(context), cleared_empty_disks_(std::move(cleared_empty_disks)) {}

  /// Makes the peers those that `register_state` or the cluster file names, and a few live followers.
  void update(const RegisterState& register_state);
  /// True if it tells of an empty disk that was not known. The leader must then write a later version than
  /// `present`, even if nothing has changed.
  bool heard(const Address& from, const Status& status, const Version& present);
  /// The empty disks that may from now on be given `register_state`, since a quorum holds such a later
  /// version. So a deposed leader cannot make a quorum of its old register state out of wiped nodes. And a
  /// candidate that still has votes from their last lives will meet that version, and ask again.
  std::vector<Address> vouch(const RegisterState& register_state);
  bool is_vouched_for(const Address& address) const { return peers_.at(address).vouched; }
  void broken(const Address& address);
  /// This life of some node, which need not be a peer yet, is leaving.
  void note_draining_node(uint64_t incarnation) { draining_nodes_.insert(incarnation); }
  /// The nodes that the committed value of `register_state` calls drained count as leaving, whatever they
  /// say.
  void note_drained(const RegisterState& register_state);

  std::vector<Address> addresses() const;
  /// The last thing it said; empty if it has not answered yet.
  const Status& status(const Address& address) const;
  /// Being drained, so it is given no new duty, and relieved of those that it has.
  bool leaving(const Address& address) const;
  /// Has answered one of the last two heartbeats.
  bool prompt(const Address& address) const;
  /// Silent for so long that it should be replaced.
  bool down(const Address& address) const;
  /// Down, on a machine that refuses each tick's connection at once instead of being silent.
  bool crashed(const Address& address) const;

  /// Those that answer and hold a register state of `ballot`, the cluster file's keepers first.
  std::vector<VoterId> fit(const Ballot& ballot) const;
  /// Those that have synced `version`, and had promised nobody else when they heard `call`.
  Answers holding(const Version& version, uint64_t call) const;
  /// Those that have answered lately, or have not yet had the time.
  Answers in_touch(const RegisterState& register_state) const;
  /// A leader may have slept while the cluster moved on. So it trusts a quorum that rests on an empty disk
  /// only if its own campaign has searched for a newer register state since that disk was emptied.
  bool is_trusted_quorum(const RegisterState& register_state, const Answers& answers) const;

 private:
  struct Peer {
    Status status;
    std::string machine, rack;  ///< empty until the peer or a voter has told them
    Duration heard_at{};
    int breaks = 0;       ///< failed connections since it was heard
    Version blank_since;  ///< while its disk is empty: the version at the time that became known
    bool vouched = false;
  };

  void add(const VoterId& node);
  bool wants_spare(const VoterId& node) const;

  Context& context_;
  const std::set<uint64_t> cleared_empty_disks_;
  std::map<Address, Peer> peers_;
  std::set<uint64_t> draining_nodes_;
  std::set<Address> drained_;
};

}  // namespace halo::keeping
