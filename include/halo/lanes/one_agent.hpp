// One agent, as a rule that is written for lanes sees it. Each member calls that of halo::Agent.
//
// C++ leaves the order of operands open, and g++ takes one order for plain numbers and the other for
// overloaded operators. So one agent gets the same types of number and the same signatures as sixteen.
#pragma once

#include "halo/lanes/agents.hpp"

namespace halo::lanes {

template <class Kind>
class Linked<Kind, detail::lanes::OneLane> {
 public:
  using KindOfAgent = Kind;

  explicit Linked(const Neighbour<Kind>& other) : other_(other), offset_(other.offset()) {}

  const auto* operator->() const { return &detail::lanes::on_one_lane(*other_.operator->()); }
  Ids<detail::lanes::OneLane> id() const { return other_.id(); }
  const auto& offset() const { return offset_; }
  auto distance() const { return length(offset_); }

 private:
  const Neighbour<Kind>& other_;
  detail::lanes::Mirror<Vec3, detail::lanes::OneLane> offset_;
};

template <class Kind>
class AgentsOnLanes<Kind, detail::lanes::OneLane>
    : public Clock<AgentsOnLanes<Kind, detail::lanes::OneLane>> {
  using Target = detail::lanes::OneLane;
  using Condition = Lanes<bool, Target>;
  using Real = Lanes<double, Target>;
  using Place = Vector<Real>;

 public:
  AgentsOnLanes(Agent<Kind>& agent, const detail::Batch& batch) : agent_(agent), batch_(batch) {}
  AgentsOnLanes(const AgentsOnLanes&) = delete;

  auto* operator->() const { return &**this; }
  auto& operator*() const { return detail::lanes::on_one_lane(*agent_); }
  Ids<Target> id() const { return agent_.id(); }
  Place position() const { return agent_.position(); }
  Condition has_messages() const { return agent_.has_messages(); }

  template <class T>
  detail::lanes::Mirror<T, Target> each(T value) const {
    return value;
  }
  void when(const Condition& condition, const auto& body) const {
    if (condition.held) body();
  }
  auto rarely(const Condition& condition, auto body) { return agent_.rarely(condition.held, body); }

  template <class... Kinds>
  Condition follow(const Links<Target, Kinds...>& link, const auto& body, const auto&... broken) {
    const auto visit = [&]<class Other>(const Neighbour<Other>& other) {
      body(Linked<Other, Target>(other));
    };
    return agent_.follow(Link<Kinds...>(Id{link.high.held, link.low.held}), visit, broken...);
  }

  template <class Other>
  struct CountedNeighbours {
    Neighbours<Other> all;

    Lanes<size_t, Target> size() const { return all.size(); }
    Condition empty() const { return all.empty(); }
  };
  template <class Other = Kind>
  CountedNeighbours<Other> neighbours(std::optional<double> range = {}) const {
    return {range ? agent_.template neighbours<Other>(*range) : agent_.template neighbours<Other>()};
  }
  template <class Other>
  CountedNeighbours<Other> neighbours(Subpopulation<Other> among, std::optional<double> range = {}) const {
    return {range ? agent_.neighbours(among, *range) : agent_.neighbours(among)};
  }

  Sums<Target> sum(PairSum which) const { return sums_of(agent_.sum(which)); }
  Sums<Target> sum_or_nan(PairSum which) const { return sums_of(agent_.sum_or_nan(which)); }

  void move_by(const Place& offset) { agent_.move_by(plain(offset)); }
  void move_to(const Place& position) { agent_.move_to(plain(position)); }
  void die() { agent_.die(); }

  Real uniform() { return agent_.uniform(); }
  Real uniform(const Real& low, const Real& high) { return agent_.uniform(low.held, high.held); }
  Place jitter(const Real& half_width) { return agent_.jitter(half_width.held); }
  Condition chance(const Real& probability) { return agent_.chance(probability.held); }
  Real normal(const Real& mean = 0, const Real& deviation = 1) {
    return agent_.normal(mean.held, deviation.held);
  }
  Real exponential(const Real& mean = 1) { return agent_.exponential(mean.held); }
  Place random_direction() { return agent_.random_direction(); }

  Real concentration(Grid grid) const { return agent_.concentration(grid); }
  Place gradient(Grid grid) const { return agent_.gradient(grid); }
  void secrete(Grid grid, const Real& amount) { agent_.secrete(grid, amount.held); }
  void take_up(Grid grid, const Real& rate) { agent_.take_up(grid, rate.held); }

  Real concentration(Substance substance) const { return agent_.concentration(substance); }
  Place gradient(Substance substance) const { return agent_.gradient(substance); }
  void produce(Substance substance, const Real& mass_per_time) {
    agent_.produce(substance, mass_per_time.held);
  }
  void consume(Substance substance, const Real& clearance) { agent_.consume(substance, clearance.held); }
  void produce_towards(Substance substance, const Real& clearance, const Real& saturation) {
    agent_.produce_towards(substance, clearance.held, saturation.held);
  }

  void observe(Observable observable, const Real& value = 1) { agent_.observe(observable, value.held); }

 private:
  friend Clock<AgentsOnLanes>;
  const detail::Batch& batch() const { return batch_; }

  static Sums<Target> sums_of(const Sum& sum) { return {sum.vector, sum.number, sum.count}; }

  Agent<Kind>& agent_;
  const detail::Batch& batch_;
};

}  // namespace halo::lanes
