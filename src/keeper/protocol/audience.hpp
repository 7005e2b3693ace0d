// The followers that ask this node for the view, and are told again whenever it changes.
#pragma once

#include <map>
#include <vector>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

/// What `record` means to a follower. `steward` is empty if this node hears from none.
View view_of_record(const Record& record, const Address& steward, const std::string& obstacle);

class Audience {
 public:
  explicit Audience(Context& context) : context_(context) {}

  void publish(View view, const StoredAnchor& carried);
  void asked(const Address& from, const Ask& ask, const StoredAnchor& carried);
  void forget(const Address& address) { followers_.erase(address); }

  /// The last few to ask, of which the steward may make witnesses.
  const std::vector<Seat>& latest() const { return latest_; }

 private:
  struct Known {
    uint64_t generation = 0;
    Duration asked_at{};
  };

  void tell(const Address& to, uint64_t known_generation, const StoredAnchor& carried);

  Context& context_;
  View view_;
  std::map<Address, Known> followers_;
  std::vector<Seat> latest_;
};

}  // namespace halo::keeping
