// Runs the coordinator on a loop of its own, so that its work delays neither this node's steps nor its lease.
//
// The node calls these functions on its own loop, and none of them waits. The two loops share only the
// ModelCache, which has a lock. The coordinator reaches the network, the agreed store, the keepers and the
// checkpoint store by posting to the node's loop.
#pragma once

#include <mutex>

#include "cluster/coordinator/coordinator.hpp"
#include "platform/side_loop.hpp"

namespace halo {

class CoordinatorHost final : Network, Store, Keeper, StoreOrders {
 public:
  CoordinatorHost(const Services& node, Keeper& keeper, std::unique_ptr<SideLoop> loop);
  ~CoordinatorHost() override;

  /// Whether the node has the role.
  bool is_active() const { return is_active_; }
  /// Makes a coordinator and gives it to `prepare`, or else moves the one that there is.
  void lead(const Leadership& leadership, size_t expected_nodes, std::function<void(Coordinator&)> prepare);
  /// The store is about to be destroyed.
  void leave_store();
  void end();

  /// Does nothing unless it is active.
  void with_coordinator(std::function<void(Coordinator&)> task);
  /// Call it when the node's `known` or `store_fault` has changed.
  void share_news();
  struct Standing {
    bool is_deposed = false, resigns = false, blames_itself = false;
  };
  /// Call it at every tick. The answer comes later, unless the leadership changes first. A coordinator that
  /// has long given none is to resign.
  void ask(std::vector<Address> complainants, std::function<void(Standing)> answer);

 private:
  class Order;

  // All of these are for the coordinator's loop.
  const Address& address() const override { return address_; }
  void send(const Address& to, Lane lane, Bytes message) override;
  size_t queued_bytes(const Address& to, Lane lane) const override;
  void list(const std::string& prefix, Reply<Store::Listing> reply) override;
  void commit(Transaction transaction, Reply<Outcome> reply) override;
  void persist(CommittedValue committed_value, std::function<void(bool)> done) override;
  void read_revision(uint64_t generation, Reply<Revision> done) override;
  void discard_store(uint64_t generation) override;
  void list_nodes(const std::function<void(std::optional<NodeList>)>& done) override;
  CheckpointStore::JobPtr place(Start start) override;
  SideLoop& side_loop() override { return loop_; }

  // A coordinator has no use for the rest.
  void listen(Lane, Network::Listener) override { std::abort(); }
  void disconnect(const Address&, Lane) override { std::abort(); }
  uint64_t sent_bytes(Lane) const override { std::abort(); }
  void grant(Duration, Reply<LeaseId>) override { std::abort(); }
  void renew(LeaseId, Reply<bool>) override { std::abort(); }
  void revoke(LeaseId, Reply<bool>) override { std::abort(); }
  std::unique_ptr<Watch> watch(const std::string&, std::function<void()>) override { std::abort(); }
  void start(Keeper::Listener) override { std::abort(); }

  void with_store(std::function<void(Store&)> task);

  // Of the node's loop.
  const Services& node_;
  Keeper& keeper_;
  Store* store_ = nullptr;
  uint64_t leadership_ = 0;  ///< rises when the store or the role changes
  bool is_active_ = false;
  int unanswered_ticks_ = 0;
  std::map<uint64_t, CheckpointStore::JobPtr> orders_;

  // Of both.
  const Address address_;
  mutable std::mutex mutex_;
  std::unordered_map<Address, size_t> queued_bytes_;  ///< after the last send, unless 0
  std::unique_ptr<SideLoop> owned_loop_;
  SideLoop& loop_;
  bool has_loop_ = true;

  // Of the coordinator's loop.
  uint64_t own_leadership_ = 0, placed_orders_ = 0;
  std::string store_fault_;
  Services services_;
  std::unique_ptr<Coordinator> coordinator_;
};

}  // namespace halo
