// A witness's attempt to become the steward: the first phase of Paxos, after a round that only asks.
//
// The asking changes nothing, so a node that is cut off or waits for a quorum disturbs nobody. In both
// rounds the quorum is that of the newest record seen, which leads from an old list of witnesses to
// the present one. If that quorum is in doubt, the candidate first searches for a newer record.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "keeper/protocol/record_search.hpp"
#include "keeper/protocol/witness.hpp"

namespace halo::keeping {

class Campaign {
 public:
  /// The witnesses in `gone`, named by address or by host, are left out of every quorum.
  /// If that leaves none, or there is no record, the operator's `stand_ins` are the witnesses.
  /// The ballot will be higher than `highest_round`.
  Campaign(Context& context, Witness& witness, const Follower& follower, std::set<std::string> gone,
           const std::vector<Address>& stand_ins, uint64_t highest_round);

  /// If so, the campaign must begin again when they change.
  bool needs_stand_ins() const { return needs_stand_ins_; }

  /// Asks again.
  void tick();
  /// Asks a node that may be no witness of the newest record seen, but knows a newer one.
  void ask(const Address& address);
  /// The node's disk was at the `former` address, unless that is empty. It is given a silent witness's seat
  /// if that was its own. It has restarted, so it counts only as a disk, of which one may be old.
  void note_move(const Address& node, Address former);
  bool knows(const Version& version) const { return version <= newest_.version(); }

  /// Once the ballot has won: the record to go on from, with the ballot as its version.
  std::optional<Record> count(const Address& from, const Vote& vote);
  /// Once it has won: the incarnations of the witnesses with empty disks, if it has searched for a newer
  /// record.
  std::set<uint64_t> cleared_empty_disks() const;

  /// Whose answer is missing, in words for the operator.
  std::string obstacle() const;

 private:
  struct Voter {
    Answer answer;
    Duration heard_at{};
  };

  void canvass();
  void begin_round(std::optional<Ballot> ballot);
  void adopt(Record record);
  bool lacks_the_record() const;
  bool has_stand_ins() const { return needs_stand_ins_ && !stand_ins_.empty(); }
  void seat_stand_ins(Record& won) const;
  Answers answers() const;
  Doubt doubt() const;

  Context& context_;
  Witness& witness_;
  const std::set<std::string> gone_;
  const std::vector<Address>& stand_ins_;
  Record newest_;
  bool needs_stand_ins_ = false;
  bool overruled_ = false;  ///< the operator has struck witnesses from `newest_`
  uint64_t highest_round_;
  std::set<uint64_t> blank_incarnations_;
  RecordSearch search_;
  std::map<Address, Address> former_addresses_;
  const Duration created_at_;

  uint64_t id_ = 0;
  std::optional<Ballot> ballot_;  ///< none while only asking
  Duration began_at_{};
  std::map<Address, Voter> voters_;
};

}  // namespace halo::keeping
