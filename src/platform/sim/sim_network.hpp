// The Network of a simulated process. Like the real one, it has one connection for each peer and lane,
// which carries both directions, and whose two ends learn of its failure at different times.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "platform/loop.hpp"
#include "platform/network.hpp"

namespace halo::sim {

class Process;

class SimNetwork final : public Network {
 public:
  explicit SimNetwork(Process& process);

  const Address& address() const override { return address_; }
  void listen(Lane lane, Listener listener) override;
  void send(const Address& to, Lane lane, Bytes message) override;
  size_t queued_bytes(const Address& to, Lane lane) const override;
  size_t arriving_bytes(const Address& from, Lane lane) const override;
  void disconnect(const Address& peer, Lane lane) override;
  uint64_t sent_bytes(Lane lane) const override { return sent_bytes_[static_cast<size_t>(lane)]; }

  /// A fault: breaks each connection with this probability, losing some of what is on its way.
  void reset_connections(double probability = 1);
  /// The same, but spares what the process sends to itself, which no real network carries.
  void reset_connections_to_others(double probability);
  size_t connections() const { return sockets_.size(); }

  /// For the end of the process. Peers hear of it soon if `closes_connections`, otherwise by a time-out.
  void shut_down(bool closes_connections);

 private:
  struct Socket;
  using SocketPtr = std::shared_ptr<Socket>;

  SocketPtr connect(const Address& to, Lane lane);
  SocketPtr open(const Address& peer, Lane lane);
  void close(const SocketPtr& socket, Duration notice_delay);
  void fail(const SocketPtr& socket);
  void garble(Bytes& message);
  Duration per_byte_in() const;
  Duration latency();
  static void schedule_arrival(const SocketPtr& socket, Duration time);
  void arrive(const SocketPtr& socket);

  Process& process_;
  Address address_;
  /// Shared, so that a listener outlives a call in which it is replaced.
  std::array<std::shared_ptr<const Listener>, lane_count> listeners_;
  std::array<uint64_t, lane_count> sent_bytes_{};
  std::map<std::pair<Lane, Address>, SocketPtr> sockets_;
};

}  // namespace halo::sim
