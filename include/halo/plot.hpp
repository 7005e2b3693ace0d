// One box of space, as `populate` fills it. Plots know nothing of each other, so a node makes only its own.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <stdexcept>
#include <vector>

#include "halo/detail/abi.hpp"
#include "halo/detail/padding.hpp"
#include "halo/places.hpp"
#include "halo/random.hpp"
#include "halo/world.hpp"

namespace halo {

/// The points origin + spacing * (i, j, k), for all whole numbers i, j and k.
struct LatticeSettings {
  PerAxis<double> spacing = 1;
  Vec3 origin;
};

struct LatticeSite {
  Vec3 position;
  std::array<int64_t, 3> index{};
};

class Plot : public Random {
 public:
  /// `owner` and `key` decide its random numbers and its agents' ids. The high half of `owner` is the seed,
  /// and its low half less `index` is the same for all plots of the box.
  [[gnu::noinline]] Plot(const detail::Plots& plots, uint64_t index, Id owner, uint64_t key,
                         detail::Nursery& nursery)
      : Random(owner, key),
        whole_(plots.whole),
        box_(plots.box(index)),
        ends_at_wall_(plots.ends_at_wall),
        seed_(owner.high),
        index_(index),
        count_(plots.count()),
        first_owner_(owner.low - index),
        share_key_(key + detail::share_key),
        nursery_(nursery) {}

  const Box& box() const { return box_; }
  uint64_t seed() const { return seed_; }
  using HasSeedOfRun = void;  ///< so a static may be made from it

  /// True for exactly one plot, if the point is in the populated part of the world. An upper face of that
  /// counts only if it is a closed or absorbing wall. On a flat axis only 0 is inside.
  bool contains(Vec3 point) const { return spans(0, point.x) && spans(1, point.y) && spans(2, point.z); }

  /// This plot's part of `total`. The parts differ by at most one, and add up to `total` exactly.
  /// Every plot is as likely as any other to get a larger part. Equal totals are dealt alike.
  uint64_t share(uint64_t total) const { return shares_of(index_ + 1, total) - shares_of(index_, total); }
  /// The sum of the earlier plots' parts. Counting on from it numbers the agents from 0 to `total` - 1.
  uint64_t share_before(uint64_t total) const { return shares_of(index_, total); }

  /// The sites of a lattice that this plot contains, along x first, then y, then z. Those on an upper face
  /// of the populated box, give or take rounding, are left out: round a periodic wall they would be there
  /// twice.
  std::vector<LatticeSite> lattice(const LatticeSettings& settings) const {
    const auto xs = layers(settings, 0), ys = layers(settings, 1), zs = layers(settings, 2);
    std::vector<LatticeSite> sites;
    sites.reserve(xs.size() * ys.size() * zs.size());
    for (const Layer& z : zs) {
      for (const Layer& y : ys) {
        for (const Layer& x : xs) sites.push_back({{x.at, y.at, z.at}, {x.index, y.index, z.index}});
      }
    }
    return sites;
  }

  /// The indices of this plot's places, rising. Each place has exactly one plot, on an upper face too.
  /// Throws if any is outside the part of the world that is being populated.
  std::vector<uint64_t> indices(const Places& places) const {
    for (size_t axis = 0; axis < 3 && places.size() != 0; ++axis) {
      if (places.bounds().low[axis] < whole_.low[axis] || places.bounds().high[axis] > whole_.high[axis])
        throw std::out_of_range("some places are outside the part of the world that is being populated");
    }
    std::vector<uint64_t> found = places.touching(box_);
    std::erase_if(found, [&](uint64_t index) {
      const Vec3 place = places[index];
      const auto is_next_plots = [&](size_t axis) {
        return place[axis] == box_.high[axis] && place[axis] != whole_.high[axis];
      };
      return is_next_plots(0) || is_next_plots(1) || is_next_plots(2);
    });
    return found;
  }

  Vec3 random_position() {
    return {uniform(box_.low.x, box_.high.x), uniform(box_.low.y, box_.high.y),
            uniform(box_.low.z, box_.high.z)};
  }

  /// Adds an agent in the plot or on its faces, and returns its id.
  template <class Kind>
  Id add(const Kind& agent, Vec3 position) {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (!(box_.low[axis] <= position[axis] && position[axis] <= box_.high[axis])) {
        throw std::out_of_range(
            "populate placed an agent outside its plot; test plot.contains(position) first");
      }
    }
    const Id id = next_child_id();
    nursery_.add(detail::listed_index<Kind>(), id, position, detail::ZeroPadded(agent).bytes.data());
    return id;
  }

 private:
  struct Layer {
    int64_t index;
    double at;
  };

  bool spans(size_t axis, double at) const {
    if (at == whole_.high[axis] && ends_at_wall_[axis]) return at == box_.high[axis];
    return at == box_.low[axis] || (box_.low[axis] < at && at < box_.high[axis]);
  }

  /// The parts of the first `plots` together. What does not divide evenly is split between the two halves of
  /// all plots, then between their halves, and so on. Each split is in proportion, and rounded up or down at
  /// random, by a draw that is the same in every plot.
  [[gnu::noinline]] uint64_t shares_of(uint64_t plots, uint64_t total) const {
    __extension__ using Wide = unsigned __int128;
    uint64_t sum = total / count_ * plots, extras = total % count_;
    for (uint64_t low = 0, high = count_; extras != 0 && plots != low;) {
      if (plots == high) return sum + extras;
      const uint64_t size = high - low, middle = low + size / 2;
      const uint64_t rounding = Random({total, first_owner_ + middle}, share_key_).pick(size);
      const auto below = static_cast<uint64_t>((Wide{extras} * (middle - low) + rounding) / size);
      if (plots < middle) {
        high = middle;
        extras = below;
      } else {
        low = middle;
        sum += below;
        extras -= below;
      }
    }
    return sum;
  }

  // The divisions only bound the search. Each layer's own coordinate decides, alike in every plot.
  std::vector<Layer> layers(const LatticeSettings& settings, size_t axis) const {
    const double spacing = settings.spacing[axis], origin = settings.origin[axis];
    if (whole_.low[axis] == whole_.high[axis]) return {{0, whole_.low[axis]}};
    const double first = std::floor((box_.low[axis] - origin) / spacing) - 1;
    const double last = std::ceil((box_.high[axis] - origin) / spacing) + 1;
    if (!(spacing > 0 && std::isfinite(spacing) && first > -0x1p40 && last < 0x1p40))
      throw std::invalid_argument(
          "a lattice needs a finite spacing above 0, and an origin within 2^40 sites");
    std::vector<Layer> found;
    for (auto index = static_cast<int64_t>(first); index <= static_cast<int64_t>(last); ++index) {
      const double at = origin + spacing * static_cast<double>(index);
      if (spans(axis, at) && whole_.high[axis] - at > spacing * 0x1p-20) found.push_back({index, at});
    }
    return found;
  }

  Box whole_, box_;
  std::array<bool, 3> ends_at_wall_;
  uint64_t seed_, index_, count_, first_owner_, share_key_;
  detail::Nursery& nursery_;
};

}  // namespace halo
