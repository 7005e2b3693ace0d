// A box cut in two, again and again. Each leaf carries a number: its owner, or its block.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "space/domain.hpp"

namespace halo {

class BoxTree {
 public:
  using Index = uint32_t;
  static constexpr Index root = 0;

  struct Branch {
    Box box;
    double cut = 0;
    uint32_t axis = 0;
    Index lower = 0;     ///< the part below the cut, with the rest at lower + 1; 0 in a leaf
    uint32_t value = 0;  ///< in a leaf

    bool leaf() const { return lower == 0; }
  };

  explicit BoxTree(const Box& box = {}, uint32_t value = 0) : branches_{{.box = box, .value = value}} {}

  const Branch& operator[](Index index) const { return branches_[index]; }
  /// Parents come before their children.
  const std::vector<Branch>& branches() const { return branches_; }

  /// Cuts a leaf strictly inside its box. Both halves keep its value. Returns the lower one.
  Index split(Index leaf, size_t axis, double cut);
  void set(Index leaf, uint32_t value) { branches_[leaf].value = value; }

  const Branch& leaf_at(Vec3 point) const {
    const Branch* branch = branches_.data();
    while (!branch->leaf()) branch = &branches_[branch->lower + (point[branch->axis] < branch->cut ? 0 : 1)];
    return *branch;
  }

  /// Calls visit(leaf) once for each leaf within `reach` of `box`.
  template <class Visit>
  void for_each_near(const Domain& domain, const Box& box, double reach, Visit&& visit,
                     Index from = root) const {
    const Branch& branch = branches_[from];
    if (!domain.near(branch.box, box, reach)) return;
    if (branch.leaf()) {
      visit(branch);
    } else {
      for_each_near(domain, box, reach, visit, branch.lower);
      for_each_near(domain, box, reach, visit, branch.lower + 1);
    }
  }

  void write(Bytes& out) const;
  /// Throws Corrupt, also for a value that is not below `value_limit`.
  static BoxTree read(Reader& in, uint32_t value_limit);

 private:
  std::vector<Branch> branches_;
};

}  // namespace halo
