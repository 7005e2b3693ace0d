#include "cluster/node/coordinator_timer.hpp"

namespace halo {
namespace {

constexpr Duration time_between_timed_probes = 1s, period_of_timed_probes = 6s;
constexpr int ratio_to_blame = 4;

}  // namespace

void CoordinatorTimer::tick(const Address& coordinator, double heartbeats_seconds) {
  const Address& self = services_.network.address();
  const std::vector<Address>& voters = services_.known.voters;
  if (std::exchange(coordinator_, coordinator) != coordinator || coordinator.empty() || coordinator == self ||
      heartbeats_seconds < least_slow_round_trip_seconds || std::ranges::count(voters, self) == 0) {
    period_.reset();
    blamed_ = {};
    return;
  }
  const Duration now = services_.loop.now();
  if (period_ && now - period_->began >= period_of_timed_probes) {
    const Duration trip = period_->shortest_to_coordinator.value_or(Duration());
    blamed_ = trip >= ratio_to_blame * period_->longest_to_others.value_or(trip) ? trip : Duration();
    period_.reset();
  }
  if (!period_) period_ = {.began = now};
  if (now < period_->next_probes) return;
  period_->next_probes = now + time_between_timed_probes;
  wire::Probe probe;
  probe.set_sent_at(now.count());
  wire::pad(probe);
  wire::send(services_.network, coordinator, probe);
  for (const Address& voter : voters) {
    if (voter != self && voter != coordinator) wire::send(services_.network, voter, probe);
  }
}

void CoordinatorTimer::answered(const Address& peer, const wire::Probe& answer) {
  if (!period_ || answer.sent_at() == 0) return;
  const Duration trip = services_.loop.now() - Duration(answer.sent_at());
  if (peer == coordinator_)
    period_->shortest_to_coordinator = std::min(trip, period_->shortest_to_coordinator.value_or(trip));
  else
    period_->longest_to_others = std::max(trip, period_->longest_to_others.value_or(trip));
}

}  // namespace halo
