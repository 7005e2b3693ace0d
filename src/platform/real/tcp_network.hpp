// The Network over TCP: one connection for each peer and lane, made on demand and used both ways.
#pragma once

#include <memory>

#include "platform/network.hpp"
#include "platform/real/keys.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

class TcpNetwork final : public Network {
 public:
  struct Options {
    Keys keys;
    Address listen;     ///< "host:port" to bind; port 0 takes a free one; empty for a client
    Address advertise;  ///< how peers reach this process; by default, what was bound
    /// If false at both ends, the halo lane goes on in the clear once TLS has authenticated it.
    bool encrypt_bulk = true;
    /// For the peer's kernel to take a call, and for a caller to prove the key once it has a place. The whole
    /// call may take six times as long, since either end may be busy with hundreds of others.
    Duration connect_timeout = std::chrono::seconds(10);
    /// A connection breaks when the peer's kernel has acknowledged nothing for this long.
    Duration link_timeout = std::chrono::seconds(15);
    /// A halo connection is closed, unnoticed, after one to two such times without a message. Neighbours
    /// change as cuts move, so a node would otherwise end up connected to all.
    Duration halo_idle_time = std::chrono::seconds(15);
    /// So many threads share the connections of the bulk lane. With none, the loop serves them.
    size_t bulk_threads = 0;
    /// Likewise for the halo lane, whose listener they also call. If it is 1, that is the compute thread.
    size_t halo_threads = 0;
    /// Is told, on the loop, of each call that such a peer answers. The call then fails.
    std::function<void(const Address& peer, uint32_t release)> called_other_release = {};
  };

  /// Throws BadInput if the keys cannot be read or the address cannot be bound.
  TcpNetwork(RealLoop& loop, Options options);
  ~TcpNetwork() override;

  const Address& address() const override;
  void listen(Lane lane, Listener listener) override;
  void send(const Address& to, Lane lane, Bytes message) override;
  bool try_send_halo(const Address& to, Bytes& message) override;
  size_t queued_bytes(const Address& to, Lane lane) const override;
  size_t arriving_bytes(const Address& from, Lane lane) const override;
  bool is_opening(const Address& peer, Lane lane) const override;
  void disconnect(const Address& peer, Lane lane) override;
  uint64_t sent_bytes(Lane lane) const override;

 private:
  class Links;
  std::unique_ptr<Links> links_;
};

}  // namespace halo
