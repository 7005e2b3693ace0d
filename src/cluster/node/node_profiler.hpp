// Samples this node's threads for a while when the coordinator asks, and sends it the profile.
#pragma once

#include "cluster/profile.hpp"
#include "cluster/services.hpp"

namespace halo {

class NodeProfiler {
 public:
  NodeProfiler(const Services& services, size_t threads) : services_(services), threads_(threads) {}

  /// Replaces the profile that is being taken, whose coordinator may be gone. An order of 0 seconds ends it.
  void begin(const Address& asker, const ProfileOrder& order);

 private:
  struct Taking {
    Taking(Address from, uint64_t order, uint64_t of_run, Duration until, const Model& model)
        : asker(std::move(from)), id(order), run(of_run), end(until), names(model) {}

    Address asker;
    uint64_t id, run;
    Duration end;
    ProfileNames names;
    Sampler sampler;
    Lifetime lifetime;
  };

  void go_on();
  void answer(const Address& asker, uint64_t id, const Profile* profile) const;

  const Services& services_;
  size_t threads_;
  std::optional<Taking> taking_;
  Lifetime lifetime_;
};

}  // namespace halo
