// Stands in front of an etcd member, which would hold any number of callers, with or without the key.
//
// The member listens only on two sockets in a private folder. The proxy has its TCP ports, guards them, does
// the TLS, and passes on the bytes of those who have proved the key. It has a thread of its own, so members
// go on talking while the loop is busy.
//
// Members call each other themselves, and cannot show the pass (guarded_port.hpp). So each proxy first
// makes its host known at the peer ports of the others, and theirs at its own.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>
#include <vector>

#include "platform/loop.hpp"
#include "platform/network.hpp"
#include "platform/real/keys.hpp"

namespace halo {

class EtcdProxy {
 public:
  /// The names of the member's sockets. etcd wants them in the form of an address.
  static constexpr std::string_view client_socket = "client:0";
  static constexpr std::string_view peer_socket = "peer:0";

  struct Options {
    Keys keys;                     ///< the certificate must name the host
    std::filesystem::path folder;  ///< where the sockets will appear; callers wait until then
    std::string listen_host;       ///< an IP address
    uint16_t client_port = 0;
    uint16_t peer_port = 0;
    std::vector<Address> peers;  ///< the other members' peer ports
    /// A connection to the peer port ends when the caller's kernel has acknowledged nothing for this long.
    Duration peer_timeout{};
  };

  /// Throws if the keys cannot be read or a port cannot be bound.
  explicit EtcdProxy(const Options& options);
  /// Closes the ports, and every connection.
  ~EtcdProxy();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace halo
