#include "platform/real/connection.hpp"

#include <fmt/format.h>

namespace halo {
namespace {

constexpr size_t max_gathered_buffers = 64;
constexpr Duration redial_delay = std::chrono::milliseconds(200);

std::string misdeed_of(SocketError error) {
  const bool from_tls = error.category() == asio::error::get_ssl_category();
  return from_tls ? "it does not speak TLS with this cluster's keys (" + error.message() + ")" : "";
}

std::string version_mismatch(uint32_t version) {
  return fmt::format("it speaks version {} of the protocol, not {}; run one release of halo everywhere",
                     version, wire_version);
}

}  // namespace

Connection::Connection(Owner& owner, Tcp::socket socket, asio::ssl::context& tls, Timeouts timeouts)
    : owner_(owner),
      tls_context_(tls),
      timeouts_(timeouts),
      socket_(std::move(socket)),
      deadline_(socket_.get_executor()),
      redial_(socket_.get_executor()) {}

template <class Next>
auto Connection::then(Next next) {
  return [this, self = shared_from_this(), next = std::move(next)](SocketError error, size_t count = 0) {
    if (closed_) return;
    if (error) return fail(misdeed_of(error));
    if constexpr (std::is_invocable_v<Next, size_t>) {
      next(count);
    } else {
      next();
    }
  };
}

void Connection::call(const Address& peer, Lane lane) {
  peer_ = peer;
  lane_ = lane;
  set_deadline();
  dial();
}

void Connection::answer() {
  SocketError ignored;
  const Tcp::endpoint from = socket_.remote_endpoint(ignored);
  peer_ = fmt::format("{}:{}", from.address().to_string(), from.port());
  set_deadline();
  shake_hands(TlsStream::server, &Connection::await_greeting);
}

void Connection::close() {
  closed_ = true;
  SocketError ignored;
  socket_.close(ignored);
  deadline_.cancel();
  redial_.cancel();
}

void Connection::fail(const std::string& misdeed) {
  close();
  owner_.failed(*this, misdeed);
}

void Connection::set_deadline() {
  deadline_.expires_after(timeouts_.connect);
  deadline_.async_wait([this, self = shared_from_this()](SocketError) {
    if (!closed_ && !open_) fail("");
  });
}

void Connection::dial() {
  connect_socket(socket_, peer_, then([this] { shake_hands(TlsStream::client, &Connection::greet); }));
}

void Connection::shake_hands(TlsStream::handshake_type role, void (Connection::*next)()) {
  tune_socket(socket_, timeouts_.link);
  tls_.emplace(socket_, tls_context_).async_handshake(role, then([this, next] { (this->*next)(); }));
}

void Connection::write_greeting(const Greeting& greeting, std::function<void()> next) {
  greeting_ = encode(greeting);
  asio::async_write(*tls_, asio::buffer(greeting_.data(), greeting_bytes), then(std::move(next)));
}

void Connection::read_greeting(void (Connection::*next)(const Greeting&)) {
  greeting_.resize(greeting_bytes);
  asio::async_read(*tls_, asio::buffer(greeting_.data(), greeting_bytes), then([this, next] {
    Greeting greeting;
    try {
      greeting = decode_greeting(greeting_);
    } catch (const Corrupt& error) {
      return fail(error.what());
    }
    (this->*next)(greeting);
  }));
}

void Connection::greet() {
  awaits_answer_ = true;
  write_greeting(owner_.greet(lane_), [this] { read_greeting(&Connection::on_answer); });
}

void Connection::await_greeting() { read_greeting(&Connection::on_greeting); }

void Connection::on_greeting(const Greeting& greeting) {
  Greeting answer = owner_.greet(greeting.lane);
  if (greeting.version != wire_version) {
    return write_greeting(answer, [this, version = greeting.version] { fail(version_mismatch(version)); });
  }
  peer_ = greeting.address;
  lane_ = greeting.lane;
  agreed_ = greeting;
  answer.in_clear &= greeting.in_clear;
  answer.declined = !owner_.admit(*this, greeting);
  if (closed_) return;
  write_greeting(answer, [this, answer] {
    if (answer.declined) return fail("");
    asio::async_read(socket_, asio::buffer(greeting_.data(), 1),
                     then([this, answer] { open(answer.in_clear); }));
  });
}

void Connection::on_answer(const Greeting& answer) {
  awaits_answer_ = false;
  if (answer.version != wire_version) return fail(version_mismatch(answer.version));
  if (answer.declined) {
    redial_.expires_after(redial_delay);
    return redial_.async_wait(then([this] { dial(); }));
  }
  agreed_ = answer;
  asio::async_write(socket_, asio::buffer(greeting_.data(), 1), then([this] { open(agreed_->in_clear); }));
}

void Connection::open(bool in_clear) {
  open_ = true;
  deadline_.cancel();
  if (!in_clear) records_.emplace(tls_->native_handle());
  tls_.reset();
  read();
  write();
}

void Connection::read() {
  const auto [first, second] =
      records_ ? std::array{records_->space(), std::span<std::byte>()} : inbox_.space();
  const std::array buffers{asio::buffer(first.data(), first.size()),
                           asio::buffer(second.data(), second.size())};
  socket_.async_read_some(buffers, then([this](size_t count) {
                            std::vector<Bytes> messages;
                            try {
                              messages = messages_in(count);
                            } catch (const Corrupt& error) {
                              return fail(error.what());
                            }
                            for (Bytes& message : messages) {
                              owner_.received(*this, std::move(message));
                              if (closed_) return;
                            }
                            read();
                          }));
}

std::vector<Bytes> Connection::messages_in(size_t count) {
  if (!records_) return inbox_.filled(count);
  records_->filled(count);
  std::vector<Bytes> messages;
  while (true) {
    const auto [direct, staging] = inbox_.space();
    const size_t opened = records_->open(direct.empty() ? staging : direct);
    if (opened == 0) return messages;
    std::ranges::move(inbox_.filled(opened), std::back_inserter(messages));
  }
}

void Connection::send(Bytes message) {
  outbox_.push(std::move(message));
  write();
}

void Connection::write() {
  if (!open_ || writing_ || queued_bytes() == 0) return;
  writing_ = true;
  std::vector<ByteView> views = outbox_.front(max_gathered_buffers);
  if (records_) {
    if (records_->output().empty()) outbox_.taken(records_->seal(views));
    views = {records_->output()};
  }
  std::vector<asio::const_buffer> buffers;
  for (const ByteView view : views) buffers.emplace_back(view.data(), view.size());
  socket_.async_write_some(buffers, then([this](size_t count) {
                             records_ ? records_->taken(count) : outbox_.taken(count);
                             owner_.wrote(lane_, count);
                             writing_ = false;
                             write();
                           }));
}

}  // namespace halo
