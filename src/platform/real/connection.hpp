// One TCP connection between two processes, for one lane. Its stages:
//
//   1. TLS, in which each end proves that it holds the cluster's key.
//   2. The caller's greeting and the answer, inside TLS. A caller starts again a little later if it is
//      declined, or if the other end hangs up before the answer, as a crowded port may.
//   3. One bare byte from the caller. Until it comes the other end is silent, so that neither end's TLS
//      stream can have read ahead into the messages.
//   4. Messages, both ways: in the clear if both agreed to that, and otherwise encrypted. They may be handled
//      on a thread other than the loop's.
#pragma once

#include "platform/real/message_stream.hpp"

namespace halo {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// Never called once the connection is closed. Only `wrote` may be called off the loop.
  struct Owner {
    virtual Greeting greet(Lane lane) = 0;
    /// A caller has greeted; returns whether this connection is to be used.
    virtual bool admit(Connection& connection, const Greeting& greeting) = 0;
    /// Where the messages of a new connection are to be handled; null for the loop.
    virtual asio::io_context* thread_for(Lane lane) = 0;
    /// What takes the messages on that thread. If it is empty, they go to `received`.
    virtual std::function<void(Bytes)> receiver_off_loop(const Connection& connection) = 0;
    virtual void opened(const Connection& connection, const std::shared_ptr<MessageStream>& stream) = 0;
    virtual void received(Connection& connection, Bytes message) = 0;
    virtual void wrote(Lane lane, size_t bytes) = 0;
    /// `misdeed` is empty unless the peer did something that the operator should hear of.
    virtual void failed(Connection& connection, const std::string& misdeed) = 0;
    /// Comes before `failed`.
    virtual void called_other_release(const Connection& connection, uint32_t release) = 0;
    /// Both ends have closed an idle connection. What was sent meanwhile is in its queue.
    virtual void parted(Connection& connection) = 0;

   protected:
    ~Owner() = default;
  };
  struct Timeouts {
    Duration connect;  ///< for each TCP connection to be made
    Duration opening;  ///< for all that comes before stage 4
    Duration link;
  };

  Connection(Owner& owner, Tcp::socket socket, asio::ssl::context& tls, Timeouts timeouts);

  void call(const Address& peer, Lane lane);
  void answer();
  void close();

  /// Queues the message until stage 4, or for the next connection after this end's goodbye.
  void send(Bytes message);
  /// Null before stage 4.
  MessageStream* stream() const { return stream_.get(); }
  size_t queued_bytes() const { return outbox_.bytes() + (stream_ ? stream_->queued_bytes() : 0); }
  size_t arriving_bytes() const { return stream_ ? stream_->arriving_bytes() : 0; }
  /// Takes over the queue of a call that has not been answered, or of a connection that has parted.
  void inherit_queue(Connection& call) { outbox_ = std::exchange(call.outbox_, {}); }

  /// Until a caller has greeted, its socket's address.
  const Address& peer() const { return peer_; }
  Lane lane() const { return lane_; }
  /// The peer's greeting, once both ends have settled on this connection.
  const std::optional<Greeting>& agreed() const { return agreed_; }
  bool awaits_answer() const { return awaits_answer_; }
  /// From the first TCP connection until stage 4.
  bool is_opening() const { return tls_.has_value(); }

 private:
  using Clock = std::chrono::steady_clock;

  /// A handler that goes on to `next` unless the operation failed or the connection has been closed.
  template <class Next>
  auto then(Next next);
  /// A callback for the stream, which goes on to `task` on the loop unless the connection has been closed.
  template <class... Arguments, class Task>
  std::function<void(Arguments...)> on_loop(Task task);
  void fail(const std::string& misdeed);
  /// Replaces the last one.
  void set_deadline(Clock::time_point time);
  void dial();
  void dial_again(Duration delay);
  void shake_hands(TlsStream::handshake_type role, void (Connection::*next)());
  void write_greeting(const Greeting& greeting, std::function<void()> next);
  void read_greeting(void (Connection::*next)(const Greeting&));
  void greet();
  void await_greeting();
  void on_greeting(const Greeting& greeting);
  void on_answer(const Greeting& answer);
  void open(bool in_clear);

  Owner& owner_;
  asio::ssl::context& tls_context_;
  Timeouts timeouts_;
  const Clock::time_point open_by_ = Clock::now() + timeouts_.opening;
  Tcp::socket socket_;
  std::optional<TlsStream> tls_;           ///< until stage 4
  std::shared_ptr<MessageStream> stream_;  ///< from then on
  asio::io_context* thread_ = nullptr;     ///< the stream's, unless that is the loop's
  asio::steady_timer deadline_;
  asio::steady_timer redial_;
  Address peer_;
  Lane lane_ = Lane::control;
  std::string ticket_;  ///< with which the peer's port has last turned this call away
  Bytes greeting_;
  std::optional<Greeting> agreed_;
  SendQueue outbox_;            ///< until stage 4
  bool is_calling_ = false;     ///< from the connection until the answer
  bool awaits_answer_ = false;  ///< from the greeting until the answer
  bool closed_ = false;
};

}  // namespace halo
