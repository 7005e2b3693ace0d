// The followers that ask this node for the view, and are told again whenever it changes.
#pragma once

#include <map>
#include <vector>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

/// What `register_state` means to a follower. `leader` is empty if this node hears from none.
View view_of_register_state(const RegisterState& register_state, const Address& leader,
                            const std::string& obstacle);

class Audience {
 public:
  explicit Audience(Context& context) : context_(context) {}

  void publish(View view, const StoredCommittedValue& carried);
  void asked(const Address& from, const Ask& ask, const StoredCommittedValue& carried);
  void forget(const Address& address) { followers_.erase(address); }

  /// The last few to ask, of which the leader may make voters.
  const std::vector<VoterId>& latest() const { return latest_; }

 private:
  struct Known {
    uint64_t generation = 0;
    Duration asked_at{};
  };

  void tell(const Address& to, uint64_t known_generation, const StoredCommittedValue& carried);

  Context& context_;
  View view_;
  std::map<Address, Known> followers_;
  std::vector<VoterId> latest_;
};

}  // namespace halo::keeping
