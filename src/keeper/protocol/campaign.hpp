// A witness's attempt to become the steward: the first phase of Paxos, after a round that only asks.
//
// The asking changes nothing, so a node that is cut off or waits for a quorum disturbs nobody. In both
// rounds the quorum is that of the newest record seen, which leads from an old list of witnesses to
// the present one.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "keeper/protocol/witness.hpp"

namespace halo::keeping {

class Campaign {
 public:
  /// The witnesses in `gone`, named by address or by host, are left out of every quorum.
  /// The ballot will be higher than `highest_round`.
  Campaign(Context& context, Witness& witness, std::set<std::string> gone, uint64_t highest_round);

  /// Asks again. Call it every tick.
  void canvass();
  /// Asks a node that may be no witness of the newest record seen, but knows a newer one.
  void ask(const Address& address);
  bool knows(const Version& version) const { return version <= newest_.version(); }

  /// Once the ballot has won: the record to go on from, with the ballot as its version.
  std::optional<Record> count(const Address& from, const Vote& vote);

  /// Whose answer is missing, in words for the operator.
  std::string obstacle() const;

 private:
  struct Voter {
    Answer answer;
    Duration heard_at{};
  };

  void begin_round(std::optional<Ballot> ballot);
  void adopt(Record record);
  bool lacks_the_record() const;
  Answers answers() const;
  std::vector<Address> stragglers() const;
  bool waits_for_stragglers();

  Context& context_;
  Witness& witness_;
  const std::set<std::string> gone_;
  Record newest_;
  bool overruled_ = false;  ///< the operator has struck witnesses from `newest_`
  uint64_t highest_round_;
  std::set<uint64_t> blank_incarnations_;
  std::optional<Duration> doubts_since_;

  uint64_t id_ = 0;
  std::optional<Ballot> ballot_;  ///< none while only asking
  Duration began_at_{};
  std::map<Address, Voter> voters_;
};

}  // namespace halo::keeping
