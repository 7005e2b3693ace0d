// The agents that one block can see, in groups, each with its indices.
//
// A group is gathered, and an index built, only when some rule first asks. Foreign agents are gathered only
// as far out as that group has ever been searched.
#pragma once

#include <optional>

#include "search/scene.hpp"

namespace halo {

class Surroundings {
 public:
  /// Each agent of a kind is either anchored or fresh. If the block keeps nothing of the kind, all are fresh.
  struct Group {
    enum class Part : uint8_t { fresh, anchored, subpopulation };

    Part part = Part::fresh;
    uint32_t kind = 0, subpopulation = 0;
    double usual_reach = 0;  ///< the longest range of any search so far, in any block

    // For the current block.
    std::optional<double> reach;  ///< out to which `members` have been gathered
    Members members;
    std::list<MemberIndex> indices;
  };

  explicit Surroundings(const SearchRules& rules);

  void enter(const Scene& scene, KeptSearch& kept);

  const Scene& scene() const { return scene_; }
  KeptSearch& kept() const { return *kept_; }
  Positions positions(uint32_t kind) const { return rules_.positions(scene_.crowds[kind]); }
  /// Past every slot of the kind that a search may give.
  uint32_t end_slot(uint32_t kind) const;

  Group& fresh(uint32_t kind) { return kinds_[kind].fresh; }
  /// Null if the block keeps nothing of this kind.
  Group* anchored(uint32_t kind) { return keeps(kind) ? &kinds_[kind].anchored : nullptr; }
  Group& subpopulation(uint32_t index) { return subpopulations_[index]; }

  /// How far an agent of the group can get from where it is now, while it stays in the group.
  double drift(const Group& group) const {
    return group.part == Group::Part::anchored ? kinds_[group.kind].drift : 0;
  }
  /// At least those that are, or may drift to, within `reach` of the box. A later call may replace them.
  const Members& members(Group& group, double reach);
  /// At least the foreign agents of the group that are within the radius of `place`. Valid until the next
  /// call.
  std::span<const uint32_t> foreign_near(const Group& group, Vec3 place);
  /// An index of members(group, reach) as they are now, for a search within `range`. `seekers` says about how
  /// many will search it: for a few, one with smaller cells will do.
  const MemberIndex& current_index(Group& group, double reach, double range, size_t seekers = SIZE_MAX);
  /// The same for a search within the sum of `reach`, `seekers_drift` and the index's own drift. That of
  /// anchored agents is kept.
  const MemberIndex& index(Group& group, double reach, size_t seekers = SIZE_MAX, double seekers_drift = 0);
  /// Those that `index` can give without building one.
  std::list<MemberIndex>& indices(Group& group) {
    return group.part == Group::Part::anchored ? kept_->kinds[group.kind].indices : group.indices;
  }

 private:
  struct Kind {
    Group fresh, anchored;
    std::optional<bool> keeps;
    double drift = 0;
  };

  bool keeps(uint32_t kind);
  bool is_worth_keeping(uint32_t kind) const;
  void review_kept(uint32_t kind);
  void gather_own(Group& group);
  /// Appends those in Members::window, of which those that may come within `reach` of `box` are needed.
  void gather_foreign(const Group& group, const Box& box, double reach, Members& members);
  void gather_listed(const Group& group, std::span<const Scene::KindSlot> agents, Members& members) const;
  const MemberIndex* suitable(std::list<MemberIndex>& indices, double reach, double range,
                              size_t seekers) const;

  const SearchRules& rules_;
  const SearchKernels& kernels_;
  Scene scene_;
  KeptSearch* kept_ = nullptr;
  std::vector<Kind> kinds_;
  std::vector<Group> subpopulations_;
  std::list<MemberIndex> spare_indices_;
  std::vector<uint64_t> anchorings_;
  std::vector<const SlotList*> lists_;
  Members near_;
};

}  // namespace halo
