// One node's part in one epoch: restores its region, steps it as the plans allow, and saves it.
//
// It mends nothing. At the first sign of trouble it stops, and says why in every heartbeat until the
// coordinator ends the epoch.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "cluster/node/link_watch.hpp"
#include "cluster/node/node.hpp"
#include "cluster/node/reporter.hpp"
#include "cluster/wire.hpp"
#include "exchange/stepper.hpp"

namespace halo {

class Participant {
 public:
  /// Passes `begin` on down the tree. `troubled` is never called from inside a call.
  Participant(const Services& services, const NodeOptions& options, std::shared_ptr<Workers> workers,
              const wire::Begin& begin, std::function<void()> troubled);
  ~Participant();

  uint64_t epoch() const { return save_id_.epoch; }
  uint64_t run() const { return save_id_.run; }
  std::optional<Duration> stepped_at() const { return stepped_at_; }

  void follow(const wire::Plan& plan);
  void relay(const wire::Report& report);
  void receive_frame(const Address& from, Bytes frame);
  void probe_answered(const Address& peer) { link_watch_.answered(peer); }
  void broken(const Address& peer, Lane lane);
  void tick();
  /// Fills in what `death` lacks.
  void crashed(Death& death);

  /// Closes the connections that the next epoch should not inherit: those that are clogged or, if this
  /// node has been out of touch, all. The others stay, since every new one costs a handshake.
  void hang_up(bool was_out_of_touch);

  void describe(wire::Heartbeat& heartbeat) const;

 private:
  void join_tree(const wire::Begin& begin);
  void make_stepper(const wire::Begin& begin);
  void load_state(const wire::Begin& begin);
  void adopt(const wire::Plan& plan);
  void stop_tracing();
  void stepped(StepReport report);
  void save(uint64_t step);
  void begin_save();
  void stepper_failed(const Stepper::Failure& failure);
  void give_up(wire::Trouble::Kind kind, const std::string& text, const Address& peer = {});
  void send_to_children(const Bytes& message);
  const Address& address_of(NodeIndex node) const { return (*holders_)[node].address; }

  const Services& services_;
  const NodeOptions& options_;
  std::shared_ptr<Workers> workers_;
  std::function<void()> troubled_;
  std::optional<wire::Trouble> trouble_;
  std::optional<wire::Trouble> mistake_;  ///< ends the stepping, but not the saving of earlier steps

  SaveId save_id_;  ///< of the epoch's first state, then of its latest save
  uint64_t first_step_;
  Redundancy redundancy_;
  HoldersPtr holders_;
  Address coordinator_;
  NodeIndex self_ = 0;
  std::vector<NodeIndex> children_;
  std::vector<Address> tree_peers_;  ///< the parent first
  std::set<Address> halo_peers_;

  ModelPtr model_;
  ModelWork work_;
  std::shared_ptr<const Layout> layout_;  ///< of the first state
  uint64_t plans_ = 0;
  uint64_t saves_ = 0;
  uint64_t through_step_ = 0;
  uint64_t hurry_step_ = 0;
  double save_seconds_ = 0;
  std::optional<uint64_t> reached_step_;
  std::optional<Duration> stepped_at_;
  uint64_t memory_bytes_ = 0;

  /// Node 0 saves the global values too, which come from the coordinator after the capture.
  std::vector<Bytes> captured_;
  bool capture_ended_ = false;
  Bytes globals_;

  LinkWatch link_watch_;
  std::optional<Reporter> reporter_;
  std::optional<Stepper> stepper_;
  Vault::JobPtr restoring_;
  Vault::JobPtr saving_;
  Lifetime lifetime_;
};

}  // namespace halo
