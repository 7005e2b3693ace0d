// Requests and replies between stores, and what all of a checkpoint store's jobs have in common.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/wire.hpp"
#include "platform/task_joiner.hpp"

namespace halo {

class Calls {
 public:
  using Answer = std::function<void(checkpoint_wire::Reply reply, Bytes payload)>;
  using Server =
      std::function<void(const Address& from, checkpoint_wire::Request, Bytes payload, Answer answer)>;

  /// `server` gets the requests that are meant for this node, and must answer each once.
  Calls(Loop& loop, Network& network, CheckpointSettings settings, Server server);

  /// Always answers: with SILENT if the connection breaks, or the replica answers nothing for too long.
  /// A replica that is slow but shows progress is waited for several times as long, or, if it is the caller's
  /// `last_resort`, for as long as it says that it is working on this request. A client also waits for as
  /// long as the replica's bytes keep coming, since its own link may be what is slow.
  /// While `no_other_hope` is set it counts as that, and its silence is borne for about as long as it takes
  /// to tell a slow disk from one that hangs.
  void call(const Replica& replica, checkpoint_wire::Request request, Bytes payload, Answer answer,
            bool last_resort = false, std::shared_ptr<const bool> no_other_hope = nullptr);

  /// `broken` hears of each connection that fails.
  void on_broken(std::function<void(const Address& peer)> broken) { broken_ = std::move(broken); }

  /// Tells those who have long been waiting for an answer that this node is slow, not stuck.
  void show_progress();

  /// Whether this client has given up a call to that address, and has heard nothing from it since. A node
  /// keeps no such list: its coordinator tells it who is there.
  bool has_fallen_silent(const Address& address) const { return silent_.contains(address); }

  /// How many calls have been given up.
  uint64_t unanswered() const { return unanswered_; }
  const DamagedMessages& damaged() const { return damage_; }

  /// A number that this store has not used before.
  uint64_t new_serial() { return ++serials_; }

  Loop& loop() const { return loop_; }
  TaskJoiner& background() { return background_; }
  const CheckpointSettings& settings() const { return settings_; }
  Replica self() const { return {.name = settings_.name, .address = network_.address()}; }

 private:
  /// Time is counted in ticks, so that a pause of this process is not held against a peer.
  struct Pending {
    Address address;
    Answer answer;
    bool last_resort = false;
    std::shared_ptr<const bool> no_other_hope;
    /// Any bytes that arrive from the replica may be the answer, which may be long in coming.
    bool counts_arriving_bytes = false;
    int ticks = 0, silent_ticks = 0;
    size_t arriving_bytes = 0;  ///< from that address, at the last tick

    bool insists() const { return no_other_hope && *no_other_hope; }
  };
  struct Serving {
    Address from;
    Duration last_word;
  };

  void receive(const Address& from, Bytes bytes);
  void serve(const Address& from, checkpoint_wire::Message message);
  void send_reply(const Address& to, uint64_t request, checkpoint_wire::Reply reply, Bytes payload);
  void give_up_if(const std::function<bool(Pending&)>& hopeless, const std::string& reason);
  void schedule_tick();
  bool tick(Pending& call) const;

  Loop& loop_;
  Network& network_;
  CheckpointSettings settings_;
  Server server_;
  std::function<void(const Address&)> broken_;
  TaskJoiner background_{std::bind_front(&Loop::background, &loop_)};
  // Both by the request's checksum.
  std::map<uint64_t, Pending> pending_;
  std::map<uint64_t, Serving> serving_;
  std::set<Address> silent_;
  uint64_t serials_ = 0;
  uint64_t unanswered_ = 0;
  DamagedMessages damage_;
  bool ticking_ = false;
  Lifetime lifetime_;
};

/// A job tells its owner things only through `tell`, so the owner may drop it in any callback.
template <class Interface>
class StoreOperationOf : public Interface {
 protected:
  explicit StoreOperationOf(Calls& calls) : calls_(calls) {}

  template <class Callback, class... Arguments>
  void tell(Callback callback, Arguments... arguments) {
    calls_.loop().after(
        {}, lifetime_.guard([callback = std::move(callback), ... arguments = std::move(arguments)]() mutable {
          callback(std::move(arguments)...);
        }));
  }

  Calls& calls_;
  Lifetime lifetime_;
};
using StoreOperation = StoreOperationOf<CheckpointStore::Operation>;

/// Runs `work` on the background thread, then `done` on the loop with its result, or with nothing if it
/// threw Corrupt. `work` must own all that it uses, which is about `bytes`.
template <class Work, class Done>
void in_background(Calls& calls, size_t bytes, Work work, Done done) {
  auto result = std::make_shared<std::optional<decltype(work())>>();
  calls.background().add(
      bytes,
      [result, work = std::move(work)]() mutable {
        try {
          result->emplace(work());
        } catch (const Corrupt&) {
          result->reset();
        }
      },
      [result, done = std::move(done)]() mutable { done(std::move(*result)); });
}

}  // namespace halo
