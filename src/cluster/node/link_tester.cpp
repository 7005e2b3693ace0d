#include "cluster/node/link_tester.hpp"

namespace halo {
namespace {

constexpr Duration test_probe_period = 2s;
constexpr Duration time_to_answer = 4s;
/// A probe may need a new connection, whose handshake takes the loop's time.
constexpr size_t most_probes_in_a_tick = 32;

}  // namespace

void LinkTester::begin(const wire::LinkTest& test) {
  if (std::exchange(begun_test_, test.id()) == test.id()) return;
  std::map<Address, Peer> earlier = std::exchange(unanswered_, {});
  turns_.clear();
  for (const Address& peer : test.peers()) {
    if (peer == services_.network.address()) continue;
    unanswered_[peer].unreached = earlier[peer].unreached;
    turns_.push_back(peer);
  }
  // Testers begin at different peers, so that not all call the same one at once.
  std::ranges::sort(turns_);
  std::rotate(turns_.begin(), std::ranges::lower_bound(turns_, services_.network.address()), turns_.end());
  tick();
}

void LinkTester::answer(const Address& asker, wire::Probe probe) const {
  probe.set_is_answer(true);
  wire::pad(probe);
  wire::send(services_.network, asker, std::move(probe));
}

void LinkTester::answered(const Address& peer) {
  if (unanswered_.erase(peer) != 0) finish_if_known();
}

void LinkTester::tick() {
  const Duration now = clock_.now();
  size_t probes = 0;
  for (size_t left = turns_.size(); left > 0 && probes < most_probes_in_a_tick; --left) {
    const auto found = unanswered_.find(turns_.front());
    turns_.pop_front();
    if (found == unanswered_.end()) continue;
    auto& [address, peer] = *found;
    turns_.push_back(address);
    if (!peer.first_probed) peer.first_probed = now;
    if (now - *peer.first_probed >= time_to_answer) peer.unreached = true;
    if (now < peer.next_probe) continue;
    peer.next_probe = now + test_probe_period;
    wire::Probe probe;
    wire::pad(probe);
    wire::send(services_.network, address, std::move(probe));
    ++probes;
  }
  finish_if_known();
}

void LinkTester::finish_if_known() {
  const auto is_unreached = [](const auto& entry) { return entry.second.unreached; };
  if (finished_test_ == begun_test_ || !std::ranges::all_of(unanswered_, is_unreached)) return;
  finished_test_ = begun_test_;
  finished_();
}

void LinkTester::describe(wire::Heartbeat& heartbeat) const {
  heartbeat.set_link_test(finished_test_);
  for (const auto& [address, peer] : unanswered_) {
    if (peer.unreached) heartbeat.add_unreached(address);
  }
}

}  // namespace halo
