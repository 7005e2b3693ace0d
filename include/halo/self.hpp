// An agent, as its own rule sees it. It reads the state that the step began with, and writes only itself.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <stdexcept>

#include "halo/detail/abi.hpp"
#include "halo/detail/padding.hpp"
#include "halo/neighbours.hpp"
#include "halo/plot.hpp"
#include "halo/random.hpp"
#include "halo/world.hpp"

namespace halo {
namespace detail {

/// Set as the plug-in is loaded, if any of its code can look at agents of the kind.
template <class Kind>
inline bool is_looked_at = false;
template <class Kind>
inline const bool looks_at = is_looked_at<Kind> = true;

template <class Kind>
uint32_t index_to_look_at() {
  static_cast<void>(&looks_at<Kind>);
  return listed_index<Kind>();
}

template <class Message>
uint32_t listed_message_index() {
  if (message_index_of<Message> == unlisted) [[unlikely]] {
    throw std::logic_error("name each message in world.message<...>(), also if it is a kind too");
  }
  return message_index_of<Message>;
}

}  // namespace detail

/// Rules take it as Self<Kind>. It also has every member of Random: chance, uniform, normal and so on.
template <class Kind>
class Agent : public Random {
 public:
  Agent(const World& world, detail::Batch& batch, size_t index)
      : Random(batch.ids, index, batch.key, batch.random),
        world_(world),
        batch_(batch),
        index_(index),
        fields_(reinterpret_cast<Kind*>(batch.records)[index]),
        point_(batch.points[index]) {}

  /// The agent's own fields, visible and private. Neighbours see changes in the next step.
  Kind* operator->() const { return &fields_; }
  Kind& operator*() const { return fields_; }

  Id id() const { return batch_.ids[index_]; }
  /// Where the agent was when the step began. Moves do not change it.
  Vec3 position() const { return point_.vector(); }
  /// The number of the state that is being read: 0 in the first step.
  uint64_t step() const { return batch_.step; }
  /// The run's, for what all agents must agree on, such as a random landscape.
  uint64_t seed() const { return batch_.seed; }

  /// For slow processes: true in steps 0, `steps`, 2 `steps` and so on, for all agents at once.
  bool every(uint64_t steps) const { return step() % period(steps) == 0; }
  /// True once in `steps` steps too, but each agent has its own turn, so all steps cost the same.
  bool every_staggered(uint64_t steps) const {
    const uint64_t turn = step() % period(steps);
    return turn == id().low % steps;
  }

  /// The other agents of one kind within the radius, or within a shorter `range`.
  template <class Other = Kind>
  Neighbours<Other> neighbours() const {
    return neighbours<Other>(world_.radius);
  }
  template <class Other = Kind>
  Neighbours<Other> neighbours(double range) const {
    if (!(range >= 0 && range <= world_.radius)) detail::throw_bad_range(range, world_.radius);
    return {*batch_.host, index_, detail::index_to_look_at<Other>(), range, position()};
  }

  /// The neighbour with this id, if it is alive, of that kind and within the radius.
  template <class Other = Kind>
  Found<Other> find(Id id) const {
    // Links last, and agents keep their places, so the one that is sought is mostly where it was.
    uint16_t& guess = batch_.guesses[index_][finds_++ % std::tuple_size_v<detail::Guesses>];
    const uint32_t place = guess;
    const detail::Crowd& crowd = crowd_so_far<Other>();
    if (place < crowd.count && crowd.ids[place] == id) [[likely]] {
      const detail::Point& point = reinterpret_cast<const detail::Point*>(crowd.x)[place];
      const Vec3 offset = point.vector() - position();
      if (&point != &point_ && dot(offset, offset) < batch_.plainly_near) [[likely]] {
        return {crowd, {offset, place}};
      }
    }
    const uint32_t kind = detail::index_to_look_at<Other>();
    detail::Sighting found{.index = place};
    if (!search(batch_, index_, kind, id, found)) return {};
    if (finds_ <= std::tuple_size_v<detail::Guesses>) guess = static_cast<uint16_t>(found.index);
    return {std::is_same_v<Other, Kind> ? crowd : batch_.host->crowd(kind), found};
  }

  /// Throws if one of this agent's terms was NaN, was too large, or threw.
  Sum sum(PairSum which) const {
    const detail::ExactSum& exact = exact_sum(which);
    if (exact.terms < 0) detail::throw_bad_sum(which.index, which.quantum);
    return scaled(exact, which.quantum);
  }
  /// The same, but such a term makes the sum NaN, for the rule to deal with.
  Sum sum_or_nan(PairSum which) const {
    const detail::ExactSum& exact = exact_sum(which);
    return scaled(exact, exact.terms < 0 ? std::numeric_limits<double>::quiet_NaN() : which.quantum);
  }

  /// A vector of length 1 in which the agent can move: uniform over the sphere, or in a flat world the
  /// circle.
  Vec3 random_heading() {
    Vec3 direction = random_direction();
    for (size_t axis = 0; axis < 3; ++axis) {
      if (world_.size[axis] == 0) direction[axis] = 0;
    }
    return unit(direction);
  }

  /// Moves add up, and take effect when the step ends.
  void move_by(Vec3 offset) { move_to(target() + offset); }
  void move_to(Vec3 position) {
    target_ = position;
    moved_ = true;
  }

  /// The agent is gone when the step ends. What else its rule does still happens.
  void die() { dead_ = true; }

  /// Makes an agent at `offset` from position(). It first acts in the next step.
  template <class Child>
  Id give_birth(Child child, Vec3 offset = {}) {
    return give_birth_at(child, position() + offset);
  }
  /// Makes one exactly at `place`, which position() plus an offset may miss by a rounding error.
  template <class Child>
  Id give_birth_at(Child child, Vec3 place) {
    const Id child_id = next_child_id();
    batch_.host->give_birth(index_, detail::listed_index<Child>(), child_id, place,
                            detail::ZeroPadded(child).bytes.data());
    return child_id;
  }

  /// Whether this call of the rule has given birth to that agent, which no search finds before the next step.
  bool has_just_made(Id child) const { return is_child_id(child); }

  /// The neighbour gets `message` in the next step, wherever it has moved, unless it has died.
  template <class Other, class Message>
  void send(const Neighbour<Other>& to, Message message) {
    batch_.host->send({to.id(), id(), to.position(), sent_++, detail::listed_message_index<Message>()},
                      detail::ZeroPadded(message).bytes);
  }

  template <class Message>
  Inbox<Message> messages() const {
    if (batch_.has_agent_messages[index_] == 0) return {{}, 0};
    return {batch_.host->inbox(index_), world_.agent_message_bytes()};
  }

  double concentration(Grid grid) const {
    return batch_.host->concentration(checked(grid.index), position());
  }
  Vec3 gradient(Grid grid) const { return batch_.host->gradient(checked(grid.index), position()); }
  /// Raises the concentration of the agent's voxel by `amount`, in equal parts over the grid's sub-steps.
  void secrete(Grid grid, double amount) { batch_.host->deposit(checked(grid.index), position(), amount, 0); }
  /// Each sub-step divides the concentration of the agent's voxel by one plus its part of these rates.
  void take_up(Grid grid, double rate) { batch_.host->deposit(checked(grid.index), position(), 0, rate); }

  double concentration(Substance substance) const { return concentration(Grid{substance.index}); }
  Vec3 gradient(Substance substance) const { return gradient(Grid{substance.index}); }
  /// Adds this mass for each unit of time, throughout the step.
  void produce(Substance substance, double mass_per_time) { set_rates(substance, mass_per_time, 0); }
  /// Takes `clearance` times the concentration for each unit of time. A clearance is a volume over time: an
  /// uptake rate times the agent's volume.
  void consume(Substance substance, double clearance) { set_rates(substance, 0, clearance); }
  /// Adds `clearance` * (`saturation` - concentration) for each unit of time.
  void produce_towards(Substance substance, double clearance, double saturation) {
    set_rates(substance, clearance * saturation, clearance);
  }
  /// The same two, for a metered substance. They return the mass that the call with this meter took, or
  /// gave, in the step before. So a meter that is used in one step must be used in the next.
  double consume(Substance substance, double clearance, Meter& meter) {
    return 0 - produce_towards(substance, clearance, 0, meter);
  }
  double produce_towards(Substance substance, double clearance, double saturation, Meter& meter) {
    const double given = read(substance, meter);
    produce_towards(substance, clearance, saturation);
    meter = substance.advances_in(step()) && clearance != 0
                ? Meter{position(), clearance, saturation, step() + 1, id().low}
                : Meter{};
    return given;
  }

  /// Adds a value to this step's entry in a time series. A count needs none.
  void observe(Observable observable, double value = 1) {
    batch_.host->observe(checked(observable.index), value);
  }

  /// What was observed in the whole world, the reading's lag ago.
  double read(Reading reading) const { return batch_.readings[checked(reading.index)]; }
  /// How long ago the trigger last fired: 0 if it fires in this step, and nothing if it has not yet.
  std::optional<uint64_t> steps_since(const Trigger& trigger) const {
    return trigger.steps_since(batch_.step, batch_.met_in);
  }
  bool fires(const Trigger& trigger) const { return steps_since(trigger) == 0; }
  bool has_fired(const Trigger& trigger) const { return steps_since(trigger).has_value(); }

  /// For the engine: what the rule has decided so far.
  Vec3 target() const { return moved_ ? target_ : position(); }
  bool dead() const { return dead_; }

 private:
  static uint64_t period(uint64_t steps) {
    if (steps == 0) [[unlikely]] {
      throw std::out_of_range("a rule cannot run every 0 steps: give every() 1 or more");
    }
    return steps;
  }

  static uint32_t checked(uint32_t index) {
    if (index == detail::unlisted) [[unlikely]] {
      throw std::logic_error("a grid, pair sum, observable or reading was used that setup did not make");
    }
    return index;
  }

  const detail::ExactSum& exact_sum(PairSum which) const {
    const detail::ExactSum*& sums = batch_.sums[checked(which.index)];
    if (sums == nullptr) [[unlikely]] {
      sums = batch_.host->pair_sums(which.index);
    }
    return sums[index_];
  }

  static Sum scaled(const detail::ExactSum& exact, double quantum) {
    const Vec3 total = quantum * Vec3{static_cast<double>(exact.x), static_cast<double>(exact.y),
                                      static_cast<double>(exact.z)};
    return {total, total.x, exact.terms & INT32_MAX};
  }

  void set_rates(Substance substance, double mass_per_time, double clearance) {
    if (substance.advances_in(step()))
      batch_.host->deposit(checked(substance.index), position(), mass_per_time, clearance);
  }

  double read(Substance substance, const Meter& meter) const {
    if (substance.mean == detail::unlisted)
      throw std::logic_error("a meter was used on a substance that is not metered; set .metered = true");
    if (meter.due == 0 || meter.owner != id().low) return 0;
    if (meter.due != step()) {
      throw std::logic_error(
          "a meter was used twice in a step, or not in the step after its last use; use each meter once in "
          "every step, with a clearance of 0 for no exchange");
    }
    const double mean = batch_.host->concentration(substance.mean, meter.place);
    return substance.advance_time * (meter.clearance * (meter.saturation - mean));
  }

  template <class Other>
  const detail::Crowd& crowd_so_far() const {
    static constexpr detail::Crowd nobody;
    if constexpr (std::is_same_v<Other, Kind>) return batch_.own_crowd;
    return batch_.crowds != nullptr ? *batch_.crowds[detail::listed_index<Other>()] : nobody;
  }

  [[gnu::noinline]] static bool search(detail::Batch& batch, size_t index, uint32_t kind, Id id,
                                       detail::Sighting& found) {
    if (!id || id == batch.ids[index] || !batch.host->find(index, kind, id, found)) return false;
    if (kind == batch.kind) batch.own_crowd = batch.host->crowd(kind);
    return true;
  }

  const World& world_;
  detail::Batch& batch_;
  size_t index_;
  Kind& fields_;
  const detail::Point& point_;
  Vec3 target_;  ///< once it has moved: until then no register is spent on it
  uint32_t sent_ = 0;
  mutable uint32_t finds_ = 0;
  bool moved_ = false, dead_ = false;
};

template <class Kind>
using Self = Agent<Kind>&;

}  // namespace halo
