// What a model says about itself in `setup`: its space, grids, messages, pair sums and observables.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include "halo/fields.hpp"
#include "halo/geometry.hpp"
#include "halo/pair.hpp"

namespace halo {

enum class Wall : uint8_t {
  closed,     ///< an agent that would pass it stops on it
  absorbing,  ///< an agent that passes it dies
  periodic,   ///< an agent that passes it comes in at the other side
};

enum class GridWall : uint8_t { no_flux, fixed, periodic };

/// One value for each axis, or one for all three.
template <class T>
struct PerAxis : std::array<T, 3> {
  constexpr PerAxis(T all) : std::array<T, 3>{all, all, all} {}  // NOLINT(google-explicit-constructor)
  constexpr PerAxis(T x, T y, T z) : std::array<T, 3>{x, y, z} {}
};

/// A substance that diffuses through the whole world, held as one concentration for each voxel.
struct GridSettings {
  std::string name;
  PerAxis<int> voxels = 1;
  double diffusion = 0;  ///< length squared over time
  double decay = 0;      ///< over time
  double time_step = 1;  ///< the time that passes in one step
  int sub_steps = 0;     ///< 0: as few as are stable
  PerAxis<GridWall> walls = GridWall::no_flux;
  double wall_value = 0;                ///< the concentration on a fixed wall
  std::function<double(Vec3)> initial;  ///< the first concentration at a voxel's centre; 0 if not given
  std::function<double(Vec3)> source;   ///< concentration added over time at a voxel's centre
};

/// Names a grid. World::grid makes one.
struct Grid {
  uint32_t index = detail::unlisted;
};

/// Names a time series. World::count and its siblings make one.
struct Observable {
  uint32_t index = detail::unlisted;
};

namespace detail {

struct ObservableSpec {
  enum class Type : uint8_t { count, sum, min, max, histogram };
  std::string name;
  Type type = Type::count;
  double low = 0, high = 0;
  int bins = 0;
};

}  // namespace detail

struct World {
  /// Space runs from the origin to here. A side of 0 makes the world flat.
  Vec3 size;
  PerAxis<Wall> walls = Wall::closed;
  /// Agents nearer than this are neighbours.
  double radius = 1;
  /// No agent moves, or is born, farther away in one step. Saying so spares a cluster a barrier.
  double longest_move = std::numeric_limits<double>::infinity();
  /// If not 0, positions are 32-bit fixed point: multiples of 2^-fixed_point_bits.
  int fixed_point_bits = 0;

  /// The part of space that `populate` fills; all of it unless set.
  Box populated;
  /// That part is cut into equal plots with sides of at most this; 16 radii unless set.
  double plot_side = 0;

  Grid grid(GridSettings settings) {
    grids.push_back(std::move(settings));
    return {static_cast<uint32_t>(grids.size() - 1)};
  }

  /// Declares a struct that agents send to each other.
  template <class Message>
  void message() {
    detail::index_of<Message> = static_cast<uint32_t>(messages.size());
    messages.push_back(detail::schema_of<Message>("message " + std::to_string(messages.size())));
  }

  PairSum pair_sum(PairSumSettings settings) {
    int exponent = 0;
    const double fraction = std::frexp(settings.largest_term, &exponent);
    const double quantum = fraction > 0 ? std::ldexp(1.0, exponent - (fraction == 0.5 ? 31 : 30)) : 0;
    pair_sums.push_back({quantum, settings.antisymmetric, {}});
    return {static_cast<uint32_t>(pair_sums.size() - 1), quantum};
  }

  /// Says what a neighbour nearer than `range` (0 for the radius) adds to `sum`. `term` takes a
  /// `const Pair<Self, Other>&`, returns a number or a vector, and does nothing else.
  /// A sum has at most one term for each two kinds; if antisymmetric, in either order.
  template <class Term>
  void add_term(PairSum sum, Term term, double range = 0) {
    pair_sums.at(sum.index).terms.push_back(detail::make_term(term, range, &Term::operator()));
  }

  // Each of these is taken, exactly, over what agents observe in one step.
  Observable count(std::string name) { return observable({std::move(name), Type::count}); }
  Observable sum(std::string name) { return observable({std::move(name), Type::sum}); }
  Observable min(std::string name) { return observable({std::move(name), Type::min}); }
  Observable max(std::string name) { return observable({std::move(name), Type::max}); }
  /// Values beyond either end are counted in the bin at that end.
  Observable histogram(std::string name, double low, double high, int bins) {
    return observable({std::move(name), Type::histogram, low, high, bins});
  }

  // The rest is for the engine.
  std::vector<detail::Schema> kinds;
  std::vector<detail::Schema> messages;
  std::vector<GridSettings> grids;
  std::vector<detail::PairSumSpec> pair_sums;
  std::vector<detail::ObservableSpec> observables;

  size_t letter_bytes() const {
    size_t longest = 0;
    for (const detail::Schema& schema : messages) longest = std::max<size_t>(longest, schema.bytes);
    return sizeof(detail::Letter) + (longest + 7) / 8 * 8;
  }

  uint64_t plots_along(size_t axis) const {
    return static_cast<uint64_t>(std::max(1.0, std::ceil(populated.size()[axis] / plot_side)));
  }
  uint64_t plot_count() const { return plots_along(0) * plots_along(1) * plots_along(2); }

  /// Where plot number `index` along `axis` begins.
  double plot_edge(size_t axis, uint64_t index) const {
    const uint64_t count = plots_along(axis);
    if (index == count) return populated.high[axis];
    return populated.low[axis] +
           populated.size()[axis] * static_cast<double>(index) / static_cast<double>(count);
  }

  /// Plots are numbered along x first, then y, then z.
  Box plot_box(uint64_t index) const {
    Box box;
    for (size_t axis = 0; axis < 3; ++axis) {
      const uint64_t count = plots_along(axis);
      box.low[axis] = plot_edge(axis, index % count);
      box.high[axis] = plot_edge(axis, index % count + 1);
      index /= count;
    }
    return box;
  }

 private:
  using Type = detail::ObservableSpec::Type;

  Observable observable(detail::ObservableSpec spec) {
    observables.push_back(std::move(spec));
    return {static_cast<uint32_t>(observables.size() - 1)};
  }
};

}  // namespace halo
