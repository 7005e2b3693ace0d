#include "platform/real/https_connection.hpp"

#include <poll.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "platform/real/pass.hpp"

namespace halo {
namespace {

namespace http = boost::beast::http;

constexpr Duration link_timeout = std::chrono::seconds(30);
constexpr uint64_t max_reply_bytes = 256 << 20;
constexpr size_t read_bytes = 16 << 10;

}  // namespace

struct HttpsConnection::State : std::enable_shared_from_this<State> {
  State(asio::io_context& context, asio::ssl::context& keys, Address address)
      : endpoint(std::move(address)), keys(keys), socket(context) {
    buffer.reserve(read_bytes);
  }

  /// Keeps the buffers alive for an operation that is under way when the connection is destroyed.
  auto then(std::function<void(bool succeeded)> next) {
    return [self = shared_from_this(), next = std::move(next)](SocketError error, size_t /*count*/ = 0) {
      if (!self->abandoned) next(!error);
    };
  }

  /// Calls once more if a crowded port turns it away.
  void connect(const std::string& ticket, const std::function<void(bool)>& done) {
    connect_socket(socket, endpoint, then([this, ticket, done](bool connected) {
                     if (!connected) return done(false);
                     tune_socket(socket, link_timeout);
                     show_pass(tls.emplace(socket, keys), ticket);
                     tls->async_handshake(
                         TlsStream::client, then([this, is_first = ticket.empty(), done](bool succeeded) {
                           const std::string given = !succeeded && is_first ? ticket_in(*tls, endpoint) : "";
                           given.empty() ? done(succeeded) : connect(given, done);
                         }));
                   }));
  }

  void write(const Request& wanted, uint64_t body_limit, std::function<void(bool)> next) {
    request = {http::verb::post, wanted.path, 11, wanted.body};
    request.set(http::field::host, endpoint);
    for (const auto& [name, value] : wanted.headers) request.set(name, value);
    request.prepare_payload();
    reply.emplace().body_limit(body_limit);
    http::async_write(*tls, request, then(std::move(next)));
  }

  void stream(const Receiver& receiver) {
    http::async_read_some(*tls, buffer, *reply, then([this, receiver](bool succeeded) {
      if (!succeeded || reply->is_done()) return receiver(std::nullopt);
      std::string part = std::exchange(reply->get().body(), {});
      if (!part.empty()) receiver(std::move(part));
      if (!abandoned) stream(receiver);
    }));
  }

  Address endpoint;
  asio::ssl::context& keys;
  Tcp::socket socket;
  std::optional<TlsStream> tls;
  boost::beast::flat_buffer buffer;
  http::request<http::string_body> request;
  std::optional<http::response_parser<http::string_body>> reply;
  bool abandoned = false;
};

HttpsConnection::HttpsConnection(asio::io_context& context, asio::ssl::context& tls, Address endpoint)
    : state_(std::make_shared<State>(context, tls, std::move(endpoint))) {}

HttpsConnection::~HttpsConnection() {
  state_->abandoned = true;
  SocketError ignored;
  state_->socket.close(ignored);
}

void HttpsConnection::connect(const std::function<void(bool)>& done) { state_->connect({}, done); }

void HttpsConnection::post(const Request& request, Receiver receiver) {
  state_->write(request, max_reply_bytes, [&state = *state_, receiver](bool written) {
    if (!written) return receiver(std::nullopt);
    http::async_read(*state.tls, state.buffer, *state.reply, state.then([&state, receiver](bool read) {
      receiver(read ? std::optional(std::move(state.reply->get().body())) : std::nullopt);
    }));
  });
}

void HttpsConnection::post_and_stream(const Request& request, Receiver receiver) {
  state_->write(request, std::numeric_limits<uint64_t>::max(), [&state = *state_, receiver](bool written) {
    written ? state.stream(receiver) : receiver(std::nullopt);
  });
}

const Address& HttpsConnection::endpoint() const { return state_->endpoint; }

bool HttpsConnection::is_usable() const {
  pollfd query{.fd = state_->socket.native_handle(), .events = POLLIN};
  return state_->reply->keep_alive() && ::poll(&query, 1, 0) == 0;
}

}  // namespace halo
