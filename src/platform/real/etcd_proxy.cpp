#include "platform/real/etcd_proxy.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <functional>
#include <map>
#include <thread>

#include "base/descriptor.hpp"
#include "platform/real/guarded_port.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Local = asio::local::stream_protocol;

constexpr Duration client_timeout = 30s;
constexpr Duration proxy_wait_after_error = 100ms;

/// Sockets are named through descriptors, since their own paths may be too long, or may go.
Descriptor pin(const std::filesystem::path& path) {
  return Descriptor(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
}
std::string path_of(const Descriptor& pinned) { return fmt::format("/proc/self/fd/{}", pinned.number()); }

/// A TCP connection, joined to one with the member. Either one's end is the other's.
struct Relay : std::enable_shared_from_this<Relay> {
  using Buffer = std::array<char, 8 << 10>;

  Relay(Tcp::socket outer, Local::socket inner) : outside(std::move(outer)), member(std::move(inner)) {}

  void join(TlsStream& stream) {
    pump(stream, member, inward);
    pump(member, stream, outward);
  }

  void pump(auto& from, auto& to, Buffer& buffer) {
    from.async_read_some(
        asio::buffer(buffer), [&, self = shared_from_this()](SocketError error, size_t count) {
          if (error) return self->close();
          asio::async_write(to, asio::buffer(buffer, count), [&, self](SocketError failure, size_t) {
            self->carried_at = Clock::now();
            failure ? self->close() : self->pump(from, to, buffer);
          });
        });
  }

  void close_if_silent(Duration time) {
    watch.expires_at(carried_at + time);
    watch.async_wait([self = shared_from_this(), time](SocketError) {
      const bool lives = self->member.is_open() && Clock::now() < self->carried_at + time;
      lives ? self->close_if_silent(time) : self->close();
    });
  }

  void close() {
    SocketError ignored;
    outside.close(ignored);
    member.close(ignored);
    watch.cancel();
  }

  Tcp::socket outside;
  std::optional<TlsStream> tls;
  Local::socket member;
  asio::steady_timer watch{outside.get_executor()};
  Clock::time_point carried_at = Clock::now();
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
class Entrance {
 public:
  Entrance(Tcp::acceptor acceptor, Address address, asio::ssl::context& tls, std::filesystem::path socket,
           Duration link_timeout)
      : port_(std::move(acceptor), std::move(address), tls, 10s, std::bind_front(&Entrance::answer, this)),
        tls_(tls),
        path_(std::move(socket)),
        link_timeout_(link_timeout) {}

 private:
  Loop::Task answer(Tcp::socket socket, GuardedPort::Place place) {
    if (!socket_.is_open()) socket_ = pin(path_);
    tune_socket(socket, link_timeout_);
    Local::socket member(socket.get_executor());
    const auto relay = std::make_shared<Relay>(std::move(socket), std::move(member));
    TlsStream& tls = relay->tls.emplace(relay->outside, tls_);
    tls.async_handshake(TlsStream::server, [this, relay, &tls, place](SocketError error) {
      if (error) return port_.release(place);
      port_.admit(place);
      if (!socket_.is_open()) return;
      if (!relay->member.open(Local(), error)) close_on_exec(relay->member.native_handle());
      relay->member.async_connect(path_of(socket_), [relay, &tls](SocketError refusal) {
        if (!refusal) relay->join(tls);
      });
    });
    return [relay] { relay->close(); };
  }

  GuardedPort port_;
  asio::ssl::context& tls_;
  const std::filesystem::path path_;
  Descriptor socket_;
  const Duration link_timeout_;
};

/// The socket at which the member calls one peer.
class Exit {
 public:
  /// Throws boost::system::system_error.
  Exit(asio::io_context& context, std::string path, Address peer, asio::ssl::context& tls, Duration silence)
      : path_(std::move(path)),
        acceptor_(context, path_),
        pause_(context),
        peer_(std::move(peer)),
        tls_(tls),
        longest_silence_(silence) {
    close_on_exec(acceptor_.native_handle());
    accept();
  }
  ~Exit() { ::unlink(path_.c_str()); }

 private:
  void accept() {
    acceptor_.async_accept(lifetime_.guard([this](SocketError error, Local::socket member) {
      if (!error) call(std::move(member));
      pause_.expires_after(error ? proxy_wait_after_error : Duration{});
      pause_.async_wait(lifetime_.guard([this](SocketError) { accept(); }));
    }));
  }

  void call(Local::socket member) {
    close_on_exec(member.native_handle());
    const auto relay = std::make_shared<Relay>(Tcp::socket(acceptor_.get_executor()), std::move(member));
    relay->close_if_silent(longest_silence_);
    connect_socket(
        relay->outside, peer_, [relay, &tls = tls_, ticket = ticket_, peer = peer_](SocketError refusal) {
          if (refusal) return relay->close();
          tune_socket(relay->outside, client_timeout);
          const std::string pass = pass_for(tls, *ticket);
          std::ranges::copy(pass, relay->outward.begin());
          asio::async_write(relay->outside, asio::buffer(relay->outward, pass.size()),
                            [relay, ticket, peer](SocketError error, size_t) {
                              if (error) return relay->close();
                              relay->pump(relay->member, relay->outside, relay->outward);
                              relay->outside.async_wait(
                                  Tcp::socket::wait_read,
                                  [relay, ticket, peer](SocketError) { hear_answer(*relay, peer, *ticket); });
                            });
        });
  }

  /// If a crowded port turns the call away, the member soon makes another, and that has the ticket.
  static void hear_answer(Relay& relay, const Address& peer, std::string& ticket) {
    std::array<char, 64> first{};
    const ssize_t count =
        ::recv(relay.outside.native_handle(), first.data(), first.size(), MSG_PEEK | MSG_DONTWAIT);
    const std::string given = count > 0 ? ticket_in({first.data(), static_cast<size_t>(count)}, peer) : "";
    if (given.empty()) return relay.pump(relay.outside, relay.member, relay.inward);
    ticket = given;
    relay.close();
  }

  const std::string path_;
  Local::acceptor acceptor_;
  asio::steady_timer pause_;
  const Address peer_;
  asio::ssl::context& tls_;
  const Duration longest_silence_;
  const std::shared_ptr<std::string> ticket_ = std::make_shared<std::string>();  ///< calls may outlive this
  Lifetime lifetime_;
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

/// No handler runs once the thread has been stopped, so handlers may refer to anything that lasts until then.
class EtcdProxy::State {
 public:
  explicit State(const Options& options)
      : tls_(tls_for_members(options.keys)),
        folder_(pin(options.folder)),
        longest_silence_(options.longest_silence),
        clients_(listen_at(context_, options.listen_host, options.client_port),
                 fmt::format("{}:{}", options.host, options.client_port), tls_,
                 options.folder / client_socket, client_timeout),
        peers_(listen_at(context_, options.listen_host, options.peer_port),
               fmt::format("{}:{}", options.host, options.peer_port), tls_, options.folder / peer_socket,
               options.peer_timeout) {
    keep_exits(options.peers);
    thread_ = std::thread([this] { context_.run(); });
    pthread_setname_np(thread_.native_handle(), "halo-etcd-proxy");
  }
  ~State() {
    context_.stop();
    thread_.join();
  }

  void set_peers(std::set<Address> peers) {
    asio::post(context_, [this, peers = std::move(peers)] { keep_exits(peers); });
  }

 private:
  void keep_exits(const std::set<Address>& peers) {
    std::erase_if(exits_, [&](const auto& exit) { return !peers.contains(exit.first); });
    for (const Address& peer : peers) {
      try {
        exits_.try_emplace(peer, context_, path_of(folder_) + '/' + peer, peer, tls_, longest_silence_);
      } catch (const boost::system::system_error& error) {
        spdlog::debug("cannot make a socket for etcd's calls to {}: {}", peer, error.what());
      }
    }
  }

  asio::ssl::context tls_;
  const Descriptor folder_;
  const Duration longest_silence_;
  asio::io_context context_{1};
  Entrance clients_;
  Entrance peers_;
  std::map<Address, Exit> exits_;
  std::thread thread_;
};

EtcdProxy::EtcdProxy(const Options& options) : state_(std::make_unique<State>(options)) {}
EtcdProxy::~EtcdProxy() = default;

void EtcdProxy::set_peers(std::set<Address> peers) { state_->set_peers(std::move(peers)); }

}  // namespace halo
