// What an agent sees of others: its neighbours and its messages. None of it outlives the rule.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstddef>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "halo/detail/abi.hpp"
#include "halo/detail/effects.hpp"
#include "halo/detail/errors.hpp"
#include "halo/detail/terms.hpp"
#include "halo/detail/totals.hpp"
#include "halo/fields.hpp"

namespace halo {

namespace detail {

struct Always {
  bool operator()(const auto& /*neighbour*/) const { return true; }
};

/// With `a < b || a > b`, g++ would reuse the comparison as a branch where Neighbours::best needs none.
template <class Key>
bool is_less_or_greater(Key a, Key b) {
  if constexpr (std::is_floating_point_v<Key>) {
    return std::islessgreater(a, b);
  } else {
    return a != b;
  }
}

/// g++ would store the two words and load them as one, which waits until all earlier work is done.
inline Sought in_one_register(Sought sought) {
  static_assert(std::endian::native == std::endian::little);
  return std::bit_cast<Sought>(uint64_t{sought.subpopulation} << 32 | sought.kind);
}

}  // namespace detail

template <class Kind>
class Found;

/// Another agent, as it was when the step began. `->` reaches its visible fields.
template <class Kind>
class Neighbour {
 public:
  using KindOfAgent = Kind;

  Neighbour(const detail::Space& space, const detail::Crowd& crowd, uint32_t slot, Vec3 offset)
      : space_(&space), crowd_(&crowd), x_(offset.x), y_(offset.y), z_(offset.z), slot_(slot) {}

  const Visible<Kind>* operator->() const {
    return reinterpret_cast<const Visible<Kind>*>(crowd_->visible) + slot_;
  }
  Id id() const { return crowd_->ids[slot_]; }
  Vec3 position() const { return space_->position(*crowd_, slot_); }
  /// From the agent to this neighbour, by the shortest way round periodic walls.
  Vec3 offset() const { return {x_, y_, z_}; }
  double distance() const { return length(offset()); }

 private:
  friend class Found<Kind>;
  Neighbour() = default;

  // g++ 12 keeps a const variable in memory, and stalls on reading it back, unless a member is mutable.
  const detail::Space* space_ = nullptr;
  const detail::Crowd* crowd_ = nullptr;
  double x_ = 0, y_ = 0, z_ = 0;
  mutable size_t slot_ = 0;
};

/// A neighbour or nothing. It reads like a std::optional, which would be copied through memory.
template <class Kind>
class Found {
 public:
  Found() = default;
  explicit Found(const Neighbour<Kind>& neighbour) : neighbour_(neighbour) {}

  bool has_value() const { return neighbour_.crowd_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  /// Both throw if there is none.
  const Neighbour<Kind>& operator*() const {
    if (!has_value()) detail::throw_out_of_range("it used a neighbour that was not found; test it first");
    return neighbour_;
  }
  const Neighbour<Kind>* operator->() const { return &**this; }

 private:
  Neighbour<Kind> neighbour_;
};

/// All neighbours of one kind. Nothing is searched for until something is asked.
///
/// Loops and indices go in order of id. So, to all appearances, do the members that take a function, but they
/// skip the sorting unless the function has side effects, such as a random draw.
template <class Kind>
class Neighbours {
  /// Where the agent is, and what it takes to measure from there.
  struct Viewpoint {
    const detail::Space* space;
    const detail::Crowd* crowd;
    Vec3 position;
    bool is_near_wall;  ///< a periodic one
  };

 public:
  struct Iterator {
    std::span<const uint32_t> slots;
    Viewpoint from;
    size_t at;

    Neighbour<Kind> operator*() const {
      if (at >= slots.size()) detail::throw_no_such_neighbour(at, slots.size());
      const uint32_t slot = slots[at];
      const Vec3 offset = from.space->position(*from.crowd, slot) - from.position;
      return {*from.space, *from.crowd, slot,
              from.is_near_wall ? nearest_image(offset, from.space->period) : offset};
    }
    void operator++() { ++at; }
    bool operator==(const Iterator& other) const { return at == other.at; }
  };

  /// `among` is null if the whole kind is sought.
  Neighbours(const detail::Batch& batch, size_t agent, detail::Sought sought, double range,
             const detail::SubpopulationSpec* among = nullptr)
      : batch_(&batch), agent_(agent), sought_(sought), range_(range), among_(among) {}

  Iterator begin() const { return in(detail::Order::by_id).begin(); }
  Iterator end() const { return in(detail::Order::by_id).end(); }
  size_t size() const { return slots_in(detail::Order::any).size(); }
  bool empty() const { return size() == 0; }
  /// Throws if there is no such neighbour.
  Neighbour<Kind> operator[](size_t index) const {
    return *Iterator{slots_in(detail::Order::by_id), viewpoint(), index};
  }

  /// Stops at the first that passes.
  bool any(auto test) const {
    for (const Neighbour<Kind> other : in_order_for(test)) {
      if (test(other)) return true;
    }
    return false;
  }

  size_t count(auto test) const {
    size_t found = 0;
    for (const Neighbour<Kind> other : in_order_for(test)) found += test(other) ? 1 : 0;
    return found;
  }

  // Each of these chooses one of those that pass the test, if any does. Ties go to the lower id.
  // `key` gives a number, and NaN is an error.
  template <class Test = detail::Always>
  Found<Kind> nearest(Test test = {}) const {
    return min([](Neighbour<Kind> other) { return dot(other.offset(), other.offset()); }, test);
  }
  template <class Test = detail::Always>
  Found<Kind> min(auto key, Test test = {}) const {
    return best(key, test, [](auto a, auto b) { return a < b; });
  }
  template <class Test = detail::Always>
  Found<Kind> max(auto key, Test test = {}) const {
    return best(key, test, [](auto a, auto b) { return a > b; });
  }

  /// Integers and bools give a 64-bit integer, which wraps round. Other numbers give a double, and vectors a
  /// Vec3: the exact sum, rounded once.
  auto sum(auto term) const {
    using Term = std::remove_cvref_t<decltype(term(std::declval<Neighbour<Kind>>()))>;
    const Range all = in_order_for(term);
    if constexpr (std::is_integral_v<Term>) {
      uint64_t total = 0;
      for (const Neighbour<Kind> other : all) total += static_cast<uint64_t>(term(other));
      constexpr bool is_unsigned = std::is_unsigned_v<Term> && sizeof(Term) == sizeof total;
      return static_cast<std::conditional_t<is_unsigned, uint64_t, int64_t>>(total);
    } else if constexpr (std::is_floating_point_v<Term>) {
      std::vector<double> rest;
      detail::RealTotal total(rest);
      for (const Neighbour<Kind> other : all) total.add(term(other));
      return total.result(*batch_->host);
    } else {
      std::array<std::vector<double>, 3> rest;
      detail::RealTotal x(rest[0]), y(rest[1]), z(rest[2]);
      for (const Neighbour<Kind> other : all) {
        const Term value = term(other);
        x.add(value.x);
        y.add(value.y);
        z.add(value.z);
      }
      return Vec3{x.result(*batch_->host), y.result(*batch_->host), z.result(*batch_->host)};
    }
  }

 private:
  struct Range {
    std::span<const uint32_t> slots;
    Viewpoint from;

    Iterator begin() const { return {slots, from, 0}; }
    Iterator end() const { return {slots, from, slots.size()}; }
  };

  Viewpoint viewpoint() const {
    const detail::Space& space = batch_->space;
    const Vec3 position = space.position(batch_->crowds[batch_->kind], batch_->first + agent_);
    // The margin covers rounding. If the axis does not repeat, both sides of the comparison are infinite.
    const auto is_near = [&](double at, double period) {
      return std::abs(at - 0.5 * period) > (0.5 - 0x1p-40) * period - range_;
    };
    return {&space, &batch_->crowds[sought_.kind], position,
            is_near(position.x, space.period.x) || is_near(position.y, space.period.y) ||
                is_near(position.z, space.period.z)};
  }

  std::span<const uint32_t> slots_in(detail::Order order) const {
    if (!has_list_ || order > order_) {
      // A subpopulation's test may throw, and must do so for the lowest id.
      order_ = among_ != nullptr ? detail::Order::by_id : order;
      slots_ = batch_->host->neighbours(agent_, detail::in_one_register(sought_), range_, order_);
      if (among_ != nullptr && !slots_.empty())
        among_->test_again(batch_->crowds[sought_.kind].visible, slots_);
      has_list_ = true;
    }
    return slots_;
  }

  Range in(detail::Order order) const { return {slots_in(order), viewpoint()}; }

  [[gnu::always_inline]] Range in_order_for(const auto&... functions) const {
    const bool order_is_hidden = (detail::has_no_effects<Neighbour<Kind>>(functions) && ...);
    return in(order_is_hidden ? detail::Order::any : detail::Order::by_id);
  }

  Found<Kind> best(auto& key, auto& test, auto is_better) const {
    using Key = std::remove_cvref_t<decltype(key(std::declval<Neighbour<Kind>>()))>;
    static_assert(std::is_arithmetic_v<Key> || std::is_enum_v<Key>, "the key of min or max must be a number");
    constexpr size_t none = SIZE_MAX;
    const Range all = in_order_for(key, test);
    size_t chosen = none;
    Key chosen_key{};
    for (Iterator next = all.begin(); next != all.end(); ++next) {
      const Neighbour<Kind> other = *next;
      if (!test(other)) continue;
      const Key its_key = key(other);
      if (chosen == none || !detail::is_less_or_greater(its_key, chosen_key)) [[unlikely]] {
        if constexpr (std::is_floating_point_v<Key>) {
          if (std::isnan(its_key))
            detail::throw_out_of_range("the key of min or max was NaN for a neighbour");
        }
        if (chosen == none || other.id() < all.from.crowd->ids[all.slots[chosen]]) chosen = next.at;
        chosen_key = its_key;
        continue;
      }
      // With no branch: a new best comes too often, and too irregularly, to be predicted.
      chosen += (next.at - chosen) & -static_cast<size_t>(is_better(its_key, chosen_key));
      chosen_key = is_better(its_key, chosen_key) ? its_key : chosen_key;
    }
    return chosen == none ? Found<Kind>() : Found<Kind>(*Iterator{all.slots, all.from, chosen});
  }

  const detail::Batch* batch_;
  size_t agent_;
  detail::Sought sought_;
  double range_;
  const detail::SubpopulationSpec* among_;
  // The host's last answer.
  mutable bool has_list_ = false;
  mutable detail::Order order_ = detail::Order::any;
  mutable std::span<const uint32_t> slots_;
};

/// A message that has arrived. `->` reaches its fields.
template <class Message>
class Received {
 public:
  explicit Received(const std::byte* agent_message)
      : agent_message_(reinterpret_cast<const detail::AgentMessage*>(agent_message)) {}

  const Message* operator->() const { return reinterpret_cast<const Message*>(agent_message_ + 1); }
  Id sender() const { return agent_message_->from; }

 private:
  const detail::AgentMessage* agent_message_;
};

/// The messages of one type sent to an agent in the last step: in order of sender's id, then as sent.
template <class Message>
class Inbox {
 public:
  struct Iterator {
    std::span<const std::byte> rest;
    size_t stride;

    Received<Message> operator*() const {
      if (rest.empty()) detail::throw_out_of_range("it read a message that is not there; test empty() first");
      return Received<Message>(rest.data());
    }
    void operator++() {
      if (!rest.empty()) *this = Inbox(rest.subspan(stride), stride).begin();
    }
    bool operator==(const Iterator& other) const { return rest.size() == other.rest.size(); }
  };

  Inbox(std::span<const std::byte> agent_messages, size_t stride)
      : agent_messages_(agent_messages), stride_(stride) {}

  Iterator begin() const {
    auto rest = agent_messages_;
    while (!rest.empty() && reinterpret_cast<const detail::AgentMessage*>(rest.data())->type !=
                                detail::message_index_of<Message>) {
      rest = rest.subspan(stride_);
    }
    return {rest, stride_};
  }
  Iterator end() const { return {{}, stride_}; }
  bool empty() const { return begin() == end(); }

 private:
  std::span<const std::byte> agent_messages_;
  size_t stride_;
};

}  // namespace halo
