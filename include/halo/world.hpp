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

#include "halo/detail/terms.hpp"
#include "halo/fields.hpp"
#include "halo/geometry.hpp"
#include "halo/pair.hpp"
#include "halo/substance.hpp"
#include "halo/triggers.hpp"
#include "halo/walls.hpp"

namespace halo {

class Plot;

/// A signal that diffuses slowly, held as one concentration for each voxel. For fast diffusion, or rates
/// that do not depend on the voxels and the step, see SubstanceSettings.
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
  double uptake_warning = 0;  ///< has no effect; stored runs whose sources set it must still compile
};

/// What a model's numbers mean. They label exports and plots, and change no result.
struct Units {
  struct Of {
    std::string name, unit;
  };
  std::string length;    ///< such as "µm"
  std::string time;      ///< such as "min". Without it, results have only the steps' numbers
  double time_step = 1;  ///< the time that passes in one step
  std::vector<Of> of;    ///< of fields, grids, substances and observables
};

/// Names a grid. World::grid makes one.
struct Grid {
  uint32_t index = detail::unlisted;
};

/// Names a time series. World::count and its siblings make one.
struct Observable {
  uint32_t index = detail::unlisted;
};

/// Names a table that rules add rows to. World::table makes one.
template <class Row>
struct EventTable {
  uint32_t index = detail::unlisted;
};

/// Names the agents of a kind that pass a test. World::subpopulation makes one.
template <class Kind>
struct Subpopulation {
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

/// Without spaces and unnamed namespaces, which compilers spell differently.
template <class T>
HALO_DETAIL_ONLY_IN_SETUP std::string name_of_type() {
  std::string name = __PRETTY_FUNCTION__;
  name.erase(0, name.find("T = ") + 4);
  name.erase(std::min(name.find(';'), name.rfind(']')));
  for (const std::string unwanted : {"{anonymous}::", "(anonymous namespace)::", " "}) {
    for (size_t at = 0; (at = name.find(unwanted)) != std::string::npos;) name.erase(at, unwanted.size());
  }
  return name;
}

struct ReadingSpec {
  uint32_t observable = 0;
  int64_t lag = 0;
  double at_first = 0;
};

struct LongMove {
  uint32_t kind = 0;
  double distance = 0;
  Trigger trigger;
};

struct Addition {
  Trigger trigger;
  Box box;
  std::function<void(Plot&)> fill;
};

struct GridChange {
  Trigger trigger;
  uint32_t grid = 0;
  Box box;
  std::function<double(double, Vec3)> new_value;
};

struct Hold {
  Trigger trigger;
  uint32_t grid = 0;
  std::function<double(uint64_t, Vec3)> value;
  bool is_constant = false;  ///< given as a number, and not as a curve
};

/// A box cut into equal plots, which are numbered along x first, then y, then z.
struct Plots {
  Box whole;
  double longest_side = 0;
  /// For each axis: whether the upper face of `whole` is a wall that an agent can stand on.
  std::array<bool, 3> ends_at_wall{};

  [[gnu::noinline]] uint64_t along(size_t axis) const {
    return static_cast<uint64_t>(std::max(1.0, std::ceil(whole.size()[axis] / longest_side)));
  }
  uint64_t count() const { return along(0) * along(1) * along(2); }

  /// Where plot number `index` along `axis` begins.
  double edge(size_t axis, uint64_t index) const {
    const uint64_t count = along(axis);
    if (index == count) return whole.high[axis];
    return whole.low[axis] + whole.size()[axis] * static_cast<double>(index) / static_cast<double>(count);
  }

  Box box(uint64_t index) const {
    Box box;
    for (size_t axis = 0; axis < 3; ++axis) {
      const uint64_t count = along(axis);
      box.low[axis] = edge(axis, index % count);
      box.high[axis] = edge(axis, index % count + 1);
      index /= count;
    }
    return box;
  }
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
  // Off, since it rounds every move, and the world must fit 32 bits. It halves a position in the halo; with
  // float terms too, `spheres` took 58.6 ns an update against 60.6. Turn it on if the network limits a run.
  // See journal/positions.md.
  /// If not 0, positions are 32-bit fixed point: multiples of 2^-fixed_point_bits.
  int fixed_point_bits = 0;

  /// The part of space that `populate` fills; all of it unless set.
  Box populated;
  /// That part is cut into equal plots with sides of at most this; 16 radii unless set.
  double plot_side = 0;

  Units units;

  HALO_DETAIL_ONLY_IN_SETUP Grid grid(GridSettings settings) {
    grids.push_back(std::move(settings));
    return {static_cast<uint32_t>(grids.size() - 1)};
  }

  HALO_DETAIL_ONLY_IN_SETUP Substance substance(SubstanceSettings settings) {
    const auto add_grid = [&](std::string name) {
      return grid({.name = std::move(name), .voxels = settings.voxels, .walls = settings.walls}).index;
    };
    Substance handle{.index = add_grid(settings.name),
                     .every = static_cast<uint32_t>(settings.every),
                     .advance_time = settings.every * settings.time_step};
    if (settings.metered) handle.mean = add_grid(settings.name + "_mean");
    substances.push_back({std::move(settings), handle});
    return handle;
  }

  HALO_DETAIL_ONLY_IN_SETUP void reaction(Reaction settings) { reactions.push_back(std::move(settings)); }

  /// Declares a struct that agents send to each other.
  template <class Message>
  HALO_DETAIL_ONLY_IN_SETUP void message() {
    detail::message_index_of<Message> = static_cast<uint32_t>(messages.size());
    messages.push_back(detail::schema_of<Message>("message " + detail::name_of_type<Message>()));
  }

  HALO_DETAIL_ONLY_IN_SETUP PairSum pair_sum(PairSumSettings settings) {
    int exponent = 0;
    const double fraction = std::frexp(settings.largest_term, &exponent);
    const double quantum = fraction > 0 ? std::ldexp(1.0, exponent - (fraction == 0.5 ? 31 : 30)) : 0;
    pair_sums.push_back({quantum, settings.antisymmetric, {}});
    return {static_cast<uint32_t>(pair_sums.size() - 1), quantum};
  }

  /// Says what a neighbour nearer than `range` (by default the radius), or one in_contact_within(range), adds
  /// to `sum`. `term` takes a `const Pair<Self, Other>&`, returns a number or a vector, and does nothing
  /// else. A sum has at most one term for each two kinds; if antisymmetric, in either order.
  template <class Term>
  HALO_DETAIL_ONLY_IN_SETUP void add_term(PairSum sum, Term term, TermRange range = {}) {
    detail::PairTerm& added =
        pair_sums.at(sum.index).terms.emplace_back(detail::make_term(term, range, &Term::operator()));
    added.self_extents = extents[added.self_kind];
    added.other_extents = extents[added.other_kind];
  }

  /// Says how far from its position an agent can touch others, for terms that are in_contact_within.
  /// `function` takes a `const Visible<Kind>&`, returns a number, and does nothing else.
  /// A second one for the kind holds only for the terms that are added after it.
  template <class Kind>
  HALO_DETAIL_ONLY_IN_SETUP void extent(auto function) {
    const uint32_t kind = detail::listed_index<Kind>();
    const bool replaces_another = bool(extents[kind]);
    extents[kind] = detail::make_extents<Kind>(function);
    extents[kind].replaces_another = replaces_another;
    extents[kind].serial = ++extents_declared;
  }

  /// The agents for which `test` is true as a step begins. They get an index of their own, so a search for
  /// them with Self::neighbours does not meet the others. `test` takes a `const Visible<Kind>&`, and does
  /// nothing else.
  template <class Kind>
  HALO_DETAIL_ONLY_IN_SETUP Subpopulation<Kind> subpopulation(auto test) {
    subpopulations.push_back(detail::make_subpopulation<Kind>(test));
    return {static_cast<uint32_t>(subpopulations.size() - 1)};
  }

  /// A Link that an agent of this kind follows is broken if it is longer. Without this, it is broken once its
  /// ends are no longer neighbours.
  template <class Kind>
  void longest_link(double length) {
    longest_links[detail::listed_index<Kind>()] = length;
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

  /// A table of events, which every run of the model records. `Row` is a struct such as a message is.
  template <class Row>
  HALO_DETAIL_ONLY_IN_SETUP EventTable<Row> table(const std::string& name) {
    event_tables.push_back(detail::schema_of<Row>(name));
    return {static_cast<uint32_t>(event_tables.size() - 1)};
  }

  /// Lets rules and conditions read what was observed `lag` steps earlier. No node can be further than that
  /// ahead of the slowest, so a long lag is cheaper. Until there is such a step, rules read `at_first`.
  HALO_DETAIL_ONLY_IN_SETUP Reading reading(Observable observable, int64_t lag, double at_first = 0) {
    readings.push_back({observable.index, lag, at_first});
    return {static_cast<uint32_t>(readings.size() - 1)};
  }
  /// Fires once, in the first step in which the condition holds.
  HALO_DETAIL_ONLY_IN_SETUP Trigger when(Condition condition) {
    conditions.push_back(std::move(condition));
    return {.condition = static_cast<uint32_t>(conditions.size() - 1), .times = 1};
  }

  /// Calls `fill` for each plot of `box`, like populate. The agents are born in that step.
  void add_agents(Trigger trigger, Box box, std::function<void(Plot&)> fill) {
    additions.push_back({trigger, box, std::move(fill)});
  }
  /// Each voxel whose centre is in `box` becomes new_value(its value, its centre).
  void change_grid(Trigger trigger, Grid grid, Box box, std::function<double(double, Vec3)> new_value) {
    grid_changes.push_back({trigger, grid.index, box, std::move(new_value)});
  }
  void change_grid(Trigger trigger, Substance substance, Box box,
                   std::function<double(double, Vec3)> new_value) {
    change_grid(trigger, Grid{substance.index}, box, std::move(new_value));
  }
  /// From the step in which `trigger` fires until another hold's does, the substance's `fixed` voxels are
  /// held at `value`.
  void hold(Trigger trigger, Substance substance, double value) {
    hold(trigger, substance, [value](uint64_t, Vec3) { return value; });
    holds.back().is_constant = true;
  }
  /// The same for a curve: each is held at value(the steps since the trigger last fired, its centre).
  void hold(Trigger trigger, Substance substance, std::function<double(uint64_t, Vec3)> value) {
    holds.push_back({trigger, substance.index, std::move(value)});
  }
  /// Lets one kind move, or give birth, beyond longest_move: in every step, or in those in which `trigger`
  /// fires.
  template <class Kind>
  void allow_long_moves(double distance, Trigger trigger = at_step(0).every(1)) {
    long_moves.push_back({detail::index_of<Kind>, distance, trigger});
  }
  /// The step in which it fires is the run's last.
  void end_run(Trigger trigger) { endings.push_back(trigger); }

  // The rest is for the engine.
  std::vector<detail::Schema> kinds;
  std::vector<detail::SlotLayout> slot_layouts;  ///< for each kind
  std::vector<detail::Extents> extents;          ///< for each kind
  uint32_t extents_declared = 0;
  std::vector<double> longest_links;  ///< for each kind; infinite unless declared
  std::vector<detail::SubpopulationSpec> subpopulations;
  std::vector<detail::Schema> messages;
  std::vector<detail::Schema> event_tables;
  std::vector<GridSettings> grids;  ///< also one or two for each substance, which hold its values
  std::vector<detail::SubstanceSpec> substances;
  std::vector<Reaction> reactions;
  std::vector<detail::PairSumSpec> pair_sums;
  std::vector<detail::ObservableSpec> observables;
  std::vector<detail::ReadingSpec> readings;
  std::vector<Condition> conditions;
  std::vector<detail::Addition> additions;
  std::vector<detail::GridChange> grid_changes;
  std::vector<detail::Hold> holds;
  std::vector<Trigger> endings;
  std::vector<detail::LongMove> long_moves;

  size_t agent_message_bytes() const {
    size_t longest = 0;
    for (const detail::Schema& schema : messages) longest = std::max<size_t>(longest, schema.bytes);
    return sizeof(detail::AgentMessage) + (longest + 7) / 8 * 8;
  }

  detail::Plots plots() const { return plots_of(populated); }
  detail::Plots plots_of(const Box& box) const {
    const auto is_wall = [&](size_t axis) {
      return box.high[axis] == size[axis] && walls[axis] != Wall::periodic;
    };
    return {box, plot_side, {is_wall(0), is_wall(1), is_wall(2)}};
  }

 private:
  using Type = detail::ObservableSpec::Type;

  HALO_DETAIL_ONLY_IN_SETUP Observable observable(detail::ObservableSpec spec) {
    observables.push_back(std::move(spec));
    return {static_cast<uint32_t>(observables.size() - 1)};
  }
};

}  // namespace halo
