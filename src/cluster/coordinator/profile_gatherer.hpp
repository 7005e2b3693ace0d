// Answers `halo profile`: has some of the nodes that step take a profile, and adds theirs up.
#pragma once

#include "cluster/coordinator/facts/membership.hpp"

namespace halo {

class ProfileGatherer {
 public:
  ProfileGatherer(const Services& services, const Membership& membership)
      : services_(services), membership_(membership) {}

  /// One is taken at a time, and the others wait.
  wire::Response::Outcome attempt(const ProfileOrder& order, bool has_active_run, wire::Response& response);
  void receive(const Address& from, const NodeProfile& answer);

 private:
  struct Gathering {
    uint64_t id = 0;
    Duration deadline{}, asked_at{};
    bool is_cut_short = false;
    std::set<Address> awaited = {};
    Profile sum = {};
  };

  const Services& services_;
  const Membership& membership_;
  std::optional<Gathering> gathering_;
};

}  // namespace halo
