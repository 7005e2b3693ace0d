// Carries frames between the halo lane and the stepper of the present epoch, without the loop.
//
// A frame is sent by the thread that made it, and given to the stepper by the thread that read it. The loop
// only makes connections. The router outlives epochs, as connections do.
//
// A peer may begin an epoch before this node has a stepper for it, but then gets no further than its first
// frames. Those are held.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "exchange/frame.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halo {

/// Its functions belong to the loop.
class FrameRouter {
 public:
  /// Is called on any thread, and on several at once for different peers. It must not call the router.
  using Receiver = std::function<void(const Address& from, Bytes frame)>;
  using Sender = std::function<void(StepperId to, Bytes frame)>;

  /// Listens to the halo lane. `broken` is called on the loop.
  FrameRouter(Loop& loop, Network& network, std::function<void(const Address& peer)> broken);
  ~FrameRouter();

  /// The epoch's frames are held from now on, and those of earlier epochs are dropped.
  void begin(uint64_t epoch);
  /// Frames that the run does not wait for, as those for an heir, do not put that peer in use.
  void set_address(StepperId stepper, const Address& address, bool is_awaited = true);
  /// Any thread may use the result, at any time. After `close` it drops its frames.
  Sender sender() const;
  /// Delivers the frames that were held, and then all that come.
  void open(Receiver receiver);
  /// Drops the epoch's frames from now on. The receiver is not running once this returns.
  void close();
  /// Epochs up to this one that have not begun here never will.
  void note_ended(uint64_t epoch);

  /// The peers with which frames of this epoch have been exchanged.
  std::set<Address> peers_in_use() const;
  /// For a peer with which no more will be.
  void stop_using(const Address& peer);
  /// Closes the halo connections, of any epoch, to the peers that are `unwanted`.
  void disconnect_if(const std::function<bool(const Address&)>& unwanted);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace halo
