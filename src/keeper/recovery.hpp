// `halo cluster recover`: an operator's word that some machines are gone for good.
//
// The keepers that are left then go on from the newest register state on any other node, once all of those
// have answered. If there is no register state, or none of its voters is left, some of the nodes that answer
// here *stand in* as the voters. The cluster layer repairs a register state that is then stale or empty.
//
// If the only cluster that works is one of the machines that were named, and other nodes wait, going on would
// make a second. The word is then held back until those machines fall silent, or the others reach them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "keeper/keeping.pb.h"
#include "keeper/known_cluster.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halo {

class Recovery {
 public:
  /// Tells `contacts`, and the voters that they know of, until one has had the register state written. `gone`
  /// has addresses or hosts. `progress` hears each new obstacle, and at last an empty one. `known` is from
  /// the operator's files.
  Recovery(Loop& loop, Network& network, const std::vector<Address>& contacts,
           const std::vector<std::string>& gone, std::function<void(const std::string& obstacle)> progress,
           KnownCluster known = {});

  /// The operator's word that drained nodes may become the voters, if no others answer.
  void seat_drained_nodes() { seats_drained_nodes_ = true; }

  /// With the generation in which it has succeeded.
  const KnownCluster& known() const { return known_; }

  /// Withdraws after `patience`, unless the command then lacks only the time that the keepers take at best.
  void give_up_after(Duration patience, std::function<void(bool has_taken_effect)> failed);
  /// Takes the word back. The keepers may have acted on it just before, so this goes on listening, and
  /// `progress` may yet hear of success. Otherwise `failed` is told whether they have a new leader.
  void withdraw(std::function<void(bool has_taken_effect)> failed);
  bool is_withdrawn() const { return id_ == 0; }

 private:
  enum class State : uint8_t {
    waits,
    follows,       ///< commits, but hears of the leader only by way of a voter
    hears_leader,  ///< and has not had anything committed
    works,
  };
  struct Answer {
    Duration at{};
    State state = State::waits;
    Duration since{};  ///< when that state began
    bool was_without_leader = false;
    bool is_leaving = false;
  };

  void declare();
  State state_in(const keeping::View& view) const;
  bool is_fresh(const Answer& answer) const;
  bool is_held_back() const;
  bool is_awaited() const;
  bool lacks_only_time() const;
  std::vector<Address> stand_ins() const;
  void report(const std::string& obstacle);
  void heard(const Address& from, ByteView message);

  Loop& loop_;
  Network& network_;
  std::set<Address> contacts_;
  std::set<std::string> gone_;
  std::function<void(const std::string&)> progress_;
  KnownCluster known_;
  Duration began_at_;
  uint64_t id_;                           ///< as in Declare
  bool has_new_leader_ = false;           ///< some node that had none
  std::optional<Duration> listening_at_;  ///< when a node last said that it was only listening
  std::map<Address, Answer> answers_;
  std::set<std::string> reported_;
  bool seats_drained_nodes_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
