// What the steward knows of the few nodes that it writes to: witnesses, members and some spares.
#pragma once

#include <map>
#include <vector>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

class Peers {
 public:
  explicit Peers(Context& context) : context_(context) {}

  /// Makes the peers those that `record` or the cluster file names, and a few live followers.
  void update(const Record& record);
  void heard(const Address& from, const Status& status);
  void broken(const Address& address);
  /// This life of some node, which need not be a peer yet, is leaving.
  void note_leaver(uint64_t incarnation) { leavers_.insert(incarnation); }

  std::vector<Address> addresses() const;
  /// The last thing it said; empty if it has not answered yet.
  const Status& status(const Address& address) const;
  /// Being drained, so it is given no new duty, and relieved of those that it has.
  bool leaving(const Address& address) const;
  /// Silent for so long that it should be replaced.
  bool down(const Address& address) const;
  /// Down, on a machine that refuses each tick's connection at once instead of being silent.
  bool crashed(const Address& address) const;

  /// Those that answer and hold a record of `ballot`, the cluster file's keepers first.
  std::vector<Seat> fit(const Ballot& ballot) const;
  /// Those that have synced `version`, and had promised nobody else when they heard `call`.
  Answers holding(const Version& version, uint64_t call) const;
  /// Those that have answered lately, or have not yet had the time.
  Answers in_touch(const Record& record) const;

 private:
  struct Peer {
    Status status;
    Duration heard_at{};
    int breaks = 0;  ///< failed connections since it was heard
  };

  void add(const Address& address);

  Context& context_;
  std::map<Address, Peer> peers_;
  std::set<uint64_t> leavers_;
};

/// Who should witness next. The restarted are seated anew, the lost and the leaving are dropped as long
/// as two remain, and others are added up to the limit, each on a machine of its own.
Seats next_witnesses(const Record& record, const Peers& peers);

}  // namespace halo::keeping
