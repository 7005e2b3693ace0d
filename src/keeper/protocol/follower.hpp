// What every node does, voter or not: learn the present generation, and have committed values persisted.
//
// A node asks one voter at a time, which also tells it of each change, so a cluster of thousands
// costs a voter one small message from each of its followers every few seconds.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "keeper/protocol/context.hpp"

namespace halo::keeping {

class Follower {
 public:
  Follower(Context& context, Keeper::Listener listener);

  /// `informed`: this node hears from the leader itself, and need ask nobody.
  void tick(bool informed);
  void heard(const Address& from, const View& view);
  /// Another node, or the operator, has heard of these voters.
  void refer(const Addresses& voters);
  void broken(const Address& address);

  void persist(CommittedValue committed_value, std::function<void(bool)> done);
  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done);
  void discard_store(uint64_t generation);
  void list_nodes(std::function<void(std::optional<NodeList>)> done);
  /// Has the operator's word written into the register state, unless that is under way. A leader may be heard
  /// although it does not hear this node, or its voters' disks hang.
  void try_commit(const Declare& declare);
  /// Whether that has lately succeeded.
  bool has_committed(const Declare& declare) const;
  /// Asks the leader until it has released this node.
  void seek_release(bool returns, Loop::Task released);
  void heard(const Address& from, const Persisted& reply);

  /// Forgets the generation if it is of another cluster id, and tells the listener.
  void note_bootstrap();

  uint64_t generation() const { return generation_; }
  uint64_t cluster_id() const { return cluster_id_; }
  const auto& voters() const { return hints_.voters(); }
  /// The voters last heard of, then those that other nodes and the cluster's files name.
  std::vector<Address> contacts() const { return hints_and(context_.file.contacts()); }
  /// The contacts that are said to have been voters.
  std::vector<Address> reported_voters() const { return hints_and(context_.file.known.voters); }

 private:
  struct Pending {
    Persist request;
    std::function<void(const Persisted&)> done;
    int attempts = 0;
  };

  std::vector<Address> hints_and(const std::vector<Address>& from_files) const;
  void ask();
  void try_another();
  void note_voters(const View& view);
  void use_store(const View& view);
  void explain(std::string obstacle);
  void report();
  void tell_listener();
  void request(Persist request, std::function<void(const Persisted&)> done);
  void send_committed_value(uint64_t id);

  Context& context_;
  Keeper::Listener listener_;
  Hints hints_;  ///< kept on disk, in case the cluster file's keepers are gone
  Address leader_;
  Address detour_;  ///< the voter that passed on the leader's last answer, if one did
  std::vector<Address> referrals_;
  KnownCluster known_;
  KnownCluster told_;
  uint64_t store_id_ = 0;
  uint64_t cluster_id_ = 0;
  uint64_t generation_ = 0;
  std::unique_ptr<Etcd::Client> client_;

  Address contact_;
  size_t turn_;
  Duration ask_at_{};
  bool unanswered_ = false;
  Duration explained_at_{};
  Duration usable_at_;
  std::string obstacle_;
  std::string reported_;

  std::set<uint64_t> committing_;  ///< the ids of declarations, as in the next
  std::map<uint64_t, Duration> committed_at_;
  std::map<uint64_t, Pending> pending_;
  Lifetime lifetime_;
};

}  // namespace halo::keeping
