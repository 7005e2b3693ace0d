// Which members cannot reach each other. A link that fails in one direction counts as broken.
//
// There are two sources. Members test their links when asked, and list the peers that still do not answer in
// every heartbeat (node/link_tester.hpp). And a link that has ended an epoch counts as broken for
// its term in the SuspectTable, whatever the tests say. That covers links that come and go, and faults that a
// probe does not meet.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <set>
#include <unordered_map>

#include "cluster/coordinator/facts/membership.hpp"

namespace halo {

/// Bit k stands for the membership's k-th member.
using MemberSet = boost::dynamic_bitset<>;

class LinkGraph {
 public:
  LinkGraph(const Services& services, Membership& membership)
      : services_(services), membership_(membership) {}

  /// Has members test their links: all in a small cluster. In a large one `suspects` begin, and whoever is
  /// found at an end of a broken link follows.
  void begin_test(const std::vector<std::string>& suspects);
  /// Takes the test further. Returns false once it is over.
  bool is_testing();

  /// Unlike `broken`, this does not take the square of the members' number if all links are sound.
  bool is_any_broken();
  /// For each member, those to which its link is broken or sentenced. Valid until the membership changes.
  const std::vector<MemberSet>& broken();
  /// Whether a test has found the link between these members broken, and it still is.
  bool fails_test(const std::string& one, const std::string& other) const;
  size_t index_of(const Member& member);

 private:
  void refresh();
  void ask_to_test(const std::string& name);

  const Services& services_;
  Membership& membership_;
  std::set<std::string> testers_;  ///< of the test that is under way

  std::optional<uint64_t> membership_version_;  ///< of the rest
  std::vector<Suspect> in_term_;
  std::unordered_map<Address, size_t> indices_;
  std::vector<MemberSet> broken_;
};

}  // namespace halo
