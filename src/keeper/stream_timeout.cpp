#include "keeper/stream_timeout.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace halo::keeping {
namespace {

namespace fs = std::filesystem;

bool is_bound_to(int socket, uint16_t port) {
  sockaddr_in6 address{};  // An IPv4 address has its family and port in the same places.
  socklen_t size = sizeof address;
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) != 0) return false;
  return (address.sin6_family == AF_INET || address.sin6_family == AF_INET6) &&
         ntohs(address.sin6_port) == port;
}

/// Returns whether it was set on any socket. A descriptor that is closed meanwhile is passed over.
bool set_on_open_sockets(pid_t pid, int pidfd, uint16_t port, unsigned timeout_ms) {
  bool any = false;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; !error && entry != end;
       entry.increment(error)) {
    const long number = std::strtol(entry->path().filename().c_str(), nullptr, 10);
    const auto copy = static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, number, 0));
    if (copy < 0) continue;
    any |= is_bound_to(copy, port) &&
           setsockopt(copy, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms) == 0;
    close(copy);
  }
  return any;
}

}  // namespace

bool set_stream_timeout(pid_t etcd, uint16_t peer_port, std::chrono::milliseconds timeout) {
  const auto pidfd = static_cast<int>(syscall(SYS_pidfd_open, etcd, 0));
  if (pidfd < 0) return false;
  const auto timeout_ms = static_cast<unsigned>(timeout.count());
  // The second pass finds the connections that were accepted before the first reached the listening socket.
  set_on_open_sockets(etcd, pidfd, peer_port, timeout_ms);
  const bool is_set = set_on_open_sockets(etcd, pidfd, peer_port, timeout_ms);
  close(pidfd);
  return is_set;
}

}  // namespace halo::keeping
