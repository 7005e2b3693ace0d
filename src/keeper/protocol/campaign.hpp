// A voter's attempt to become the leader: the first phase of Paxos, after a round that only asks.
//
// The asking changes nothing, so a node that is cut off or waits for a quorum disturbs nobody. In both
// rounds the quorum is that of the newest register state seen, which leads from an old list of voters to
// the present one. If that quorum is in doubt, the candidate first searches for a newer register state.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "keeper/protocol/state_search.hpp"
#include "keeper/protocol/voter.hpp"

namespace halo::keeping {

class Campaign {
 public:
  /// The voters in `gone`, named by address or by host, are left out of every quorum.
  /// If that leaves none, or there is no register state, the operator's `stand_ins` are the voters.
  /// The ballot will be higher than `highest_round`.
  Campaign(Context& context, Voter& voter, const Follower& follower, std::set<std::string> gone,
           const std::vector<Address>& stand_ins, uint64_t highest_round);

  /// If so, the campaign must begin again when they change.
  bool needs_stand_ins() const { return needs_stand_ins_; }

  /// Asks again.
  void tick();
  /// Asks a node that may be no voter of the newest register state seen, but knows a newer one.
  void ask(const Address& address);
  /// The node's disk was at the `former` address, unless that is empty. It is given a silent voter's seat
  /// if that was its own. It has restarted, so it counts only as a disk, of which one may be old.
  void note_move(const Address& node, Address former);
  bool knows(const Version& version) const { return version <= newest_.version(); }

  /// Once the ballot has won: the register state to go on from, with the ballot as its version.
  std::optional<RegisterState> count(const Address& from, const Vote& vote);
  /// Once it has won: the incarnations of the voters with empty disks, if it has searched for a newer
  /// register state.
  std::set<uint64_t> cleared_empty_disks() const;

  /// Whose answer is missing, in words for the operator.
  std::string obstacle() const;

 private:
  struct Respondent {
    Answer answer;
    Duration heard_at{};
  };

  std::string lacking_answers() const;
  void vote_request();
  void begin_round(std::optional<Ballot> ballot);
  void adopt(RegisterState register_state);
  bool lacks_the_register_state() const;
  bool has_stand_ins() const { return needs_stand_ins_ && !stand_ins_.empty(); }
  void voter_id_stand_ins(RegisterState& won) const;
  Answers answers() const;
  Doubt doubt() const;

  Context& context_;
  Voter& voter_;
  const std::set<std::string> gone_;
  const std::vector<Address>& stand_ins_;
  RegisterState newest_;
  bool needs_stand_ins_ = false;
  bool overruled_ = false;  ///< the operator has struck voters from `newest_`
  uint64_t highest_round_;
  std::set<uint64_t> blank_incarnations_;
  StateSearch search_;
  std::map<Address, Address> former_addresses_;
  const Duration created_at_;

  uint64_t id_ = 0;
  std::optional<Ballot> ballot_;  ///< none while only asking
  Duration began_at_{};
  std::map<Address, Respondent> respondents_;
};

}  // namespace halo::keeping
