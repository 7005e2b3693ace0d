#include "numerics/elimination.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "agents/exact_total.hpp"
#include "numerics/incomplete_elimination.hpp"

namespace halo {
namespace {

/// The incomplete elimination numbers its links with 32 bits.
constexpr size_t most_voxels = size_t{1} << 27;
constexpr size_t most_links = size_t{1} << 26;
constexpr double largest_result = 1e150;
constexpr uint32_t none = UINT32_MAX;

class Elimination {
 public:
  Elimination(const SubstanceRule& rule, uint64_t state, std::span<const VoxelEquation> equations,
              uint64_t most_products)
      : rule_(rule),
        state_(state),
        voxels_(rule.grid.voxels),
        equations_(equations),
        values_(equations.size()),
        is_supplied_(equations.size()),
        rank_(equations.size(), none),
        most_products_(most_products) {}

  std::vector<double> solve() && {
    settle_places_with_no_gain();
    dissect({{}, voxels_});
    static_cast<void>(std::frexp(std::ranges::max(equations_, {}, &VoxelEquation::gain).gain, &exponent_));
    const std::vector<double> scaled =
        find_links() ? eliminate() : solve_by_incomplete_elimination(rule_, state_, linked());
    for (size_t voxel = 0; voxel < values_.size(); ++voxel) {
      if (rank_[voxel] == none) continue;
      values_[voxel] = std::max(std::ldexp(scaled[rank_[voxel]], exponent_), 0.0);
      if (!(values_[voxel] <= largest_result)) rule_.fail_as_out_of_range(state_);
    }
    return std::move(values_);
  }

 private:
  /// A voxel's equation once all before it are eliminated.
  struct Row {
    Voxel voxel{};
    std::vector<uint32_t> later;  ///< the ranks of those that it is then linked to, in order
    std::vector<double> links;
    double gain = 0, removal = 0, pivot = 0;
  };

  size_t index(Voxel voxel) const {
    return voxel[0] + size_t{1} * voxels_[0] * (voxel[1] + size_t{1} * voxels_[1] * voxel[2]);
  }

  /// Calls visit(the next voxel, the link to it) for each open face.
  void for_each_link(Voxel voxel, const auto& visit) const {
    for (size_t face = 0; face < 6; ++face) {
      const size_t axis = face / 2;
      Voxel next = voxel;
      next[axis] = (voxel[axis] + voxels_[axis] + (face % 2 == 0 ? -1 : 1)) % voxels_[axis];
      const double link = equations_[index(face % 2 == 0 ? next : voxel)].links[axis];
      if (link > 0 && next != voxel) visit(next, link);
    }
  }

  /// A place is all that open faces connect. One with no gain is emptied, or levels out if it has no removal.
  void settle_places_with_no_gain() {
    std::vector<bool> is_seen(equations_.size());
    std::vector<Voxel> place;
    const auto see = [&](Voxel voxel, double /*link*/) {
      if (!is_seen[index(voxel)]) place.push_back(voxel);
      is_seen[index(voxel)] = true;
    };
    for_each_voxel({{}, voxels_}, [&](Voxel first) {
      place.clear();
      see(first, 0);
      if (place.empty()) return;
      bool gains = false, removes = false;
      ExactTotal mass;
      for (size_t done = 0; done < place.size();) {
        const Voxel voxel = place[done++];
        const VoxelEquation& equation = equations_[index(voxel)];
        gains |= equation.gain > 0;
        removes |= equation.removal > 0;
        mass.add(equation.start);
        for_each_link(voxel, see);
      }
      const double level = removes ? 0 : mass.rounded() / static_cast<double>(place.size());
      for (const Voxel voxel : place) values_[index(voxel)] = level, is_supplied_[index(voxel)] = gains;
    });
  }

  /// Ranks the halves of a range before the layer between them, which keeps the links few.
  void dissect(const VoxelRange& range) {
    if (range.count() == 0) return;
    size_t axis = 0;
    for (size_t other = 1; other < 3; ++other) {
      if (range.high[other] - range.low[other] > range.high[axis] - range.low[axis]) axis = other;
    }
    const int32_t width = range.high[axis] - range.low[axis];
    const bool is_ring = rule_.grid.walls[axis] == GridWall::periodic && width == voxels_[axis];
    VoxelRange lower = range, layer = range, upper = range;
    lower.high[axis] = layer.low[axis] = range.low[axis] + (is_ring ? 0 : width / 2);
    upper.low[axis] = layer.high[axis] = layer.low[axis] + 1;
    dissect(lower);
    dissect(upper);
    for_each_voxel(layer, [&](Voxel voxel) {
      if (!is_supplied_[index(voxel)]) return;
      rank_[index(voxel)] = static_cast<uint32_t>(rows_.size());
      rows_.push_back({.voxel = voxel});
    });
  }

  /// Eliminating a voxel links all its later neighbours to each other. It is enough to tell the first of
  /// them. False if the links are too many.
  bool find_links() {
    size_t links = 0;
    uint64_t products = 0;
    for (uint32_t own = 0; own < rows_.size(); ++own) {
      std::vector<uint32_t>& later = rows_[own].later;
      for_each_link(rows_[own].voxel, [&](Voxel next, double) {
        if (rank_[index(next)] > own) later.push_back(rank_[index(next)]);
      });
      std::ranges::stable_sort(later);
      later.erase(std::unique(later.begin(), later.end()), later.end());
      later.shrink_to_fit();
      links += later.size();
      products += later.size() * later.size() / 2;
      if (links > most_links || products > most_products_) return false;
      if (later.empty()) continue;
      std::vector<uint32_t>& inherited = rows_[later[0]].later;
      inherited.insert(inherited.end(), later.begin() + 1, later.end());
    }
    return true;
  }

  /// Takes the place of `rows_`, and ranks them anew: every other voxel first, on ever coarser lattices. An
  /// incomplete elimination then has a third of the links.
  LinkedEquations linked() {
    std::ranges::stable_sort(rows_, {}, [](const Row& row) {
      const auto [x, y, z] = row.voxel;
      const int level = std::countr_zero(static_cast<uint32_t>(x | y | z | 1 << 30));
      return 2 * level + 1 - ((x ^ y ^ z) >> level & 1);
    });
    for (uint32_t own = 0; own < rows_.size(); ++own) rank_[index(rows_[own].voxel)] = own;
    LinkedEquations all;
    for (const Row& row : std::exchange(rows_, {})) {
      const uint32_t own = rank_[index(row.voxel)];
      all.gains.push_back(std::ldexp(equations_[index(row.voxel)].gain, -exponent_));
      all.removals.push_back(equations_[index(row.voxel)].removal);
      for_each_link(row.voxel, [&](Voxel next, double link) {
        if (rank_[index(next)] > own) all.links.push_back({own, rank_[index(next)], link});
      });
    }
    return all;
  }

  std::vector<double> eliminate() {
    struct Link {
      uint32_t row, index;
    };
    std::vector<std::vector<Link>> arriving(rows_.size());  // each eliminated row waits at its next link
    std::vector<double> links(rows_.size());
    for (uint32_t own = 0; own < rows_.size(); ++own) {
      Row& row = rows_[own];
      row.gain = std::ldexp(equations_[index(row.voxel)].gain, -exponent_);
      row.removal = equations_[index(row.voxel)].removal;
      for_each_link(row.voxel, [&](Voxel next, double link) {
        if (rank_[index(next)] > own) links[rank_[index(next)]] += link;
      });
      for (const auto [earlier, at] : std::exchange(arriving[own], {})) {
        const Row& from = rows_[earlier];
        const double share = from.links[at] / from.pivot;
        row.gain += share * from.gain;
        row.removal += share * from.removal;
        for (size_t i = at + 1; i < from.later.size(); ++i) links[from.later[i]] += share * from.links[i];
        if (at + 1 < from.later.size()) arriving[from.later[at + 1]].push_back({earlier, at + 1});
      }
      row.pivot = row.removal;
      row.links.reserve(row.later.size());
      for (const uint32_t next : row.later)
        row.pivot += row.links.emplace_back(std::exchange(links[next], 0));
      if (!(row.pivot >= least_pivot)) rule_.fail_as_out_of_range(state_);
      if (!row.later.empty()) arriving[row.later[0]].push_back({own, 0});
    }
    std::vector<double> scaled(rows_.size());
    for (size_t own = rows_.size(); own-- > 0;) {
      const Row& row = rows_[own];
      scaled[own] = row.gain / row.pivot;
      for (size_t i = 0; i < row.later.size(); ++i)
        scaled[own] += (row.links[i] / row.pivot) * scaled[row.later[i]];
    }
    return scaled;
  }

  const SubstanceRule& rule_;
  uint64_t state_;
  Voxel voxels_;
  std::span<const VoxelEquation> equations_;
  std::vector<double> values_;
  std::vector<bool> is_supplied_;  ///< the voxel's place has a gain
  std::vector<uint32_t> rank_;     ///< of each such voxel in `rows_`
  std::vector<Row> rows_;
  uint64_t most_products_;
  int exponent_ = 0;  ///< of the largest gain
};

}  // namespace

void require_few_voxels(const SubstanceRule& rule, uint64_t state) {
  if (VoxelRange{{}, rule.grid.voxels}.count() > most_voxels) rule.fail_as_too_large(state);
}

std::vector<double> solve_by_elimination(const SubstanceRule& rule, uint64_t state,
                                         std::span<const VoxelEquation> equations, uint64_t most_products) {
  require_few_voxels(rule, state);
  return Elimination(rule, state, equations, most_products).solve();
}

}  // namespace halo
