// Frozen copies of the structs that the plug-ins of released versions fill in. Never change them.
//
// ABI 4 is that of 02fc94b, and ABI 11 that of 1c83617 and ae355da. Only layouts matter here: an enum is its
// number, which is also its number in description.proto, and a function is never called unless it is named.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <vector>

namespace halo::migrate::released {

using Vector = std::array<double, 3>;
using Walls = std::array<uint8_t, 3>;
using Function = std::function<void()>;

/// An index that names nothing.
inline constexpr uint32_t unlisted = UINT32_MAX;

struct Box {
  Vector low{}, high{};
};

struct Parameter {
  std::string name, help;
  uint8_t type;  ///< real, integer, flag or choice
  double lowest, highest;
  std::vector<std::string> choices;
  double value;
  std::function<void(double)> assign;
};

template <class Field>
struct Struct {
  std::string name;
  uint32_t bytes, visible_bytes;
  std::vector<Field> fields;
};

template <class Term>
struct PairSum {
  double quantum;
  bool antisymmetric;
  std::vector<Term> terms;
};

struct Observable {
  std::string name;
  uint8_t type;
  double low, high;
  int bins;
};

/// How both worlds begin, with the defaults on which `setup` relies.
struct Space {
  Vector size{};
  Walls walls{};
  double radius = 1;
  double longest_move = std::numeric_limits<double>::infinity();
  int fixed_point_bits = 0;
  Box populated;
  double plot_side = 0;
};

struct Abi4 {
  /// What the plug-in's `halo_abi_version` returns.
  static constexpr uint32_t stamp = 1834660860;

  struct Field {
    std::string name;
    uint8_t scalar;
    uint32_t offset, bytes, count;
    bool vector, visible;
  };

  struct Grid {
    std::string name;
    std::array<int, 3> voxels;
    double diffusion, decay, time_step;
    int sub_steps;
    Walls walls;
    double wall_value;
    Function initial, source;
  };

  struct PairTerm {
    uint32_t self_kind, other_kind;
    double range;
    Function evaluate;
  };

  struct World {
    Space space;
    std::vector<Struct<Field>> kinds, messages;
    std::vector<Grid> grids;
    std::vector<PairSum<PairTerm>> pair_sums;
    std::vector<Observable> observables;
  };

  /// The start of the table of virtual functions.
  class Plugin {
   public:
    virtual ~Plugin() = default;
    virtual const char* name() const = 0;
    virtual bool fuses_multiply_add() const = 0;
    virtual void parameters(std::vector<Parameter>& parameters) = 0;
    virtual void setup(World& world) = 0;
  };
};

struct Abi11 {
  static constexpr uint32_t stamp = 3820266999;

  struct Field {
    std::string name;
    uint8_t scalar;
    uint32_t offset, bytes, count;
    bool vector, visible;
    uint32_t visible_offset;
  };

  struct Grid {
    Abi4::Grid settings;
    double uptake_warning;
  };

  struct Face {
    uint8_t face, wall;
    double value;
  };

  struct SubstanceHandle {
    uint32_t grid, mean_grid, every;
    double advance_time;
  };

  struct Substance {
    std::string name;
    std::array<int, 3> voxels;
    double diffusion, decay, time_step;
    int every;
    bool steady;
    int sub_steps;
    double tolerance;
    Walls walls;
    double wall_value;
    std::vector<Face> faces;
    Function initial, source, fixed, relative_diffusion;
    bool metered;
    SubstanceHandle handle;
  };

  struct Reaction {
    std::string name;
    std::vector<SubstanceHandle> reactants, products;
    double rate;
    Function law;
  };

  struct PairTerm {
    uint32_t self_kind, other_kind;
    double range;
    bool gives_integers;
    Function evaluate;
  };

  struct Reading {
    uint32_t observable;
    int64_t lag;
    double at_first;
  };

  struct Comparison {
    uint32_t reading;
    uint8_t relation;
    double number;
  };

  struct Trigger {
    uint32_t condition;
    uint64_t delay, period, times;
  };

  struct Addition {
    Trigger trigger;
    Box box;
    Function fill;
  };

  struct GridChange {
    Trigger trigger;
    uint32_t grid;
    Box box;
    Function new_value;
  };

  struct LongMove {
    uint32_t kind;
    double distance;
    Trigger trigger;
  };

  struct World {
    Space space;
    std::vector<Struct<Field>> kinds, messages;
    std::vector<Grid> grids;
    std::vector<Substance> substances;
    std::vector<Reaction> reactions;
    std::vector<PairSum<PairTerm>> pair_sums;
    std::vector<Observable> observables;
    std::vector<Reading> readings;
    std::vector<std::vector<Comparison>> conditions;
    std::vector<Addition> additions;
    std::vector<GridChange> grid_changes;
    std::vector<Trigger> endings;
    std::vector<LongMove> long_moves;
  };

  class Plugin {
   public:
    virtual ~Plugin() = default;
    virtual const char* name() const = 0;
    virtual bool fuses_multiply_add() const = 0;
    virtual bool skips_rounding() const = 0;
    virtual void parameters(std::vector<Parameter>& parameters) = 0;
    virtual void setup(World& world) = 0;
  };
};

// The plug-ins were built with libstdc++, whose strings and functions have these sizes.
static_assert(sizeof(std::string) == 32 && sizeof(Function) == 32);

}  // namespace halo::migrate::released
