// A candidate's search for a register state that is newer than the one for which it has a quorum.
//
// A real quorum leads to the newest register state. Two kinds may not: one from which an operator has struck
// voters, and one that rests on an empty disk, which may be that of a former voter beside an old disk. A
// candidate with such a quorum asks every node that it knows of, and listens for calls from those that it
// does not. An operator may be wrong, so it does not go on while a node that was declared gone answers that
// it is part of a working cluster. journal/stale-records.md has the reasons for each wait.
#pragma once

#include <set>
#include <vector>

#include "keeper/protocol/directory.hpp"
#include "keeper/protocol/follower.hpp"

namespace halo::keeping {

/// The obstacle that such a node is to `halo cluster recover`.
std::string still_at_work(const Address& address);
/// The obstacle of a search that lacks nothing but time.
std::string still_listening();

/// Why a quorum may not lead to the newest register state.
enum class Doubt : uint8_t { none, empty_disk, voters_declared_gone };

class StateSearch {
 public:
  /// `register_state` is the newest that the candidate has seen. Nobody waits for the nodes in `gone`.
  StateSearch(const Context& context, const Follower& follower, const RegisterState& register_state,
              const std::set<std::string>& gone)
      : context_(context), follower_(follower), register_state_(register_state), gone_(gone) {}

  /// Call it when the register state has been replaced.
  void restart();
  /// Time is counted in ticks, so a pause of this process does not count as listening.
  void tick(Doubt doubt);
  /// The node holds no newer register state, and hears from no leader.
  void heard(const Address& from) { heard_.insert(from); }

  /// The node follows a leader that leads.
  void heard_at_work(const Address& from);

  /// The nodes to ask.
  std::vector<Address> unheard() const;
  /// Those are asked too, but never waited for.
  std::vector<Address> declared_gone() const;
  /// Whether the candidate may go on.
  bool is_over(Doubt doubt) const;
  /// Why it could not at the last tick, in words for the operator. Empty if it could.
  const std::string& obstacle() const { return obstacle_; }
  /// Lists in `won` the known nodes that are gone, so that no later search waits for them without limit.
  void list_departed(RegisterState& won) const;

 private:
  std::set<Address> known_nodes() const;
  bool must_answer(const Address& address, Doubt doubt) const;
  std::string find_obstacle(Doubt doubt) const;

  const Context& context_;
  const Follower& follower_;
  const RegisterState& register_state_;
  const std::set<std::string>& gone_;
  std::set<Address> heard_;
  std::string obstacle_;
  Address at_work_;  ///< a node that was declared gone, and has lately followed a leader
  Duration since_at_work_{};
  Duration listened_{};
  Duration idle_{};  ///< since the last tick with a doubt
};

}  // namespace halo::keeping
