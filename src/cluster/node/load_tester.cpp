#include "cluster/node/load_tester.hpp"

namespace halo {
namespace {

constexpr uint64_t first_probes_of_load = 4;

}  // namespace

void LoadTester::follow(const wire::HeartbeatReply& reply) {
  has_slow_link_ = reply.has_slow_link();
  if (!reply.has_load_test() || reply.load_test().id() == test_.id()) return;
  test_ = reply.load_test();
  unsent_ = unanswered_ = test_.bytes_a_second() / padding_bytes + 1;
  services_.loop.after(1s, lifetime_.guard([this, id = test_.id()] {
    if (id == test_.id()) finish();
  }));
  send(first_probes_of_load);
}

void LoadTester::send(uint64_t probes) {
  wire::Probe probe;
  probe.set_load_test(test_.id());
  wire::pad(probe);
  for (; probes > 0 && unsent_ > 0; --probes, --unsent_) wire::send(services_.network, test_.peer(), probe);
}

void LoadTester::answered(const wire::Probe& answer) {
  if (answer.load_test() != test_.id() || finished_test_ == test_.id()) return;
  --unanswered_ == 0 ? finish() : send(2);
}

void LoadTester::finish() {
  if (std::exchange(finished_test_, test_.id()) == test_.id()) return;
  has_passed_ = unanswered_ == 0;
  finished_();
}

void LoadTester::describe(wire::Heartbeat& heartbeat) const {
  heartbeat.set_load_test(finished_test_);
  heartbeat.set_passed_load_test(has_passed_);
  heartbeat.set_has_slow_link(has_slow_link_);
}

}  // namespace halo
