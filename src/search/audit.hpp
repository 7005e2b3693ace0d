// Compares every answer of the search with that of a plain one, which knows nothing of anchors, faces or
// cells.
//
// A digest shows a missed pair only if its term was not zero and some rule read it. The audit stops the
// process at any difference.
#pragma once

#include <vector>

#include "search/scene.hpp"

namespace halo {

class SearchAudit {
 public:
  explicit SearchAudit(const SearchRules& rules) : rules_(rules), agents_(rules.kinds.size()) {}

  /// Checks that no slot that is shown is vacant, and that no agent within sight is shown twice.
  void enter(const Scene& scene);

  void note_pairs(const detail::PairSumSpec& sum, const detail::PairTerm& term, const PairColumns& pairs);
  /// Each pair that counts for an agent in this page of the block must have been noted once.
  void check_sums(const detail::PairSumSpec& sum, uint32_t kind, uint32_t first_slot);

  void check_list(Scene::KindSlot asker, detail::Sought sought, double range, detail::Order order,
                  std::span<const uint32_t> slots) const;
  void check_find(Scene::KindSlot asker, uint32_t kind, Id id, uint32_t found) const;

 private:
  struct Agent {
    Vec3 position;
    uint32_t slot = 0;
    bool is_own = false;
  };
  /// The pairs of one term that were added to the sums of one page. The page's agent comes first in each.
  struct Noted {
    std::vector<std::pair<uint32_t, uint32_t>> pairs;
    size_t checked = SIZE_MAX;  ///< how many there were at the last check
  };

  void check_term(const detail::PairTerm& term, uint32_t kind, uint32_t page);
  Vec3 position(Scene::KindSlot agent) const {
    return rules_.positions(scene_.crowds[agent.kind]).at(agent.slot);
  }
  const std::byte* visible(Scene::KindSlot agent) const;
  double extent(Scene::KindSlot agent) const;
  std::vector<uint32_t> neighbours(Scene::KindSlot asker, uint32_t kind, double range) const;

  const SearchRules& rules_;
  Scene scene_;
  std::vector<std::vector<Agent>> agents_;  ///< of each kind that are within sight, by x
  std::map<std::tuple<const detail::PairTerm*, uint32_t, uint32_t>, Noted>
      noted_;  ///< by term, kind and page
};

}  // namespace halo
