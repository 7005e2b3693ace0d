#include "platform/real/etcd_proxy.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <functional>
#include <list>
#include <thread>

#include "base/descriptor.hpp"
#include "platform/real/guarded_port.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using Local = asio::local::stream_protocol;

constexpr Duration client_timeout = 30s;
constexpr Duration wait_for_sockets = 5ms;
constexpr Duration time_for_introduction = 1s;
constexpr int most_introductions = 60;

/// One caller, and its connection to the member. Either one's end is the other's.
struct Relay : std::enable_shared_from_this<Relay> {
  using Buffer = std::array<char, 8 << 10>;

  Relay(Tcp::socket socket, asio::ssl::context& keys)
      : caller(std::move(socket)), tls(caller, keys), member(caller.get_executor()) {}

  void join(const Local::endpoint& endpoint) {
    SocketError error;
    if (!member.open(Local(), error)) close_on_exec(member.native_handle());
    member.async_connect(endpoint, [this, self = shared_from_this()](SocketError refusal) {
      if (refusal) return close();
      pump(tls, member, inward);
      pump(member, tls, outward);
    });
  }

  template <class From, class To>
  void pump(From& from, To& to, Buffer& buffer) {
    from.async_read_some(
        asio::buffer(buffer), [&, self = shared_from_this()](SocketError error, size_t count) {
          if (error) return self->close();
          asio::async_write(to, asio::buffer(buffer, count), [&, self](SocketError failure, size_t) {
            failure ? self->close() : self->pump(from, to, buffer);
          });
        });
  }

  void close() {
    SocketError ignored;
    caller.close(ignored);
    member.close(ignored);
  }

  Tcp::socket caller;
  TlsStream tls;
  Local::socket member;
  Buffer inward{};
  Buffer outward{};
};

Tcp::acceptor listen_at(asio::io_context& context, const std::string& host, uint16_t port) {
  try {
    Tcp::acceptor acceptor(context, {asio::ip::make_address(host), port});
    close_on_exec(acceptor.native_handle());
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on port {}: {}", port, error.code().message()));
  }
}

/// One TCP port, and the member's socket behind it.
class Side {
 public:
  Side(Tcp::acceptor acceptor, asio::ssl::context& tls, GuardedPort::Options options,
       std::filesystem::path socket, Duration link_timeout)
      : port(std::move(acceptor), tls, options, std::bind_front(&Side::answer, this)),
        tls_(tls),
        path_(std::move(socket)),
        link_timeout_(link_timeout) {}

  /// The socket is held open, since a path to it may be too long for an address, or may go.
  bool find_socket() {
    if (!socket_.is_open()) socket_ = Descriptor(::open(path_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    return socket_.is_open();
  }

  GuardedPort port;

 private:
  Loop::Task answer(Tcp::socket socket, GuardedPort::Place place) {
    tune_socket(socket, link_timeout_);
    const auto relay = std::make_shared<Relay>(std::move(socket), tls_);
    relay->tls.async_handshake(TlsStream::server, [this, relay, place](SocketError error) {
      if (error) return port.release(place);
      port.admit(place);
      relay->join(fmt::format("/proc/self/fd/{}", socket_.number()));
    });
    return [relay] { relay->close(); };
  }

  asio::ssl::context& tls_;
  const std::filesystem::path path_;
  Descriptor socket_;
  const Duration link_timeout_;
};

/// Calls another member's peer port, with the pass, until both ends have proved the key once.
class Introduction {
 public:
  Introduction(asio::io_context& context, asio::ssl::context& tls, Address peer, GuardedPort& own_port)
      : tls_(tls), peer_(std::move(peer)), own_port_(own_port), again_(context) {
    call();
  }

 private:
  struct Call {
    Call(const Tcp::socket::executor_type& executor, asio::ssl::context& keys)
        : socket(executor), tls(socket, keys) {}
    Tcp::socket socket;
    TlsStream tls;
  };

  void call() {
    const auto call = std::make_shared<Call>(again_.get_executor(), tls_);
    connect_socket(call->socket, peer_, [this, call](SocketError refusal) {
      if (refusal) return;
      show_pass(call->tls);
      call->tls.async_handshake(TlsStream::client, [this, call](SocketError error) {
        const Tcp::endpoint peer = error ? Tcp::endpoint() : call->socket.remote_endpoint(error);
        if (error) return;
        own_port_.know(peer.address());
        calls_left_ = 0;
      });
    });
    again_.expires_after(time_for_introduction);
    again_.async_wait([this, call](SocketError ignored) {
      call->socket.close(ignored);
      if (--calls_left_ > 0) this->call();
    });
  }

  asio::ssl::context& tls_;
  const Address peer_;
  GuardedPort& own_port_;
  asio::steady_timer again_;
  int calls_left_ = most_introductions;
};

asio::ssl::context tls_for_members(const Keys& keys) {
  asio::ssl::context tls = make_tls_context(keys);
  SSL_CTX* settings = tls.native_handle();
  // etcd 3.4 calls with TLS 1.2.
  SSL_CTX_set_min_proto_version(settings, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(settings, "ECDHE-ECDSA-AES128-GCM-SHA256");
  SSL_CTX_set_options(settings, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(settings, SSL_SESS_CACHE_OFF);
  return tls;
}

}  // namespace

/// No handler runs once the thread has been stopped, so handlers may refer to anything here.
class EtcdProxy::State {
 public:
  explicit State(const Options& options)
      : tls_(tls_for_members(options.keys)),
        clients_(listen_at(context_, options.listen_host, options.client_port), tls_, {},
                 options.folder / client_socket, client_timeout),
        peers_(listen_at(context_, options.listen_host, options.peer_port), tls_, {.knows_hosts = true},
               options.folder / peer_socket, options.peer_timeout) {
    for (const Address& peer : options.peers) introductions_.emplace_back(context_, tls_, peer, peers_.port);
    asio::post(context_, [this] { open_when_member_listens(); });
    thread_ = std::thread([this] { context_.run(); });
    pthread_setname_np(thread_.native_handle(), "halo-etcd-proxy");
  }
  ~State() {
    context_.stop();
    thread_.join();
  }

 private:
  void open_when_member_listens() {
    if (!clients_.find_socket() || !peers_.find_socket()) {
      pause_.expires_after(wait_for_sockets);
      return pause_.async_wait([this](SocketError) { open_when_member_listens(); });
    }
    clients_.port.open();
    peers_.port.open();
  }

  asio::ssl::context tls_;
  asio::io_context context_{1};
  asio::steady_timer pause_{context_};
  Side clients_;
  Side peers_;
  std::list<Introduction> introductions_;
  std::thread thread_;
};

EtcdProxy::EtcdProxy(const Options& options) : state_(std::make_unique<State>(options)) {}
EtcdProxy::~EtcdProxy() = default;

}  // namespace halo
