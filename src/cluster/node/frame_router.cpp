#include "cluster/node/frame_router.hpp"

#include <spdlog/spdlog.h>

#include <map>
#include <mutex>
#include <shared_mutex>
#include <vector>

namespace halo {

struct FrameRouter::State : std::enable_shared_from_this<State> {
  struct Route {
    Address address;
    bool is_awaited = true;
    size_t frames_on_loop = 0;  ///< later frames must not overtake them
  };

  State(Loop& its_loop, Network& its_network) : loop(its_loop), network(its_network) {}

  void send(uint64_t of_attempt, StepperId to, Bytes frame) {
    const std::shared_lock keeps_open(gate);
    if (of_attempt != attempt) return;
    std::unique_lock lock(tables);
    const Route route = routes.at(to);
    note_peer(route.address, route.is_awaited);
    lock.unlock();
    if (route.frames_on_loop == 0 && network.try_send_halo(route.address, frame)) return;
    lock.lock();
    ++routes.at(to).frames_on_loop;
    loop.post([self = shared_from_this(), of_attempt, to, route, frame = std::move(frame)]() mutable {
      if (of_attempt != self->attempt) return;
      self->network.send(route.address, Lane::halo, std::move(frame));
      const std::scoped_lock on_loop(self->tables);
      --self->routes.at(to).frames_on_loop;
    });
  }

  /// Throws Corrupt.
  void receive(const Address& from, Bytes frame) {
    const uint64_t of_epoch = peek_frame(frame).epoch;
    const std::shared_lock keeps_open(gate);
    std::unique_lock lock(tables);
    note_peer(from, of_epoch == epoch);
    if (of_epoch == epoch && receiver) {
      lock.unlock();
      return receiver(from, std::move(frame));
    }
    if (of_epoch != epoch) {
      if (of_epoch <= latest_epoch || (!held.empty() && of_epoch < held.rbegin()->first)) return;
      frame_body(frame);  // A damaged epoch number must not shut out the early frames of all later epochs.
      held.erase(held.upper_bound(epoch), held.lower_bound(of_epoch));
      held.try_emplace(of_epoch);
    }
    if (const auto frames = held.find(of_epoch); frames != held.end())
      frames->second.emplace_back(from, std::move(frame));
  }

  void note_peer(const Address& peer, bool is_in_use) {
    connected.insert(peer);
    if (is_in_use) in_use.insert(peer);
  }

  Loop& loop;
  Network& network;

  /// Shared by the threads that carry a frame. The loop takes it to change the next four.
  std::shared_mutex gate;
  uint64_t epoch = 0;
  uint64_t latest_epoch = 0;  ///< that has begun here, or is known to have ended
  uint64_t attempt = 0;       ///< counts the closings: a node may leave an epoch and be taken back
  Receiver receiver;

  std::mutex tables;  ///< guards the rest
  std::map<StepperId, Route> routes;
  std::set<Address> connected, in_use;
  /// By epoch: the present one between `begin` and `open`, and the newest that has not begun here.
  std::map<uint64_t, std::vector<std::pair<Address, Bytes>>> held;
};

FrameRouter::FrameRouter(Loop& loop, Network& network, std::function<void(const Address& peer)> broken)
    : state_(std::make_shared<State>(loop, network)) {
  const auto received = [state = state_](const Address& from, Bytes frame) {
    try {
      state->receive(from, std::move(frame));
    } catch (const Corrupt& error) {
      spdlog::warn("refused a message from {}: {}", from, error.what());
    }
  };
  network.listen(Lane::halo, {received, std::move(broken)});
}

FrameRouter::~FrameRouter() { close(); }

void FrameRouter::begin(uint64_t epoch) {
  close();
  State& state = *state_;
  const std::unique_lock gate(state.gate);
  const std::scoped_lock lock(state.tables);
  state.epoch = epoch;
  state.latest_epoch = std::max(state.latest_epoch, epoch);
  const auto frames = state.held.try_emplace(epoch).first;
  state.held.erase(state.held.begin(), frames);
  state.routes.clear();
  state.in_use.clear();
}

void FrameRouter::set_address(StepperId stepper, const Address& address, bool is_awaited) {
  const std::scoped_lock lock(state_->tables);
  State::Route& route = state_->routes[stepper];
  route.address = address;
  route.is_awaited = is_awaited;
}

FrameRouter::Sender FrameRouter::sender() const {
  return std::bind_front(&State::send, state_, state_->attempt);
}

void FrameRouter::open(Receiver receiver) {
  State& state = *state_;
  const std::unique_lock gate(state.gate);
  const std::scoped_lock lock(state.tables);
  const auto frames = state.held.extract(state.epoch);
  if (!frames) return;
  for (auto& [from, frame] : frames.mapped()) receiver(from, std::move(frame));
  state.receiver = std::move(receiver);
}

void FrameRouter::close() {
  State& state = *state_;
  const std::unique_lock gate(state.gate);
  const std::scoped_lock lock(state.tables);
  ++state.attempt;
  state.receiver = nullptr;
  state.held.erase(state.epoch);
}

void FrameRouter::note_ended(uint64_t epoch) {
  State& state = *state_;
  if (epoch <= state.latest_epoch) return;
  const std::unique_lock gate(state.gate);
  const std::scoped_lock lock(state.tables);
  state.latest_epoch = epoch;
  state.held.erase(state.held.upper_bound(state.epoch), state.held.upper_bound(epoch));
}

std::set<Address> FrameRouter::peers_in_use() const {
  const std::scoped_lock lock(state_->tables);
  return state_->in_use;
}

void FrameRouter::stop_using(const Address& peer) {
  const std::scoped_lock lock(state_->tables);
  state_->in_use.erase(peer);
}

void FrameRouter::disconnect_if(const std::function<bool(const Address&)>& unwanted) {
  const std::scoped_lock lock(state_->tables);
  std::erase_if(state_->connected, [&](const Address& peer) {
    if (!unwanted(peer)) return false;
    state_->network.disconnect(peer, Lane::halo);
    return true;
  });
}

}  // namespace halo
