// There is at most one connection for each peer and lane, and a message is written only to one that both
// ends have settled on. Taking a new one closes the old one first, which is why order is never lost.
// When two processes call each other at once, the call of the lower address is kept.
#include "platform/real/tcp_network.hpp"

#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "platform/real/connection.hpp"
#include "platform/real/guarded_port.hpp"
#include "platform/real/socket_threads.hpp"

namespace halo {
namespace {

using ConnectionPtr = std::shared_ptr<Connection>;

constexpr uint64_t refusals_always_logged = 32;

uint64_t draw_process_id() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

/// What other threads than the loop's need of the halo lane.
struct SharedHaloLane {
  std::mutex mutex;
  decltype(Network::Listener::received) received;
  std::map<Address, std::weak_ptr<MessageStream>> streams;  ///< of the connections that are open
};

}  // namespace

class TcpNetwork::Links final : Connection::Owner {
 public:
  Links(RealLoop& loop, Options options)
      : loop_(loop),
        options_(std::move(options)),
        tls_(make_tls_context(options_.keys)),
        bulk_threads_(options_.bulk_threads),
        halo_threads_(options_.halo_threads),
        compute_sockets_(options_.halo_threads == 1 ? &loop.compute_context() : nullptr) {
    allow_many_sockets();
    address = options_.advertise;
    if (!options_.listen.empty()) bind();
    if (address.empty()) address = fmt::format("client-{:016x}", process_);
    if (address.size() > max_address_bytes) throw BadInput("the address " + address + " is too long");
    part_from_idle_peers();
  }

  ~Links() {
    for (const auto& [key, connection] : links_) connection->close();
    for (const auto& [connection, place] : strangers_) connection->close();
  }

  void send(const Address& to, Lane lane, Bytes message) {
    if (to == address) {
      return loop_.post(lifetime_.guard([this, lane, message = std::move(message)]() mutable {
        deliver(address, lane, std::move(message));
      }));
    }
    link_to(to, lane).send(std::move(message));
  }

  Connection* find(const Address& peer, Lane lane) const {
    const auto found = links_.find({lane, peer});
    return found == links_.end() ? nullptr : found->second.get();
  }

  void disconnect(const Address& peer, Lane lane) {
    if (const auto link = links_.extract({lane, peer})) close(*link.mapped());
  }

  void listen(Lane lane, Listener listener) {
    const std::scoped_lock lock(halo_->mutex);
    if (lane == Lane::halo) halo_->received = listener.received;
    listeners_[static_cast<size_t>(lane)] = std::move(listener);
  }

  bool try_send_halo(const Address& to, Bytes& message) {
    std::unique_lock lock(halo_->mutex);
    const auto found = halo_->streams.find(to);
    const auto stream = found != halo_->streams.end() ? found->second.lock() : nullptr;
    lock.unlock();
    return stream != nullptr && stream->send(message);
  }

  Address address;
  std::array<std::atomic<uint64_t>, lane_count> sent_bytes{};

 private:
  Connection& link_to(const Address& peer, Lane lane) {
    ConnectionPtr& connection = links_[{lane, peer}];
    if (!connection) {
      connection = make_connection(Tcp::socket(loop_.context()));
      connection->call(peer, lane);
    }
    return *connection;
  }

  void part_from_idle_peers() {
    for (const auto& [key, link] : links_) {
      if (link->lane() == Lane::halo && address < link->peer() && link->stream() != nullptr)
        link->stream()->part_if_idle();
    }
    loop_.after(options_.halo_idle_time, lifetime_.guard([this] { part_from_idle_peers(); }));
  }

  void parted(Connection& connection) override {
    disconnect(connection.peer(), connection.lane());
    if (connection.queued_bytes() != 0)
      link_to(connection.peer(), connection.lane()).inherit_queue(connection);
  }

  void close(Connection& link) {
    link.close();
    const std::scoped_lock lock(halo_->mutex);
    if (link.lane() == Lane::halo) halo_->streams.erase(link.peer());
  }

  void bind() {
    const std::optional<HostAndPort> parts = split_address(options_.listen);
    if (!parts) throw BadInput("cannot listen on '" + options_.listen + "': write it as HOST:PORT");
    Tcp::acceptor acceptor(loop_.context());
    try {
      SocketError not_numeric;
      Tcp::endpoint endpoint(asio::ip::make_address(parts->host, not_numeric), parts->port);
      if (not_numeric) {
        endpoint =
            *Tcp::resolver(loop_.context()).resolve(Tcp::v4(), parts->host, std::to_string(parts->port));
      }
      acceptor = Tcp::acceptor(loop_.context(), endpoint);
    } catch (const boost::system::system_error& error) {
      throw BadInput(fmt::format("cannot listen on {}: {}; choose another address or port", options_.listen,
                                 error.code().message()));
    }
    close_on_exec(acceptor.native_handle());
    const uint16_t port = acceptor.local_endpoint().port();
    if (address.empty())
      address = options_.listen.substr(0, options_.listen.rfind(':') + 1) + std::to_string(port);
    port_.emplace(std::move(acceptor), address, tls_, options_.connect_timeout,
                  std::bind_front(&Links::answer, this));
  }

  Loop::Task answer(Tcp::socket socket, GuardedPort::Place place) {
    const ConnectionPtr connection = make_connection(std::move(socket));
    strangers_.emplace(connection, place);
    connection->answer();
    return [this, connection] {
      connection->close();
      strangers_.erase(connection);
    };
  }

  ConnectionPtr make_connection(Tcp::socket socket) {
    return std::make_shared<Connection>(
        static_cast<Owner&>(*this), std::move(socket), tls_,
        Connection::Timeouts{options_.connect_timeout, 6 * options_.connect_timeout, options_.link_timeout});
  }

  Greeting greet(Lane lane) override {
    const bool in_clear = !options_.encrypt_bulk && lane == Lane::halo;
    return {
        .lane = lane, .in_clear = in_clear, .process = process_, .serial = ++greetings_, .address = address};
  }

  /// Whether a peer's call should be declined in favour of the connection that there is.
  bool outranks(const Connection& present, const Greeting& call) const {
    const std::optional<Greeting>& agreed = present.agreed();
    if (agreed) return agreed->process == call.process && agreed->serial > call.serial;
    return present.awaits_answer() && address < call.address;
  }

  bool admit(Connection& connection, const Greeting& greeting) override {
    if (port_) port_->admit(strangers_.at(connection.shared_from_this()));
    ConnectionPtr& link = links_[{greeting.lane, greeting.address}];
    if (link && outranks(*link, greeting)) return false;
    const ConnectionPtr old = std::exchange(link, connection.shared_from_this());
    strangers_.erase(link);
    if (!old) return true;
    const bool has_parted = old->stream() != nullptr && old->stream()->has_heard_goodbye();
    close(*old);
    if (old->agreed() && !has_parted) {
      report_broken(*old);
    } else {
      connection.inherit_queue(*old);
    }
    return true;
  }

  asio::io_context* thread_for(Lane lane) override {
    if (lane == Lane::halo) return compute_sockets_ != nullptr ? compute_sockets_ : halo_threads_.next();
    return lane == Lane::bulk ? bulk_threads_.next() : nullptr;
  }

  std::function<void(Bytes)> receiver_off_loop(const Connection& connection) override {
    if (connection.lane() != Lane::halo) return {};
    return [halo = halo_, from = connection.peer()](Bytes message) {
      std::unique_lock lock(halo->mutex);
      const auto received = halo->received;
      lock.unlock();
      if (received) received(from, std::move(message));
    };
  }

  void opened(const Connection& connection, const std::shared_ptr<MessageStream>& stream) override {
    const std::scoped_lock lock(halo_->mutex);
    if (connection.lane() == Lane::halo) halo_->streams[connection.peer()] = stream;
  }

  void received(Connection& connection, Bytes message) override {
    deliver(connection.peer(), connection.lane(), std::move(message));
  }

  void wrote(Lane lane, size_t bytes) override { sent_bytes[static_cast<size_t>(lane)] += bytes; }

  void called_other_release(const Connection& connection, uint32_t release) override {
    if (options_.called_other_release) options_.called_other_release(connection.peer(), release);
  }

  void failed(Connection& connection, const std::string& misdeed) override {
    // A flood of them must not fill the disk with log.
    if (!misdeed.empty() && (++refusals_ <= refusals_always_logged || std::has_single_bit(refusals_))) {
      spdlog::warn("refused a connection with {} ({} so far): {}", connection.peer(), refusals_, misdeed);
    }
    if (const auto stranger = strangers_.extract(connection.shared_from_this()); stranger && port_)
      return port_->release(stranger.mapped());
    disconnect(connection.peer(), connection.lane());
    report_broken(connection);
  }

  // Both call a copy, since a listener may replace itself.
  void deliver(const Address& from, Lane lane, Bytes message) {
    if (const auto received = listeners_[static_cast<size_t>(lane)].received)
      received(from, std::move(message));
  }
  void report_broken(const Connection& connection) {
    if (const auto broken = listeners_[static_cast<size_t>(connection.lane())].broken)
      broken(connection.peer());
  }

  RealLoop& loop_;
  Options options_;
  asio::ssl::context tls_;
  std::optional<GuardedPort> port_;  ///< a client has none
  SocketThreads bulk_threads_, halo_threads_;
  asio::io_context* compute_sockets_;  ///< null unless the compute thread serves the halo lane
  std::array<Listener, lane_count> listeners_;
  std::shared_ptr<SharedHaloLane> halo_ = std::make_shared<SharedHaloLane>();
  uint64_t process_ = draw_process_id();
  uint64_t greetings_ = 0;
  uint64_t refusals_ = 0;
  std::map<std::pair<Lane, Address>, ConnectionPtr> links_;
  std::map<ConnectionPtr, GuardedPort::Place> strangers_;  ///< answered, but not admitted
  Lifetime lifetime_;
};

TcpNetwork::TcpNetwork(RealLoop& loop, Options options)
    : links_(std::make_unique<Links>(loop, std::move(options))) {}
TcpNetwork::~TcpNetwork() = default;

const Address& TcpNetwork::address() const { return links_->address; }

void TcpNetwork::listen(Lane lane, Listener listener) { links_->listen(lane, std::move(listener)); }

bool TcpNetwork::try_send_halo(const Address& to, Bytes& message) {
  return links_->try_send_halo(to, message);
}

void TcpNetwork::send(const Address& to, Lane lane, Bytes message) {
  links_->send(to, lane, std::move(message));
}

size_t TcpNetwork::queued_bytes(const Address& to, Lane lane) const {
  const Connection* connection = links_->find(to, lane);
  return connection != nullptr ? connection->queued_bytes() : 0;
}

size_t TcpNetwork::arriving_bytes(const Address& from, Lane lane) const {
  const Connection* connection = links_->find(from, lane);
  return connection != nullptr ? connection->arriving_bytes() : 0;
}

bool TcpNetwork::is_opening(const Address& peer, Lane lane) const {
  const Connection* connection = links_->find(peer, lane);
  return connection != nullptr && connection->is_opening();
}

void TcpNetwork::disconnect(const Address& peer, Lane lane) { links_->disconnect(peer, lane); }

uint64_t TcpNetwork::sent_bytes(Lane lane) const { return links_->sent_bytes[static_cast<size_t>(lane)]; }

}  // namespace halo
