#include "platform/real/asio.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <charconv>

#include "base/error.hpp"
#include "platform/real/name_lookups.hpp"

namespace halo {

asio::ssl::context make_tls_context(const Keys& keys) {
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  try {
    tls.load_verify_file(keys.authority);
    tls.use_certificate_file(keys.certificate, asio::ssl::context::pem);
    tls.use_private_key_file(keys.private_key, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw BadInput(
        fmt::format("cannot use the cluster's keys {} and {} ({}); copy them to this machine again",
                    keys.certificate.string(), keys.private_key.string(), error.what()));
  }
  tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  // No session is ever resumed, so tickets and chains would only make each handshake dearer.
  SSL_CTX_set_num_tickets(tls.native_handle(), 0);
  SSL_CTX_set_mode(tls.native_handle(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_ciphersuites(tls.native_handle(), "TLS_AES_128_GCM_SHA256");
  // A stranger could otherwise choose an exchange of keys that takes many times as long.
  std::string groups = "X25519:P-256";
  SSL_CTX_ctrl(tls.native_handle(), SSL_CTRL_SET_GROUPS_LIST, 0, groups.data());
  return tls;
}

std::optional<HostAndPort> split_address(const Address& address) {
  const size_t colon = address.rfind(':');
  if (colon == Address::npos || colon == 0) return std::nullopt;
  HostAndPort parts{.host = address.substr(0, colon)};
  if (parts.host.starts_with('[') && parts.host.ends_with(']')) parts.host = address.substr(1, colon - 2);
  const char* end = address.data() + address.size();
  const auto [stop, error] = std::from_chars(address.data() + colon + 1, end, parts.port);
  if (error != std::errc() || stop != end) return std::nullopt;
  return parts;
}

void connect_socket(Tcp::socket& socket, const Address& to, std::function<void(SocketError)> done) {
  const std::optional<HostAndPort> parts = split_address(to);
  if (!parts) return asio::post(socket.get_executor(), [done] { done(asio::error::host_not_found); });
  const auto connect = [&socket, done](const Tcp::endpoint& endpoint) {
    SocketError error;
    socket.close(error);
    if (!socket.open(endpoint.protocol(), error)) close_on_exec(socket.native_handle());
    socket.async_connect(endpoint, done);
  };
  SocketError not_numeric;
  const asio::ip::address ip = asio::ip::make_address(parts->host, not_numeric);
  if (!not_numeric) return connect({ip, parts->port});

  // Held open only so that closing it during the look-up can be noticed.
  SocketError ignored;
  socket.open(Tcp::v4(), ignored);
  const auto found = [&socket, connect, done, port = parts->port](SocketError error, const auto& address) {
    if (!socket.is_open()) error = asio::error::operation_aborted;
    error ? done(error) : connect({address, port});
  };
  asio::use_service<NameLookups>(asio::query(socket.get_executor(), asio::execution::context))
      .look_up(socket.get_executor(), parts->host, found);
}

void tune_socket(Tcp::socket& socket, Duration link_timeout) {
  const auto set = [&](int level, int option, int64_t wide) {
    const int value = static_cast<int>(wide);
    ::setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  const int64_t probe_period_s = std::max<int64_t>(link_timeout / std::chrono::seconds(3), 1);
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, link_timeout / std::chrono::milliseconds(1));
  set(IPPROTO_TCP, TCP_KEEPIDLE, probe_period_s);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  close_on_exec(socket.native_handle());
}

void close_on_exec(int descriptor) { ::fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

size_t allow_many_sockets() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return 1024;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace halo
