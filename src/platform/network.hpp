// Messages between processes that hold the cluster's keys.
//
// Between two processes, the messages of one lane arrive whole, in order and at most once. Messages
// are lost only when a connection fails or cannot be made, and then the sender hears `broken`, sooner
// or later. The next send makes a new connection, so a receiver can see a gap, but never disorder.
// (If a halo connection fails just as it is closed for being idle, it may be the receiver that hears.)
//
// On the control and keeper lanes, a message that is damaged on its way fails the connection. On the others
// it may arrive, so their protocols have checksums.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.hpp"

namespace halo {

/// "host:port", as a node advertises it. A client does not listen: it is known by a name that the
/// network makes up, and can be answered for as long as its connection lasts.
using Address = std::string;

/// Each lane has its own connection, so that a save never delays a halo, nor a halo a heartbeat.
enum class Lane : uint8_t {
  control,  ///< epochs, reports, clients; always encrypted
  halo,     ///< the frames of a step
  bulk,     ///< checkpoints, models, imports; always encrypted, since nodes run the models
  keeper,   ///< looking after the agreed store; always encrypted
};

constexpr size_t lane_count = 4;

/// A longer message travels in pieces, at the cost of a copy on each side. Senders cut what is often longer.
constexpr size_t max_message_bytes = size_t{64} << 20;

/// More than the largest packet of any Ethernet. A faulty link may carry small packets and drop large ones,
/// so what tests a link is padded with this many bytes.
constexpr size_t padding_bytes = 10'000;

class Network {
 public:
  struct Listener {
    std::function<void(const Address& from, Bytes message)> received;
    std::function<void(const Address& peer)> broken;
  };
  virtual ~Network() = default;

  virtual const Address& address() const = 0;

  /// Replaces the lane's listener. What arrives on a lane that has none is dropped.
  /// All is called on the loop, but for the halo lane's `received`, which a node has other threads call: on
  /// several at once for different peers, and perhaps once more after it has been replaced.
  virtual void listen(Lane lane, Listener listener) = 0;

  /// Never blocks. The protocols bound what they queue. A node may send to itself.
  virtual void send(const Address& to, Lane lane, Bytes message) = 0;

  /// Any thread may call this. If the halo lane has an open connection to the peer, the calling thread sends
  /// the message. Otherwise it returns false, and leaves the message for `send`.
  virtual bool try_send_halo(const Address& /*to*/, Bytes& /*message*/) { return false; }

  /// Bytes given to `send` that the operating system has not yet taken.
  virtual size_t queued_bytes(const Address& to, Lane lane) const = 0;

  /// About how much has come of a message that is not yet whole. It grows while a slow link is working.
  virtual size_t arriving_bytes(const Address& /*from*/, Lane /*lane*/) const { return 0; }

  /// Whether the peer's machine has taken a call, and the two are still shaking hands. That has its own
  /// time-out.
  virtual bool is_opening(const Address& /*peer*/, Lane /*lane*/) const { return false; }

  /// Closes the connection and drops its queue. This side does not hear `broken`.
  virtual void disconnect(const Address& peer, Lane lane) = 0;

  /// Bytes written to the lane's sockets so far, with all framing.
  virtual uint64_t sent_bytes(Lane lane) const = 0;
};

}  // namespace halo
