#include "web/bounded_server.hpp"

#include <poll.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <string_view>

namespace halo::web {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t most_head_bytes = 16 << 10;
/// Of what follows the head, so much is read and dropped. Closing on unread bytes would destroy the answer.
constexpr size_t most_dropped_bytes = 64 << 10;
constexpr std::chrono::seconds time_for_head{10}, time_for_answer{120}, time_to_close{1};
constexpr int method_not_allowed = 405;

bool becomes_ready(socket_t socket, int16_t event, Clock::time_point deadline) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count();
  pollfd wait{.fd = socket, .events = event};
  return left > 0 && TEMP_FAILURE_RETRY(poll(&wait, 1, static_cast<int>(left))) > 0;
}

/// Appends what has arrived. False at the end of the stream, or at the deadline.
bool receive(socket_t socket, std::string& into, Clock::time_point deadline) {
  if (!becomes_ready(socket, POLLIN, deadline)) return false;
  std::array<char, 4096> buffer;
  const ssize_t count = recv(socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (count <= 0) return false;
  into.append(buffer.data(), count);
  return true;
}

/// The request's line and headers. Nothing if they are too long or too late.
std::optional<std::string> read_head(socket_t socket) {
  constexpr std::string_view blank_line = "\r\n\r\n";
  const auto deadline = Clock::now() + time_for_head;
  std::string text;
  while (text.size() < most_head_bytes && receive(socket, text, deadline)) {
    if (const size_t end = text.find(blank_line); end != std::string::npos)
      return text.substr(0, end + blank_line.size());
  }
  return std::nullopt;
}

/// Reads from a head in memory, and writes to the socket.
class HeadStream final : public httplib::Stream {
 public:
  HeadStream(socket_t socket, std::string_view head) : socket_(socket), unread_(head) {}

  bool is_readable() const override { return !unread_.empty(); }
  bool is_writable() const override { return becomes_ready(socket_, POLLOUT, deadline_); }

  ssize_t read(char* into, size_t size) override {
    const size_t count = unread_.copy(into, size);
    unread_.remove_prefix(count);
    return static_cast<ssize_t>(count);
  }

  ssize_t write(const char* from, size_t size) override {
    for (size_t done = 0; done < size;) {
      const ssize_t sent =
          is_writable() ? send(socket_, from + done, size - done, MSG_DONTWAIT | MSG_NOSIGNAL) : -1;
      if (sent < 0) return -1;
      done += sent;
    }
    return static_cast<ssize_t>(size);
  }

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  socket_t socket_;
  std::string_view unread_;
  Clock::time_point deadline_ = Clock::now() + time_for_answer;
};

}  // namespace

BoundedServer::BoundedServer() {
  set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "GET" || request.method == "HEAD") return HandlerResponse::Unhandled;
    response.status = method_not_allowed;
    response.set_header("Allow", "GET, HEAD");
    return HandlerResponse::Handled;
  });
}

bool BoundedServer::process_and_close_socket(socket_t socket) {
  bool answered = false;
  if (const std::optional<std::string> head = read_head(socket)) {
    HeadStream stream(socket, *head);
    bool closed = false;
    answered = process_request(stream, /*close_connection=*/true, closed, nullptr);
  }
  shutdown(socket, SHUT_WR);
  const auto deadline = Clock::now() + time_to_close;
  for (std::string dropped; dropped.size() < most_dropped_bytes && receive(socket, dropped, deadline);) {
  }
  close(socket);
  return answered;
}

}  // namespace halo::web
