// Finds the coordinator in the store, or becomes it.
//
// The role is one key under a lease. Only its holder talks to the store while all is well: the other
// nodes look there only while they hear no coordinator. Safety does not rest on the lease, since every
// change to the metadata is conditional on the key's revision.
//
// A coordinator whose lease has lapsed, or whose store has been bootstrapped anew, stands again at once, and
// the nodes that still hear it leave the role to it. Its *first term*, the term by which those know it, then
// goes on. One that has restarted or resigned lets the others stand first, since it may well fail again.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/timing.hpp"
#include "cluster/wire.hpp"
#include "platform/store.hpp"

namespace halo {

/// Serves one generation of the store.
class Election {
 public:
  /// None may destroy the election.
  struct Hooks {
    std::function<void(const wire::Term&, const Address& coordinator)> found;
    std::function<void(const wire::Term&)> won;  ///< also during a leadership
    std::function<void()> lost;
  };

  /// Starts in doubt. `first_term` is that of an earlier election, if this node is still the coordinator.
  Election(Loop& loop, Store& store, uint64_t cluster_id, uint64_t generation, Address self, Hooks hooks,
           std::optional<wire::Term> first_term);

  /// The coordinator is not being heard: looks in the store until `trust` is called.
  void doubt();
  /// The coordinator has been heard, and has this many members.
  void trust(size_t nodes);
  /// The store has refused a change of the metadata: finds out whether another node has the role.
  void defend();
  /// A node that cannot reach the keepers could persist nothing, so it does not stand, and soon resigns.
  void note_keepers(bool reached);
  /// The coordinator has asked this node to take the role from it.
  void take_over_from(const Address& coordinator);
  /// Gives up the role, and lets others stand first.
  void resign();
  /// Whether this node lets others stand first.
  void stand_back(bool does) { standing_back_ = does; }

  const std::optional<wire::Term>& first_term() const { return first_term_; }
  /// While this node leads: the nodes that have said that they reach the store, but not this node.
  const std::vector<Address>& complainants() const { return complainants_; }

 private:
  void look_later();
  void look();
  void consider(const Store::Listing& listing);
  void complain(Store::Revision term);
  void stand(Store::Revision replaced);
  void lead(Store::LeaseId lease, Store::Revision revision);
  void tick();
  void renew();
  void read_complaints();
  void step_down();
  wire::Term term_at(Store::Revision revision) const;

  struct HeldLease {
    Store::LeaseId lease = 0;
    Store::Revision revision = 0;
    Duration renewal_sent{};
    Duration complaints_read{};
    bool new_complaints = false;
    std::unique_ptr<Store::Watch> watch;
    Lifetime lifetime;
  };

  Loop& loop_;
  Store& store_;
  uint64_t cluster_id_;
  uint64_t generation_;
  Address self_;
  Hooks hooks_;

  size_t nodes_ = 0;
  bool in_doubt_ = true;
  bool looking_ = true;
  uint32_t looks_ = 0;
  Store::Revision seen_term_ = 0;  ///< 0 while the role is vacant
  Duration seen_since_{};          ///< in this spell of doubt
  Store::Revision complained_of_ = 0;
  bool standing_back_ = false;
  bool yielding_ = false;   ///< until another node has had the role
  bool has_stood_ = false;  ///< and has not heard with what result
  std::optional<Duration> keepers_lost_;

  AwakeClock clock_;
  std::optional<wire::Term> first_term_;
  Duration renewed_{};
  Duration lease_slack_{};  ///< that the latest lease was given
  std::unique_ptr<HeldLease> held_lease_;
  std::vector<Address> complainants_;
  Ticker ticker_;
  Lifetime lifetime_;
};

}  // namespace halo
