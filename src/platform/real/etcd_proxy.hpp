// Stands in front of an etcd member, which would hold any number of callers, with or without the key.
//
// The member listens only on two sockets in a private folder. The proxy has its TCP ports, guards them, does
// the TLS, and passes on the bytes of those who have proved the key. It has a thread of its own, so members
// go on talking while the loop is busy.
//
// The member cannot show the pass (pass.hpp). So it calls each of its peers at a socket in the same
// folder, whose name is the peer's address, and the proxy puts the pass before its bytes.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string_view>

#include "platform/loop.hpp"
#include "platform/network.hpp"
#include "platform/real/keys.hpp"

namespace halo {

class EtcdProxy {
 public:
  /// The names of the member's own sockets. etcd wants them in the form of an address.
  static constexpr std::string_view client_socket = "client:0";
  static constexpr std::string_view peer_socket = "peer:0";
  /// A longer address cannot be the name of a socket.
  static constexpr size_t max_peer_bytes = 80;

  struct Options {
    Keys keys;                     ///< the certificate must name the host
    std::filesystem::path folder;  ///< where the member's sockets will appear; calls fail until then
    std::string listen_host;       ///< an IP address
    uint16_t client_port = 0;
    uint16_t peer_port = 0;
    std::set<Address> peers;  ///< the peer ports that the member may call
    /// A connection to the peer port ends when the caller's kernel has acknowledged nothing for this long.
    Duration peer_timeout{};
    /// A call of the member's ends when it has carried nothing for this long, as it would without the proxy.
    Duration longest_silence = std::chrono::seconds(5);
    std::string host = listen_host;  ///< by which callers know the member
  };

  /// Throws if the keys cannot be read or a port cannot be bound.
  explicit EtcdProxy(const Options& options);
  /// Closes the ports, and every connection.
  ~EtcdProxy();

  /// Takes effect soon. A socket that cannot be made is tried again at the next call.
  void set_peers(std::set<Address> peers);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace halo
