// The register state's lists of the nodes that have been in the cluster, and the calls on those nodes.
//
// A node finds the cluster through the file's keepers, or the voters that it last knew. If all of those were
// replaced while it was away, it cannot, and so the leader calls on the nodes that nobody hears from. A past
// voter may also return with an old register state that seems to have a quorum, so those are called more
// often.
#pragma once

#include <map>
#include <set>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

/// Every past voter is called once in this time.
constexpr Duration past_voter_period = 2s;

/// Refers some of the past voters to the present ones. The leader and every candidate must call this at
/// each tick, with the number of the tick.
void call_on_past_voters(Context& context, const RegisterState& register_state, bool is_leader,
                         uint64_t tick);

/// For a node that holds its leader's `register_state`, and is called in the name of `ballot`. If that is
/// another leader's, two sides have both gone on. The side with the lower ballot is sent the other's register
/// state, which deposes its leader. What only that side had committed returns from the runs' metadata files.
void answer_other_leader(Context& context, const Address& caller, const Ballot& ballot,
                         const RegisterState& register_state);

/// The nodes that the register state or the cluster file lists.
std::set<Address> nodes_of(const RegisterState& register_state, const ClusterFile& file);

/// Whether `gone` has the address or its host.
bool is_among(const Address& address, const std::set<std::string>& gone);

/// Lists the node as drained or declared gone. True if it was not listed.
bool add_departed(RegisterState& register_state, const Address& address);

/// The leader's care of the lists.
class Directory {
 public:
  explicit Directory(Context& context)
      : context_(context), began_at_(context.loop.now()), planned_at_(began_at_) {}

  /// Notes the node and its followers.
  void heard(const Address& from, const Status& status);
  /// The node is being released. True if that changed `register_state`.
  bool note_release(RegisterState& register_state, const Address& address);
  /// Lists the nodes that it names as departed. Those that go on being heard are taken off again.
  void note_declaration(RegisterState& register_state, const Declare& declare);
  /// Brings the lists of `register_state` up to date if it is to be written anyway, or they have waited. True
  /// if it did.
  bool plan(RegisterState& register_state, bool is_changed);
  /// Refers the next node of the cluster file or `register_state` that has not been heard of lately to the
  /// voters.
  void call_on_an_absent_node(const RegisterState& register_state);

 private:
  bool has_returned(const Address& departed) const;

  Context& context_;
  std::map<Address, Duration> heard_at_;
  std::map<Address, Duration> released_at_;
  std::vector<Address> unplanned_;
  Duration began_at_;
  Duration planned_at_;
  size_t turn_ = 0;
};

}  // namespace halo::keeping
