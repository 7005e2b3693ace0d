// Finds a better coordinator when this one cannot hear some nodes, and passes the role to it.
//
// Merely resigning does not do. The nodes that hear no coordinator stand first, and those are the badly
// linked ones, so the role would go round among them. The members therefore test their links, also to the
// unheard nodes. A *successor* reaches every member and more nodes besides. Any worker set that is possible
// now is possible under it too, and a chain of successors ends.
//
// An absentee that has not complained may answer probes and yet be unable to join anyone. So it counts only
// if it does not answer the coordinator's own probes.
#pragma once

#include "cluster/coordinator/facts/membership.hpp"

namespace halo {

class SuccessorChoice {
 public:
  enum class Outcome : uint8_t { pending, none, passed_on };

  SuccessorChoice(const Services& services, Membership& membership)
      : services_(services), membership_(membership) {}

  /// Call it at every tick while a successor is wanted. After `passed_on`, this node must resign.
  Outcome advance(const std::vector<Address>& complainants, const std::vector<Address>& absentees);
  /// The same, for any successor that is not one of `unfit`. An election might go to and fro among those.
  Outcome avoid(const std::set<std::string>& unfit);

 private:
  Outcome nominate(const Member& successor, std::string_view merit);
  Outcome await_successor() const;
  void begin_test(const std::vector<Address>& complainants, const std::vector<Address>& absentees);
  bool is_unheard(const Address& outsider) const;
  const Member* best_tester() const;

  const Services& services_;
  Membership& membership_;
  std::vector<std::string> testers_;
  std::vector<Address> outsiders_;     ///< that they were asked to probe
  std::vector<Address> complainants_;  ///< some of those
  std::optional<Duration> tested_at_;
  std::optional<Duration> found_at_;  ///< since when this test has shown a successor
  std::optional<Duration> nominated_at_;
};

}  // namespace halo
