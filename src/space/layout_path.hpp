// The layout of every state of an epoch. The coordinator extends it, and every node works out the same.
#pragma once

#include <deque>
#include <memory>

#include "space/layout.hpp"

namespace halo {

/// The cuts move evenly, and reach `layout` in state first_step + steps - 1. With more than one step, it must
/// have the same shape as the layout before it.
struct LayoutChange {
  uint64_t first_step = 0;  ///< the first state that the old layout does not hold
  uint64_t steps = 1;
  std::shared_ptr<const Layout> layout;
};

/// Whether they differ only in where their cuts lie.
bool same_shape(const Layout& a, const Layout& b);
/// Each cut is `share` of the way from its place in `a` to that in `b`, which has the same shape.
Layout between(const Layout& a, const Layout& b, double share);

class LayoutPath {
 public:
  LayoutPath(uint64_t first_step, std::shared_ptr<const Layout> first);

  /// Throws Corrupt unless it can follow all changes so far.
  void add(LayoutChange change);
  /// Where the changes so far end.
  const Layout& last() const { return *(changes_.empty() ? settled_ : changes_.back().layout); }
  uint64_t last_step() const { return last_step_; }
  /// A path that begins with this layout and gets those changes is the same from the step last asked for.
  const Layout& settled() const { return *settled_; }
  const std::deque<LayoutChange>& changes() const { return changes_; }

  /// Steps must not go down from call to call. The same layout is returned as the same pointer.
  const std::shared_ptr<const Layout>& at(uint64_t step);
  /// How many changes had begun by the step last asked for.
  uint64_t changes_begun() const { return ended_ + (current_ != settled_ ? 1 : 0); }

 private:
  std::shared_ptr<const Layout> settled_;  ///< before the first of changes_
  std::shared_ptr<const Layout> current_;
  std::deque<LayoutChange> changes_;
  uint64_t step_, last_step_;
  uint64_t ended_ = 0;
};

}  // namespace halo
