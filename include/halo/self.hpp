// An agent, as its own rule sees it. It reads the state that the step began with, and writes only itself.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <stdexcept>
#include <utility>
#include <vector>

#include "halo/clock.hpp"
#include "halo/detail/abi.hpp"
#include "halo/detail/lookups.hpp"
#include "halo/detail/padding.hpp"
#include "halo/neighbours.hpp"
#include "halo/plot.hpp"
#include "halo/random.hpp"
#include "halo/world.hpp"

namespace halo {
namespace detail {

template <class Kind>
uint32_t index_to_look_at() {
  note<IsSearched<Kind>>();
  return listed_index<Kind>();
}

/// What the agents of a batch share, beside the batch itself.
struct BatchCache {
  Crowd own;                                 ///< the ids and positions from Batch::first on
  const RandomWords* first_words = nullptr;  ///< philox(id, key) of each, or null
  /// Two agents whose positions differ by less, squared, are neighbours, with no wall between.
  double plainly_near = 0;
  std::array<const ExactSum*, max_pair_sums> sums{};  ///< each is asked for when it is first needed
};

/// What one call of the cell library leaves to the next, within one agent's rule.
struct TurnNotes {
  bool has_swallowed = false;
  std::vector<size_t> suffered;  ///< names the fields that have had this step's hits
  /// A partner that was not found, but may be of the kind that the next call on that attachment names.
  struct Lost {
    const void* attachment = nullptr;
    Id partner;
    uint32_t first_kind = 0;  ///< among which it was sought
  };
  std::vector<Lost> lost;
  std::vector<std::pair<Id, uint32_t>> held;  ///< the partners that were found, and their kinds
};

template <class Message>
uint32_t listed_message_index() {
  if (message_index_of<Message> == unlisted) [[unlikely]] {
    throw std::logic_error("name each message in world.message<...>(), also if it is a kind too");
  }
  return message_index_of<Message>;
}

}  // namespace detail

/// Rules take it as Self<Kind>. It also has every member of Random, such as chance and uniform, and of Clock.
template <class Kind>
class Agent : public Random, public Clock<Agent<Kind>> {
 public:
  using Clock<Agent>::step;
  using Clock<Agent>::step_for_pacing;

  Agent(const World& world, const detail::Batch& batch, detail::BatchCache& cache, size_t index, Kind& fields)
      : Random(cache.own.ids, index, batch.key, cache.first_words, &batch.is_trial),
        world_(world),
        batch_(batch),
        cache_(cache),
        index_(index),
        fields_(fields) {}

  /// The agent's own fields, visible and private. Neighbours see changes in the next step.
  Kind* operator->() const { return &fields_; }
  Kind& operator*() const { return fields_; }

  Id id() const { return cache_.own.ids[index_]; }
  /// Where the agent was when the step began. Moves do not change it.
  Vec3 position() const { return batch_.space.position(cache_.own, index_); }
  /// True once in `steps` steps too, but each agent has its own turn, so all steps cost the same.
  bool every_staggered(uint64_t steps) const {
    const uint64_t turn = step_for_pacing() % detail::checked_period(steps);
    return turn == id().low % steps;
  }

  /// The other agents of one kind within the radius, or within a shorter `range`.
  template <class Other = Kind>
  Neighbours<Other> neighbours() const {
    return neighbours<Other>(world_.radius);
  }
  template <class Other = Kind>
  Neighbours<Other> neighbours(double range) const {
    return {batch_, index_, {detail::index_to_look_at<Other>()}, checked_range(range)};
  }
  /// Those that are in a subpopulation.
  template <class Other>
  Neighbours<Other> neighbours(Subpopulation<Other> among) const {
    return neighbours(among, world_.radius);
  }
  template <class Other>
  Neighbours<Other> neighbours(Subpopulation<Other> among, double range) const {
    const uint32_t kind = detail::index_to_look_at<Other>();
    if (among.index >= world_.subpopulations.size() || world_.subpopulations[among.index].kind != kind)
      detail::throw_out_of_range("it used a subpopulation that world.subpopulation did not make");
    return {batch_, index_, {kind, among.index}, checked_range(range), &world_.subpopulations[among.index]};
  }

  /// The neighbour with this id, if it is alive, of that kind and within the radius.
  template <class Other = Kind>
  Found<Other> find(Id id) const {
    detail::note<detail::IsSearched<Other>>();
    return neighbour_at<Other>(look_up<Other>(id));
  }

  /// Calls body(neighbour) for the agent at the end of a link, unless that is a child of this very call. If
  /// it has died or is too far, it calls broken(*this). Returns false, and does nothing, if the link is
  /// empty.
  template <class... Kinds>
  bool follow(Link<Kinds...> link, auto body, auto broken) {
    if (!link) return false;
    const detail::LookupResult end = look_up<Kinds...>(link);
    const double longest = world_.longest_links[batch_.kind];
    const auto visit = [&]<class Other>(const Found<Other>& other) {
      if (!other || dot(other->offset(), other->offset()) > longest * longest) return false;
      body(*other);
      return true;
    };
    if (!(visit(neighbour_at<Kinds>(end)) || ...) && !has_just_made(link)) broken(*this);
    return true;
  }
  /// The same, but a broken link fails the run.
  template <class... Kinds>
  bool follow(Link<Kinds...> link, auto body) {
    return follow(link, body, [](Agent&) { throw std::logic_error("a link has broken"); });
  }

  // These three are for rules that also run on lanes: see halo/lanes.hpp.
  template <class T>
  T each(T value) const {
    return value;
  }
  void when(bool condition, auto body) const {
    if (condition) body();
  }
  /// Returns what body(*this) does, or else zero.
  auto rarely(bool condition, auto body) { return condition ? out_of_line(body) : decltype(body(*this))(); }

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
  Vec3 random_heading() { return unit(flattened(random_direction())); }
  /// For the libraries: `direction` without its parts along flat axes, and the world's settings.
  Vec3 flattened(Vec3 direction) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (world_.size[axis] == 0) direction[axis] = 0;
    }
    return direction;
  }
  const World& world() const { return world_; }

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

  /// For the libraries: a message that the agent itself gets in the next step.
  template <class Message>
  void send_to_self(Message message) {
    send(Neighbour<Kind>(batch_.space, cache_.own, static_cast<uint32_t>(index_), {}), message);
  }

  /// Of any type.
  bool has_messages() const { return batch_.states[index_] == detail::SlotState::has_messages; }
  template <class Message>
  Inbox<Message> messages() const {
    if (!has_messages()) return {{}, 0};
    return {batch_.host->inbox(index_), world_.agent_message_bytes()};
  }

  double concentration(Grid grid) const {
    return batch_.host->concentration(detail::checked_handle(grid.index), position());
  }
  Vec3 gradient(Grid grid) const {
    return batch_.host->gradient(detail::checked_handle(grid.index), position());
  }
  /// Raises the concentration of the agent's voxel by `amount`, in equal parts over the grid's sub-steps.
  void secrete(Grid grid, double amount) {
    batch_.host->deposit(detail::checked_handle(grid.index), position(), amount, 0);
  }
  /// Each sub-step divides the concentration of the agent's voxel by one plus its part of these rates.
  void take_up(Grid grid, double rate) {
    batch_.host->deposit(detail::checked_handle(grid.index), position(), 0, rate);
  }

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
    const double given = read_meter(substance, meter);
    produce_towards(substance, metered_clearance(substance, {position(), clearance, saturation}), saturation);
    meter = substance.advances_in(step_for_pacing()) && clearance != 0
                ? Meter{position(), clearance, saturation, step_for_pacing() + 1, id().low}
                : Meter{};
    return given;
  }

  /// For halo's libraries.
  detail::TurnNotes& turn_notes() const { return notes_; }

  /// Adds a value to this step's entry in a time series. A count needs none.
  void observe(Observable observable, double value = 1) {
    batch_.host->observe(detail::checked_handle(observable.index), value);
  }

  /// Adds a row to a table of events, with the step and this agent's id and position.
  template <class Row>
  void record(EventTable<Row> table, std::type_identity_t<Row> row = {}) {
    batch_.host->record(index_, detail::checked_handle(table.index), detail::ZeroPadded(row).bytes);
  }

  /// For the engine: what the rule has decided so far.
  Vec3 target() const { return moved_ ? target_ : position(); }
  bool dead() const { return dead_; }

 private:
  friend Clock<Agent>;
  const detail::Batch& batch() const { return batch_; }

  [[gnu::noinline]] auto out_of_line(auto& body) { return body(*this); }

  double checked_range(double range) const {
    if (!(range >= 0 && range <= world_.radius)) detail::throw_bad_range(range, world_.radius);
    return range;
  }

  const detail::ExactSum& exact_sum(PairSum which) const {
    const detail::ExactSum*& sums = cache_.sums[detail::checked_handle(which.index)];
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
    if (substance.advances_in(step_for_pacing()))
      batch_.host->deposit(detail::checked_handle(substance.index), position(), mass_per_time, clearance);
  }

  /// A meter reads by how much the voxel differs from the saturation, so rounding must leave some of that.
  double metered_clearance(Substance substance, const Meter& meter) const {
    if (meter.saturation == 0) return meter.clearance;
    for (const auto& [settings, handle] : world_.substances) {
      if (handle.index == substance.index)
        return std::min(meter.clearance, 0x1p24 * detail::own_clearance(settings, world_.size));
    }
    return meter.clearance;
  }

  double read_meter(Substance substance, const Meter& meter) const {
    if (substance.mean == detail::unlisted)
      throw std::logic_error("a meter was used on a substance that is not metered; set .metered = true");
    if (meter.due == 0 || meter.owner != id().low) return 0;
    if (meter.due != step_for_pacing()) {
      throw std::logic_error(
          "a meter was used twice in a step, or not in the step after its last use; use each meter once in "
          "every step, with a clearance of 0 for no exchange");
    }
    const double mean = batch_.host->concentration(substance.mean, meter.place);
    const double clearance = metered_clearance(substance, meter);
    if (clearance < meter.clearance && meter.saturation - mean > meter.saturation / 1024) {
      throw std::range_error(
          "a meter cannot tell what a perfect source gives in the voxel of a perfect sink, or of another "
          "such "
          "source; lower their clearances");
    }
    return substance.advance_time * (clearance * (meter.saturation - mean));
  }

  template <class... Kinds>
  detail::LookupResult look_up(Id id) const {
    (detail::note<detail::LooksUp<Kind, Kinds>>(), ...);
    constexpr size_t guesses = detail::guess_count<Kind>;
    const size_t turn = lookups_++;
    const uint32_t word = batch_.columns.links[detail::grouped_index(index_, turn % guesses, guesses)];
    detail::LookupResult found;
    const auto is_among = [&](detail::LookupKind among) {
      found = {among.kind, detail::checked_guess(batch_, word, among, id)};
      return found.slot != detail::no_slot;
    };
    if ((is_among({detail::index_of<Kinds>, detail::link_base<Kind, Kinds>}) || ...)) [[likely]] {
      return found;
    }
    const std::array kinds{
        detail::LookupKind{detail::listed_index<Kinds>(), detail::link_base<Kind, Kinds>}...};
    return detail::look_up(batch_, index_, turn, guesses, kinds, id);
  }

  template <class Other>
  Found<Other> neighbour_at(detail::LookupResult found) const {
    if (found.kind != detail::index_of<Other>) return {};
    const detail::Space& space = batch_.space;
    const detail::Crowd& crowd = batch_.crowds[found.kind];
    Vec3 offset = space.difference(crowd, found.slot, cache_.own, index_);
    if (!(dot(offset, offset) < cache_.plainly_near)) [[unlikely]] {
      offset = nearest_image(offset, space.period);
      if (!(dot(offset, offset) < world_.radius * world_.radius)) return {};
    }
    return Found<Other>({space, crowd, found.slot, offset});
  }

  const World& world_;
  const detail::Batch& batch_;
  detail::BatchCache& cache_;
  size_t index_;
  Kind& fields_;
  Vec3 target_;  ///< once it has moved: until then no register is spent on it
  uint32_t sent_ = 0;
  mutable uint32_t lookups_ = 0;
  mutable detail::TurnNotes notes_;
  bool moved_ = false, dead_ = false;
};

template <class Kind>
using Self = Agent<Kind>&;

}  // namespace halo
