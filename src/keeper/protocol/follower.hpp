// What every node does, witness or not: learn the present generation, and have anchors secured.
//
// A node asks one witness at a time, which also tells it of each change, so a cluster of thousands
// costs a witness one small message from each of its followers every few seconds.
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

  /// `informed`: this node hears from the steward itself, and need ask nobody.
  void tick(bool informed);
  void heard(const Address& from, const View& view);
  /// Another node, or the operator, has heard of these witnesses.
  void refer(const Addresses& witnesses);
  void broken(const Address& address);

  void secure(Anchor anchor, std::function<void(bool)> done);
  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done);
  void discard_store(uint64_t generation);
  void list_nodes(std::function<void(std::optional<NodeList>)> done);
  /// Has the operator's word written into the record, unless that is under way. A steward may be heard
  /// although it does not hear this node, or its witnesses' disks hang.
  void try_commit(const Declare& declare);
  /// Whether that has lately succeeded.
  bool has_committed(const Declare& declare) const;
  /// Asks the steward until it has released this node.
  void seek_release(Loop::Task released);
  void heard(const Address& from, const Secured& reply);

  /// Forgets the generation if it is of another lineage, and tells the listener.
  void note_founding();

  uint64_t generation() const { return generation_; }
  uint64_t lineage() const { return lineage_; }
  const auto& witnesses() const { return hints_.witnesses(); }
  /// The witnesses last heard of, then those that other nodes and the cluster's files name.
  std::vector<Address> contacts() const { return hints_and(context_.file.contacts()); }
  /// The contacts that are said to have been witnesses.
  std::vector<Address> reported_witnesses() const { return hints_and(context_.file.known.witnesses); }

 private:
  struct Pending {
    Secure request;
    std::function<void(const Secured&)> done;
    int attempts = 0;
  };

  std::vector<Address> hints_and(const std::vector<Address>& from_files) const;
  void ask();
  void try_another();
  void note_witnesses(const View& view);
  void use_store(const View& view);
  void explain(std::string obstacle);
  void report();
  void tell_listener();
  void request(Secure request, std::function<void(const Secured&)> done);
  void send_anchor(uint64_t id);

  Context& context_;
  Keeper::Listener listener_;
  Hints hints_;  ///< kept on disk, in case the cluster file's keepers are gone
  Address steward_;
  Address detour_;  ///< the witness that passed on the steward's last answer, if one did
  std::vector<Address> referrals_;
  KnownCluster known_;
  KnownCluster told_;
  uint64_t store_id_ = 0;
  uint64_t lineage_ = 0;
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
