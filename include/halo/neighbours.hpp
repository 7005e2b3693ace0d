// What an agent sees of others: its neighbours and its messages. None of it outlives the rule.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstring>
#include <span>

#include "halo/detail/abi.hpp"
#include "halo/detail/errors.hpp"
#include "halo/fields.hpp"

namespace halo {

template <class Kind>
class Found;

/// Another agent, as it was when the step began. `->` reaches its visible fields.
template <class Kind>
class Neighbour {
 public:
  Neighbour(const detail::Crowd& crowd, const detail::Sighting& seen)
      : crowd_(&crowd), x_(seen.offset.x), y_(seen.offset.y), z_(seen.offset.z), index_(seen.index) {}

  const Visible<Kind>* operator->() const {
    return reinterpret_cast<const Visible<Kind>*>(crowd_->visible) + index_;
  }
  Id id() const { return crowd_->ids[index_]; }
  Vec3 position() const {
    const size_t at = index_ * crowd_->stride;
    return {crowd_->x[at], crowd_->y[at], crowd_->z[at]};
  }
  /// From the agent to this neighbour, by the shortest way round periodic walls.
  Vec3 offset() const { return {x_, y_, z_}; }
  double distance() const { return length(offset()); }

 private:
  friend class Found<Kind>;
  Neighbour() = default;

  // g++ 12 keeps a const variable in memory, and stalls on reading it back, unless a member is mutable.
  const detail::Crowd* crowd_ = nullptr;
  double x_ = 0, y_ = 0, z_ = 0;
  mutable size_t index_ = 0;
};

/// A neighbour or nothing. It reads like a std::optional, which would be copied through memory.
template <class Kind>
class Found {
 public:
  Found() = default;
  Found(const detail::Crowd& crowd, const detail::Sighting& seen) : neighbour_(crowd, seen) {}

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

/// All neighbours of one kind, in order of id.
template <class Kind>
class Neighbours {
 public:
  struct Iterator {
    const detail::Crowd* crowd;
    std::span<const detail::Sighting> all;
    size_t at;

    Neighbour<Kind> operator*() const { return Neighbours(*crowd, all)[at]; }
    void operator++() { ++at; }
    bool operator==(const Iterator& other) const { return at == other.at; }
  };

  Neighbours(const detail::Crowd& crowd, std::span<const detail::Sighting> all) : crowd_(&crowd), all_(all) {}

  Iterator begin() const { return {crowd_, all_, 0}; }
  Iterator end() const { return {crowd_, all_, all_.size()}; }
  size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }
  /// Throws if there is no such neighbour.
  Neighbour<Kind> operator[](size_t index) const {
    if (index >= all_.size()) detail::throw_no_such_neighbour(index, all_.size());
    return {*crowd_, all_[index]};
  }

  bool any(auto test) const {
    for (const Neighbour<Kind> other : *this) {
      if (test(other)) return true;
    }
    return false;
  }

  size_t count(auto test) const {
    size_t found = 0;
    for (const Neighbour<Kind> other : *this) found += test(other) ? 1 : 0;
    return found;
  }

 private:
  const detail::Crowd* crowd_;
  std::span<const detail::Sighting> all_;
};

/// A message that has arrived. `->` reaches its fields.
template <class Message>
class Received {
 public:
  explicit Received(const std::byte* letter) : letter_(reinterpret_cast<const detail::Letter*>(letter)) {}

  const Message* operator->() const { return reinterpret_cast<const Message*>(letter_ + 1); }
  Id sender() const { return letter_->from; }

 private:
  const detail::Letter* letter_;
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

  Inbox(std::span<const std::byte> letters, size_t stride) : letters_(letters), stride_(stride) {}

  Iterator begin() const {
    auto rest = letters_;
    while (!rest.empty() &&
           reinterpret_cast<const detail::Letter*>(rest.data())->type != detail::index_of<Message>) {
      rest = rest.subspan(stride_);
    }
    return {rest, stride_};
  }
  Iterator end() const { return {{}, stride_}; }
  bool empty() const { return begin() == end(); }

 private:
  std::span<const std::byte> letters_;
  size_t stride_;
};

}  // namespace halo
