// Boost.Asio, and what the network and the etcd client both need of it. Include it from few files.
#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <optional>

#include "platform/loop.hpp"
#include "platform/network.hpp"
#include "platform/real/keys.hpp"

namespace halo {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using TlsStream = asio::ssl::stream<Tcp::socket&>;
using SocketError = boost::system::error_code;

/// For both ends of TLS 1.3, each demanding the cluster's certificate. Throws BadInput.
asio::ssl::context make_tls_context(const Keys& keys);

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};
/// Takes "name:1", "10.0.0.1:1" or "[::1]:1".
std::optional<HostAndPort> split_address(const Address& address);

/// Resolves and connects, unless the socket is closed first. `done` must keep the socket alive.
void connect_socket(Tcp::socket& socket, const Address& to, std::function<void(SocketError)> done);

/// Sends at once, is not inherited by children, and fails once the peer's kernel has been silent for
/// `link_timeout`. A peer that is merely busy still acknowledges.
void tune_socket(Tcp::socket& socket, Duration link_timeout);

void close_on_exec(int descriptor);

/// The usual soft limit of 1,024 files is too few for a coordinator. Returns the new limit.
size_t allow_many_sockets();

}  // namespace halo
