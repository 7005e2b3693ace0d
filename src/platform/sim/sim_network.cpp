#include "platform/sim/sim_network.hpp"

#include <list>

#include "platform/sim/sim_world.hpp"

namespace halo::sim {
namespace {

constexpr size_t frame_header_bytes = 4;
constexpr size_t socket_buffer_bytes = 64 << 10;
constexpr Duration retransmit_period = std::chrono::milliseconds(200);

}  // namespace

/// One end of a connection, with what is on its way to that end.
struct SimNetwork::Socket {
  struct Packet {
    Duration due;
    std::optional<Bytes> message;  ///< none for the news that the other end has closed
  };

  SimNetwork& owner;
  Address peer;
  Lane lane;
  Machine* peer_machine;
  std::weak_ptr<Socket> other_end;
  bool open = true;
  std::list<Packet> incoming;
  size_t incoming_bytes = 0;

  void expect(const SocketPtr& self, Duration due, std::optional<Bytes> message) {
    if (incoming.empty()) schedule_arrival(self, due);
    if (message) incoming_bytes += message->size();
    incoming.push_back({due, std::move(message)});
  }
};

SimNetwork::SimNetwork(Process& process) : process_(process), address_(process.machine().next_address()) {}

void SimNetwork::listen(Lane lane, Listener listener) {
  listeners_[static_cast<size_t>(lane)] = std::make_shared<Listener>(std::move(listener));
}

void SimNetwork::send(const Address& to, Lane lane, Bytes message) {
  SimWorld& world = process_.world();
  if (process_.alive() && world.on_send) world.on_send(process_.machine(), to, lane, message);
  if (!process_.alive()) return;
  if (lane == Lane::halo || lane == Lane::bulk) garble(message);
  sent_bytes_[static_cast<size_t>(lane)] += frame_header_bytes + message.size();
  const auto found = sockets_.find({lane, to});
  const SocketPtr target = (found != sockets_.end() ? found->second : connect(to, lane))->other_end.lock();
  if (!target || !target->open) return;
  Duration due = world.now() + latency();
  const Duration lag = process_.machine().faults.lag[static_cast<size_t>(lane)];
  if (lag > Duration{}) due += world.random().within({{}, lag});
  if (!target->incoming.empty()) due = std::max(due, target->incoming.back().due);
  due += target->owner.per_byte_in() * static_cast<int64_t>(message.size());
  target->expect(target, due, std::move(message));
}

size_t SimNetwork::queued_bytes(const Address& to, Lane lane) const {
  const auto found = sockets_.find({lane, to});
  const SocketPtr target = found == sockets_.end() ? nullptr : found->second->other_end.lock();
  return target ? std::max(target->incoming_bytes, socket_buffer_bytes) - socket_buffer_bytes : 0;
}

size_t SimNetwork::arriving_bytes(const Address& from, Lane lane) const {
  const auto found = sockets_.find({lane, from});
  if (found == sockets_.end() || found->second->incoming.empty()) return 0;
  const Socket& socket = *found->second;
  const Socket::Packet& next = socket.incoming.front();
  SimWorld& world = process_.world();
  const Duration per_byte = per_byte_in();
  if (!next.message || next.due <= world.now() || per_byte == Duration{}) return 0;
  const size_t bytes = next.message->size();
  if (socket.peer_machine != nullptr && !world.reaches(*socket.peer_machine, process_.machine(), bytes))
    return 0;
  return bytes - std::min<size_t>(bytes, (next.due - world.now()) / per_byte);
}

void SimNetwork::disconnect(const Address& peer, Lane lane) {
  const auto found = sockets_.find({lane, peer});
  if (found != sockets_.end()) close(SocketPtr(found->second), latency());
}

void SimNetwork::reset_connections(double probability) {
  for (const auto& [key, socket] : std::map(sockets_)) {
    if (process_.world().random().chance(probability)) fail(socket);
  }
}

void SimNetwork::reset_connections_to_others(double probability) {
  for (const auto& [key, socket] : std::map(sockets_)) {
    if (key.second != address() && process_.world().random().chance(probability)) fail(socket);
  }
}

void SimNetwork::shut_down(bool closes_connections) {
  SimWorld& world = process_.world();
  const Range silence{{}, world.conditions().link_timeout};
  while (!sockets_.empty()) {
    close(SocketPtr(sockets_.begin()->second),
          closes_connections ? latency() : world.random().within(silence));
  }
}

SimNetwork::SocketPtr SimNetwork::connect(const Address& to, Lane lane) {
  SimWorld& world = process_.world();
  const SocketPtr socket = open(to, lane);
  Machine* machine = socket->peer_machine;
  if (machine == &process_.machine()) {
    socket->other_end = socket;
  } else if (machine != nullptr && machine->running() && machine->listens()) {
    SimNetwork& peer = machine->process().network();
    const auto stale = peer.sockets_.find({lane, address()});
    if (stale != peer.sockets_.end()) peer.fail(SocketPtr(stale->second));
    const SocketPtr accepted = peer.open(address(), lane);
    accepted->other_end = socket;
    socket->other_end = accepted;
  } else {
    const bool refused = machine == nullptr || machine->powered();
    socket->expect(socket, world.now() + (refused ? latency() : world.conditions().link_timeout),
                   std::nullopt);
  }
  return socket;
}

SimNetwork::SocketPtr SimNetwork::open(const Address& peer, Lane lane) {
  return sockets_[{lane, peer}] =
             std::make_shared<Socket>(Socket{*this, peer, lane, process_.world().find(peer)});
}

void SimNetwork::close(const SocketPtr& socket, Duration notice_delay) {
  SimWorld& world = process_.world();
  socket->open = false;
  socket->incoming.clear();
  socket->incoming_bytes = 0;
  sockets_.erase({socket->lane, socket->peer});
  const SocketPtr other = socket->other_end.lock();
  if (!other || !other->open) return;
  for (size_t lost = world.random().below(other->incoming.size() + 1); lost > 0; --lost) {
    other->incoming.pop_back();
  }
  other->expect(other, world.now() + notice_delay, std::nullopt);
}

void SimNetwork::fail(const SocketPtr& socket) {
  close(socket, latency());
  process_.loop().after({}, [this, peer = socket->peer, lane = socket->lane] {
    const auto listener = listeners_[static_cast<size_t>(lane)];
    if (listener && listener->broken) listener->broken(peer);
  });
}

void SimNetwork::garble(Bytes& message) {
  size_t& left = process_.machine().faults.messages_to_garble;
  if (left == 0 || message.empty()) return;
  --left;
  Random& random = process_.world().random();
  std::byte& byte = message[random.below(message.size())];
  byte ^= std::byte{1} << random.below(8);
}

Duration SimNetwork::per_byte_in() const {
  return process_.world().conditions().per_byte + process_.machine().faults.per_byte_in;
}

Duration SimNetwork::latency() {
  SimWorld& world = process_.world();
  const Range usual = world.conditions().latency;
  return world.random().within({usual.least, usual.most + process_.machine().faults.delay});
}

void SimNetwork::schedule_arrival(const SocketPtr& socket, Duration time) {
  Process& receiver = socket->owner.process_;
  receiver.world().schedule(time, &receiver, [socket] { socket->owner.arrive(socket); });
}

void SimNetwork::arrive(const SocketPtr& socket) {
  SimWorld& world = process_.world();
  if (socket->incoming.empty()) return;
  const Duration due = socket->incoming.front().due;
  if (due > world.now()) return schedule_arrival(socket, due);
  const size_t bytes = socket->incoming.front().message ? socket->incoming.front().message->size() : 0;
  if (socket->peer_machine != nullptr && !world.reaches(*socket->peer_machine, process_.machine(), bytes)) {
    if (world.now() - due >= world.conditions().link_timeout) return fail(socket);
    return schedule_arrival(socket, world.now() + retransmit_period);
  }
  std::optional<Bytes> message = std::move(socket->incoming.front().message);
  if (!message) return fail(socket);
  socket->incoming.pop_front();
  socket->incoming_bytes -= message->size();
  if (!socket->incoming.empty()) schedule_arrival(socket, socket->incoming.front().due);
  const auto listener = listeners_[static_cast<size_t>(socket->lane)];
  if (listener && listener->received) listener->received(socket->peer, std::move(*message));
}

}  // namespace halo::sim
