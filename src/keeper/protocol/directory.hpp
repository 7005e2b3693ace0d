// The record's lists of the nodes that have been in the cluster, and the calls on those nodes.
//
// A node finds the cluster through the file's keepers, or the witnesses that it last knew. If all of those
// were replaced while it was away, it cannot, and so the steward calls on the nodes that nobody hears from.
// A past witness may also return with an old record that seems to have a quorum, so those are called more
// often.
#pragma once

#include <map>
#include <set>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

/// Every past witness is called once in this time.
constexpr Duration past_witness_period = 2s;

/// Refers some of the past witnesses to the present ones. The steward and every candidate must call this at
/// each tick, with the number of the tick.
void call_on_past_witnesses(Context& context, const Record& record, bool is_steward, uint64_t tick);

/// For a node that holds its steward's `record`, and is called in the name of `ballot`. If that is another
/// steward's, two sides have both gone on. The side with the lower ballot is sent the other's record, which
/// deposes its steward. What only that side had committed returns from the runs' entries.
void answer_other_steward(Context& context, const Address& caller, const Ballot& ballot,
                          const Record& record);

/// The nodes that the record or the cluster file lists.
std::set<Address> nodes_of(const Record& record, const ClusterFile& file);

/// Whether `gone` has the address or its host.
bool is_among(const Address& address, const std::set<std::string>& gone);

/// Lists the node as drained or declared gone. True if it was not listed.
bool add_departed(Record& record, const Address& address);

/// The steward's care of the lists.
class Directory {
 public:
  explicit Directory(Context& context)
      : context_(context), began_at_(context.loop.now()), planned_at_(began_at_) {}

  /// Notes the node and its followers.
  void heard(const Address& from, const Status& status);
  /// The node is being released. True if that changed `record`.
  bool note_release(Record& record, const Address& address);
  /// Lists the nodes that it names as departed. Those that go on being heard are taken off again.
  void note_declaration(Record& record, const Declare& declare);
  /// Brings the lists of `record` up to date if it is to be written anyway, or they have waited. True if it
  /// did.
  bool plan(Record& record, bool is_changed);
  /// Refers the next node of the cluster file or `record` that has not been heard of lately to the witnesses.
  void call_on_an_absent_node(const Record& record);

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
