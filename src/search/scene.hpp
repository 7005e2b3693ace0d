// What one block sees in one state, and what it keeps of that for the next.
#pragma once

#include <list>
#include <map>

#include "search/cell_index.hpp"
#include "search/kept_pairs.hpp"
#include "search/source.hpp"

namespace halo {

/// All that the sources show, and `arrived` and `visitors`. It must last while the block is stepped.
struct Scene {
  struct KindSlot {
    uint32_t kind = 0, slot = 0;
  };

  uint64_t state = 0;
  Box box;  ///< holds every agent that the block steps; nothing that is kept outlasts a change of it
  std::span<const detail::Crowd> crowds;        ///< for each kind
  SearchSource* own = nullptr;                  ///< shows all that the block steps, but for `arrived`
  std::span<const SearchSource* const> others;  ///< all that may show an agent within the radius of `box`
  // No source shows these. Their marks are 0, and their columns are filled.
  std::span<const KindSlot> arrived;   ///< the block steps them
  std::span<const KindSlot> visitors;  ///< it only sees them
};

/// An index of some Members.
struct MemberIndex {
  CellIndex cells;
  double reach = 0;           ///< from the block's box, out to which it has all agents
  double drift = 0;           ///< how far an agent may be from where it was indexed
  Vec3 bulk;                  ///< half the size of Members::bulk
  double shortest_range = 0;  ///< for which its rows have been found not too wide
};

/// A block's indices and pairs of anchored agents. Surroundings notices when they no longer hold.
struct KeptSearch {
  struct Kind {
    std::vector<uint64_t> anchorings;  ///< of the sources, rising; empty if nothing is kept
    std::list<MemberIndex> indices;
  };
  /// What decides the pairs of a term. Terms that agree in this share them.
  struct PairKey {
    uint32_t self_kind = 0, other_kind = 0;
    double range = 0;
    bool in_contact = false;

    auto operator<=>(const PairKey&) const = default;
  };

  Box box;
  std::vector<Kind> kinds;
  std::map<PairKey, KeptPairs> pairs;

  size_t bytes() const {
    size_t total = 0;
    for (const Kind& kind : kinds) {
      for (const MemberIndex& index : kind.indices) total += index.cells.bytes();
    }
    for (const auto& [term, some] : pairs) total += some.bytes();
    return total;
  }
};

}  // namespace halo
