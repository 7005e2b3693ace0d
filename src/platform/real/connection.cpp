#include "platform/real/connection.hpp"

#include <fmt/format.h>

#include "platform/real/pass.hpp"
#include "platform/real/yielding_executor.hpp"

namespace halo {
namespace {

constexpr Duration redial_delay = std::chrono::milliseconds(200);

std::string misdeed_of(SocketError error) {
  const bool from_tls = error.category() == asio::error::get_ssl_category();
  return from_tls ? "it does not speak TLS with this cluster's keys (" + error.message() + ")" : "";
}

std::string version_mismatch(uint32_t version) {
  return fmt::format("it runs {}, and this is version {}; run one release of halo everywhere",
                     release_with_number(version), halo_version);
}

/// The socket must have no operation under way.
std::optional<Tcp::socket> moved_to(asio::io_context& context, Tcp::socket& socket) {
  SocketError error;
  const Tcp protocol = socket.local_endpoint(error).protocol();
  if (error) return std::nullopt;
  return Tcp::socket(context, protocol, socket.release());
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
    if (error) {
      const std::string misdeed = misdeed_of(error);
      return is_calling_ && misdeed.empty() ? dial_again(redial_delay) : fail(misdeed);
    }
    if constexpr (std::is_invocable_v<Next, size_t>) {
      next(count);
    } else {
      next();
    }
  };
}

template <class... Arguments, class Task>
std::function<void(Arguments...)> Connection::on_loop(Task task) {
  const auto run = [alive = weak_from_this(), task](Arguments... arguments) {
    if (const auto self = alive.lock(); self && !self->closed_) task(std::move(arguments)...);
  };
  if (thread_ == nullptr) return run;
  return [run, loop = deadline_.get_executor()](Arguments... arguments) {
    asio::post(loop, [run, ... arguments = std::move(arguments)]() mutable { run(std::move(arguments)...); });
  };
}

void Connection::call(const Address& peer, Lane lane) {
  peer_ = peer;
  lane_ = lane;
  dial();
}

void Connection::answer() {
  SocketError ignored;
  const Tcp::endpoint from = socket_.remote_endpoint(ignored);
  peer_ = fmt::format("{}:{}", from.address().to_string(), from.port());
  shake_hands(TlsStream::server, &Connection::await_greeting);
}

void Connection::close() {
  closed_ = true;
  SocketError ignored;
  socket_.close(ignored);
  deadline_.cancel();
  redial_.cancel();
  if (stream_) stream_->close();
  stream_.reset();
}

void Connection::fail(const std::string& misdeed) {
  close();
  owner_.failed(*this, misdeed);
}

void Connection::set_deadline(Clock::time_point time) {
  deadline_.expires_at(time);
  deadline_.async_wait([this, self = shared_from_this()](SocketError) {
    if (!closed_ && !stream_ && Clock::now() >= deadline_.expiry()) fail("");
  });
}

void Connection::dial() {
  set_deadline(std::min(open_by_, Clock::now() + timeouts_.connect));
  connect_socket(socket_, peer_, then([this] {
                   is_calling_ = true;
                   shake_hands(TlsStream::client, &Connection::greet);
                 }));
}

void Connection::dial_again(Duration delay) {
  is_calling_ = awaits_answer_ = false;
  redial_.expires_after(delay);
  redial_.async_wait(then([this] { dial(); }));
}

void Connection::shake_hands(TlsStream::handshake_type role, void (Connection::*next)()) {
  set_deadline(open_by_);
  tune_socket(socket_, timeouts_.link);
  TlsStream& tls = tls_.emplace(socket_, tls_context_);
  if (role == TlsStream::client) show_pass(tls, ticket_);
  const auto shaken = [this, go_on = then([this, next] { (this->*next)(); })](SocketError error) {
    const std::string ticket = error && is_calling_ && !closed_ ? ticket_in(*tls_, peer_) : "";
    if (ticket.empty()) return go_on(error);
    dial_again(std::exchange(ticket_, ticket).empty() ? Duration{} : redial_delay);
  };
  auto& loop = static_cast<asio::io_context&>(socket_.get_executor().context());
  tls.async_handshake(role, asio::bind_executor(YieldingExecutor(loop), shaken));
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
  if (greeting.version != release_number()) {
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
  is_calling_ = awaits_answer_ = false;
  if (answer.version != release_number()) {
    owner_.called_other_release(*this, answer.version);
    return fail(version_mismatch(answer.version));
  }
  if (answer.declined) return dial_again(redial_delay);
  agreed_ = answer;
  asio::async_write(socket_, asio::buffer(greeting_.data(), 1), then([this] { open(agreed_->in_clear); }));
}

void Connection::open(bool in_clear) {
  deadline_.cancel();
  auto records = in_clear ? nullptr : std::make_unique<TlsRecords>(tls_->native_handle());
  tls_.reset();
  thread_ = owner_.thread_for(lane_);
  std::optional<Tcp::socket> socket = thread_ != nullptr ? moved_to(*thread_, socket_) : std::move(socket_);
  if (!socket) return fail("");
  MessageStream::Listener listener{
      on_loop<Bytes>([this](Bytes message) { owner_.received(*this, std::move(message)); }),
      [&owner = owner_, lane = lane_](size_t bytes) { owner.wrote(lane, bytes); },
      on_loop<std::string>([this](const std::string& misdeed) { fail(misdeed); }),
      on_loop<>([this] { owner_.parted(*this); })};
  if (auto receiver = owner_.receiver_off_loop(*this)) listener.received = std::move(receiver);
  stream_ = std::make_shared<MessageStream>(std::move(*socket), lane_, std::move(records),
                                            std::exchange(outbox_, {}), std::move(listener));
  stream_->start();
  owner_.opened(*this, stream_);
}

void Connection::send(Bytes message) {
  if (stream_ && (thread_ != nullptr ? stream_->queue(message) : stream_->send(message))) return;
  outbox_.push(std::move(message), lane_);
}

}  // namespace halo
