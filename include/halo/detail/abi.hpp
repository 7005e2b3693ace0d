// The boundary between a model's plug-in and whoever runs it: the engine or the reference.
// Nothing here is for a model's author.
//
// Each agent has a slot, which is a number within its kind. A slot's bytes are in these columns:
//
//   column     bytes a slot              generations  written by
//   ids        16                        1            the engine
//   positions  16 or 32: see Space       2            the engine
//   visible    Schema::visible_bytes     2            the plug-in: a Visible<Kind>, with zeros for padding
//   cold       SlotLayout::cold_bytes    1            the plug-in
//   hot        4 * hot_words             1, grouped   the plug-in
//   links      4 * links.size()          1, grouped   the plug-in; a sort remaps them
//
// A ghost has only the first three. To move an agent to another slot, copy its bytes in each column. The
// generation that is not being read holds nothing of value: a step writes all of it.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "halo/geometry.hpp"
#include "halo/id.hpp"
#include "halo/random.hpp"

namespace halo {

class Parameters;
struct World;

namespace detail {

/// Changes with any change to the headers that a plug-in and the engine share. Stored runs do not depend on
/// it.
inline constexpr uint32_t abi_version = 17;

/// The instructions that the engine's kernels, and rules and terms on lanes, may use. Every level gives the
/// same bits. A model's plain code is the same on every processor.
enum class Simd : uint8_t { scalar, avx2, avx512 };

/// A position in binary64, padded so that one vector instruction can subtract two.
struct alignas(32) Point {
  double x, y, z;
  uint64_t marks = 0;

  Vec3 vector() const { return {x, y, z}; }
};

/// A position in fixed point: see Space.
struct alignas(16) FixedPoint {
  uint32_t x, y, z;
  uint32_t marks = 0;
};

/// In a position's `marks`: the slot shows no agent in this state. The other bits are the engine's.
inline constexpr uint32_t vacant_mark = uint32_t{1} << 31;

/// What can be seen of the agents of one kind, by slot, as the step found them. Each column can be read for
/// column_overrun bytes past its last group.
struct Crowd {
  const Id* ids = nullptr;
  const void* positions = nullptr;
  const std::byte* visible = nullptr;
};

/// How positions are held, which is the same for all kinds.
struct Space {
  double resolution = 0;  ///< 0 if positions are Points. Otherwise they are FixedPoints, with this unit.
  Vec3 period;            ///< infinite on an axis that does not repeat

  /// A rule asks for each position that it reads, and an integer is the quickest to test.
  bool has_points() const { return std::bit_cast<uint64_t>(resolution) == 0; }
  size_t position_bytes() const { return has_points() ? sizeof(Point) : sizeof(FixedPoint); }
  bool is_vacant(const Crowd& crowd, size_t slot) const {
    return (has_points() ? point(crowd, slot).marks : fixed_point(crowd, slot).marks) & vacant_mark;
  }
  Vec3 position(const Crowd& crowd, size_t slot) const {
    if (has_points()) return point(crowd, slot).vector();
    const FixedPoint& units = fixed_point(crowd, slot);
    return {resolution * units.x, resolution * units.y, resolution * units.z};
  }
  /// Exactly the first position less the second, since the resolution is a power of two.
  Vec3 difference(const Crowd& crowd, size_t slot, const Crowd& from_crowd, size_t from_slot) const {
    if (has_points()) return position(crowd, slot) - position(from_crowd, from_slot);
    const FixedPoint &to = fixed_point(crowd, slot), &from = fixed_point(from_crowd, from_slot);
    const auto along = [&](int64_t a, int64_t b) { return resolution * static_cast<double>(a - b); };
    return {along(to.x, from.x), along(to.y, from.y), along(to.z, from.z)};
  }

  static const Point& point(const Crowd& crowd, size_t slot) {
    return static_cast<const Point*>(crowd.positions)[slot];
  }
  static const FixedPoint& fixed_point(const Crowd& crowd, size_t slot) {
    return static_cast<const FixedPoint*>(crowd.positions)[slot];
  }
};

/// In a grouped column, each word of 16 slots fills one cache line. Only one thread at a time writes a group.
inline constexpr size_t group_slots = 16;
inline constexpr size_t column_overrun = 64;

/// Where word number `word` of a slot is, in a grouped column with `words` for each slot.
constexpr size_t grouped_index(size_t slot, size_t word, size_t words) {
  return (slot / group_slots * words + word) * group_slots + slot % group_slots;
}

/// A link word remembers the slot of the agent that an id names. Its low 30 bits are that slot, and its top
/// two choose one of LinkWord::kinds. It is no part of the state: the engine may set any to unknown_link.
///
/// A word must lead to the right agent or to a vacant slot. So before a slot is given to another agent, or
/// can no longer be read, the engine remaps or clears every word that leads there.
inline constexpr uint32_t link_slot_bits = 30, link_slot_mask = (uint32_t{1} << link_slot_bits) - 1;
/// These two have no slot. no_link says that the id is null.
inline constexpr uint32_t no_link = ~uint32_t{0}, unknown_link = no_link - 1;
inline constexpr uint32_t any_kind = ~uint32_t{0};

/// A plain rule's kind has no more link words than this.
inline constexpr size_t most_guesses = 16;

struct LinkWord {
  /// any_kind is for choices that are never made.
  std::array<uint32_t, 4> kinds{any_kind, any_kind, any_kind, any_kind};
};

/// The private columns of one kind. Any of them may be empty.
struct SlotLayout {
  /// For a plain rule this is the whole record. For a rule on lanes, it is what only `rarely` touches.
  uint32_t cold_bytes = 0;
  uint32_t hot_words = 0;
  std::vector<LinkWord> links;
};

/// The columns that the plug-in writes, from some slot on that begins a group. `hot` and `links` are aligned
/// to 64 bytes, and the others to 8. All hold whole groups.
struct Columns {
  std::byte* visible = nullptr;  ///< may be null for a kind with a plain rule that nobody looks at
  std::byte* cold = nullptr;
  uint32_t* hot = nullptr;
  uint32_t* links = nullptr;
};

enum class Order : uint8_t { any, by_id };

/// Whom an agent searches for.
struct Sought {
  static constexpr uint32_t whole_kind = ~uint32_t{0};

  uint32_t kind = 0;
  uint32_t subpopulation = whole_kind;  ///< in World::subpopulations

  bool operator==(const Sought&) const = default;
};
inline constexpr size_t max_subpopulations = 16;
inline constexpr uint32_t no_slot = ~uint32_t{0};

/// Pairs of agents for one term of a pair sum, and room for the results. The engine has tested their range,
/// and has chosen which of each two is `self`. Each array is padded to a multiple of 16, the inputs with any
/// pairs that can be read.
struct PairBatch {
  static constexpr size_t capacity = 256;  ///< so that a batch stays in the first-level cache
  size_t count = 0;
  Crowd selves, others;
  const uint32_t *self = nullptr, *other = nullptr;  ///< slots
  /// From self to other: doubles, or floats rounded from them if PairTerm::takes_floats.
  const void *dx = nullptr, *dy = nullptr, *dz = nullptr;
  double quanta_per_unit = 0;
  /// In quanta. Where `x` is bad_term or no_term, `y` and `z` are 0.
  int32_t *x = nullptr, *y = nullptr, *z = nullptr;
};
/// A component is not a number or is out of range, or the term threw.
inline constexpr int32_t bad_term = INT32_MIN;
/// The term is PairTerm::in_contact and the two do not touch, so the pair is not even counted.
inline constexpr int32_t no_term = INT32_MIN + 1;

/// An agent's pair sum, in quanta. `terms` is negative if one of them was bad.
struct alignas(32) ExactSum {
  int64_t x = 0, y = 0, z = 0, terms = 0;
};

inline constexpr size_t max_pair_sums = 8;

/// A message. World::agent_message_bytes() apart, each is followed by its fields. Messages are delivered in
/// the order of (from, sequence).
struct AgentMessage {
  Id to, from;
  Vec3 place;             ///< where the recipient is, or was last seen
  uint32_t sequence = 0;  ///< how many messages the sender had already sent in the step
  uint32_t type = 0;
};

enum class SlotState : uint8_t {
  ordinary = 0,
  has_messages = 1,
  skipped = 2,  ///< no agent is stepped here. A plain rule leaves the slot's bytes alone; lanes may not
};

/// Answers the questions of the agents in a Batch, and takes what they do to others. `agent` is an index in
/// the batch, and mostly rises from call to call. What an agent is given stays valid until its rule
/// ends.
class Host {
 public:
  /// The slots of the agents nearer than `range`, which is at most the radius. The plug-in tests the
  /// members of a subpopulation again, since those for which the test throws are listed too.
  virtual std::span<const uint32_t> neighbours(size_t agent, Sought sought, double range, Order order) = 0;
  /// The sizes of those lists, for all agents of the batch that are not skipped.
  virtual void count_neighbours(std::span<const SlotState> states, Sought sought, double range,
                                uint32_t* counts) {
    for (size_t agent = 0; agent < states.size(); ++agent) {
      if (states[agent] != SlotState::skipped)
        counts[agent] = static_cast<uint32_t>(neighbours(agent, sought, range, Order::any).size());
    }
  }
  /// The slot of the agent of `kind` with this id, if it is nearer than the radius. If it is not, either its
  /// slot or no_slot. `id` is neither null nor the agent's own.
  virtual uint32_t find(size_t agent, uint32_t kind, Id id) = 0;
  /// One for each slot of the batch's groups, and valid for all of the batch.
  virtual const ExactSum* pair_sums(uint32_t sum) = 0;
  /// The agent's messages, in order, World::agent_message_bytes() each.
  virtual std::span<const std::byte> inbox(size_t agent) = 0;
  /// The exact sum, rounded once.
  virtual double exact_total(std::span<const double> terms) = 0;
  /// philox(id, key) of each id. `words` has room for a whole batch.
  virtual void draw(std::span<const Id> ids, uint64_t key, RandomWords* words) = 0;

  virtual void send(const AgentMessage& message, std::span<const std::byte> fields) = 0;
  /// `target` is where the child is to be, before the walls have acted. The host may fill a slot at once,
  /// also one of the batch's groups, but no column may move.
  virtual void give_birth(size_t agent, uint32_t kind, Id child, Vec3 target, const void* record) = 0;

  // By reference: a copy would load at once what was just stored number by number, and that stalls.
  virtual double concentration(uint32_t grid, const Vec3& position) = 0;
  virtual Vec3 gradient(uint32_t grid, const Vec3& position) = 0;
  virtual void deposit(uint32_t grid, const Vec3& position, double amount, double uptake) = 0;
  virtual void observe(uint32_t observable, double value) = 0;
  /// Adds a row to one of World::event_tables.
  virtual void record(size_t agent, uint32_t table, std::span<const std::byte> row) = 0;

 protected:
  ~Host() = default;
};

/// Rules run on so many slots at a time, so that their inputs and outputs stay in the nearest cache.
inline constexpr size_t batch_agents = 256;

/// What the rules of a batch have decided. For a skipped slot it may hold anything.
struct alignas(64) Outcomes {
  std::array<double, batch_agents> x, y, z;           ///< targets, before the walls act
  std::array<uint8_t, batch_agents> dead;             ///< 0 or 1
  std::array<RandomWords, batch_agents> first_words;  ///< room for the plug-in to draw in
};

/// The agent of a batch whose rule is running. It is up to date even if that rule never returns.
struct Cursor {
  volatile uint32_t agent = 0;
};

/// Neighbouring slots of one kind whose rule is to run. Nothing that the rules write is read through `host`.
struct Batch {
  Host* host = nullptr;
  uint32_t kind = 0;
  uint32_t first = 0;  ///< the slot of agent 0, which begins a group
  size_t count = 0;    ///< at most batch_agents
  uint64_t step = 0;   ///< the state that is read
  uint64_t key = 0;    ///< step_key(seed, step + salt + 1)
  uint64_t seed = 0;
  const double* readings = nullptr;  ///< for each of World::readings
  const uint64_t* met_in = nullptr;  ///< for each of World::conditions: the step in which it was first met

  Space space;
  const Crowd* crowds = nullptr;      ///< for each kind, from slot 0
  const SlotState* states = nullptr;  ///< from `first`; it can be read to the end of the last group
  Columns columns;                    ///< from `first`; `visible` is the generation that is being made
  Outcomes* outcomes = nullptr;
  Cursor* cursor = nullptr;
  /// A hint, which the plug-in reads and updates: hand it on to the kind's next batch.
  bool mostly_draws = false;
  bool is_trial = false;  ///< the rule draws loaded_dice, unless `mostly_draws`
  /// Of the batch that comes next, if that is known, so that its columns can be asked for in time.
  uint32_t next_first = 0;
  size_t next_count = 0;
  Columns next_columns;
  /// A later batch, whose positions and visible fields are to be asked for during this one.
  uint32_t ahead_first = no_slot;
  /// Where the engine will write this batch's new positions, so that those can be asked for too. It may be
  /// null.
  const void* next_positions = nullptr;
  /// The agents before this one are left out, and Columns::cold begins with this one.
  size_t first_agent = 0;
};

namespace lanes {
struct Rule;
}

/// Takes the agents of the first state as a model makes them.
class Nursery {
 public:
  virtual void add(uint32_t kind, Id id, Vec3 position, const void* record) = 0;

 protected:
  ~Nursery() = default;
};

/// One instance of a model. Call parameters, assign their values, then setup. The rest is then const,
/// and may be called from many threads. Rules throw whatever the model throws.
class Plugin {
 public:
  virtual ~Plugin() = default;
  virtual const char* name() const = 0;
  /// True if it was built so that a * b + c rounds once on this processor, and so not alike on all.
  virtual bool fuses_multiply_add() const = 0;
  /// True if it was built so that a double that goes to a float and back may come back unrounded.
  virtual bool skips_rounding() const = 0;
  virtual bool vectorises_loops() const = 0;
  /// Whether a rule can ask for neighbours of a kind, find one or follow a link to one.
  virtual bool looks_at(uint32_t kind) const = 0;
  /// How far from itself it can: the radius, or less if it only follows links that have a longest length.
  virtual double sight_of(const World& world, uint32_t kind) const = 0;
  /// The same model with no lanes: its `cold` columns are whole records, and its batches may begin anywhere.
  virtual const Plugin& singly() const { return *this; }
  /// Null unless the kind's rule is written for lanes. Call it only just after `setup`.
  virtual const lanes::Rule* rule_on_lanes(uint32_t kind) const = 0;
  virtual void parameters(Parameters& parameters) = 0;
  /// It also fills World::slot_layouts.
  virtual void setup(World& world) = 0;
  /// `index` is below World::plots().count().
  virtual void populate(const World& world, uint64_t seed, uint64_t index, Nursery& nursery) const = 0;
  /// Fills one plot of one of World::additions, in the step that reads state `step` less the run's salt.
  virtual void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                          Nursery& nursery) const = 0;
  virtual void step(const World& world, Batch& batch, Simd simd) const = 0;

  /// Puts `count` records, side by side, in the slots from `first` on. Both it and the next count slots from
  /// where `columns` begin, and take records at any alignment.
  virtual void to_slots(uint32_t kind, const std::byte* records, size_t count, const Columns& columns,
                        size_t first) const = 0;
  virtual void to_records(uint32_t kind, const Columns& columns, size_t first, size_t count,
                          std::byte* records) const = 0;
  /// Copies the visible fields of `count` records.
  virtual void show(uint32_t kind, const std::byte* records, size_t count, std::byte* visible) const = 0;
  /// Writes a record with every field at its default.
  virtual void make_default(uint32_t kind, std::byte* record) const = 0;
};

/// Asks for the `bytes` that begin `ahead` bytes after `at`, which may be past the end of an array.
[[gnu::always_inline]] inline void prefetch(const void* at, size_t ahead, size_t bytes = 1) {
  for (size_t line = 0; line < bytes; line += 64) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a pointer may not point there
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(at) + ahead + line), 0, 3);
  }
}

// Runs `work`, and all that it calls, compiled for the given instructions. It is never given a model's code.
#if defined(__x86_64__)
template <class Work>
[[gnu::target("avx512f,avx512vl,avx512dq,avx512bw,bmi,bmi2"), gnu::flatten]] void with_avx512(
    const Work& work) {
  work();
}
template <class Work>
[[gnu::target("avx2,bmi,bmi2"), gnu::flatten]] void with_avx2(const Work& work) {
  work();
}
#endif

/// The highest level that this processor can run.
inline Simd widest_simd() {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return Simd::scalar;
  const bool avx512 = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
                      __builtin_cpu_supports("avx512bw");
  return avx512 ? Simd::avx512 : Simd::avx2;
#else
  return Simd::scalar;
#endif
}

template <class Work>
void with_simd([[maybe_unused]] Simd simd, const Work& work) {
#if defined(__x86_64__)
  if (simd == Simd::avx512) return with_avx512(work);
  if (simd == Simd::avx2) return with_avx2(work);
#endif
  work();
}

}  // namespace detail
}  // namespace halo
